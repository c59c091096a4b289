package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.NodeId;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.transport.AccessRole;
import com.rubicell.transport.Credentials;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Cookie;

/** Uses the console of a real cluster through headless Chromium. */
@SuppressWarnings("NullAway.Init")
final class ConsoleTest {
  private static final String SUM_AMOUNTS_SCRIPT =
      """
      const [json, id] = arguments;
      return import('/drill-down.js').then(async (module) => {
        await module.showDrillDown(JSON.parse(json), [{kind: 'region', id}]);
        return [...document.querySelectorAll('#drill-down td:last-child')]
          .reduce((sum, cell) => sum + Number(cell.textContent.replace(/[£,.]/g, '')), 0);
      });
      """;

  @TempDir static Path directory;
  private static Browser browser;
  private static SettlingCluster fixture;

  @BeforeAll
  static void startBrowserAndCluster() throws Exception {
    browser = new Browser(directory);
    fixture = new SettlingCluster(directory);
    fixture.startFleet();
  }

  @AfterAll
  static void stopBrowserAndCluster() throws Exception {
    for (AutoCloseable resource : Arrays.asList(fixture, browser)) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @Test
  void showsLivePowerAndCeasesOnlyAfterConfirmation() throws Exception {
    logIn("operator");
    fixture.dispatchInstruction();
    browser.waitForText("#metrics", "Available batteries\\s+2\\s");
    assertEquals(200, submitInstruction("evening-peak", 6000));
    assertEquals(422, submitInstruction("too-large", 900_000));
    browser.waitForText(
        "#metrics",
        "Instructed\\s+6 kW[\\s\\S]*Metered\\s+(5.9.|6|6.0.) kW[\\s\\S]*p99\\s+. \\d+ ms");
    browser.waitForText("#regions", "north\\s+6 kW\\s+(5.9.|6|6.0.) kW\\s+0 W");
    browser.waitForText("#instructions", "evening-peak north 6 kW 0 W accepted\\s+2 applied");
    browser.waitForText("#instructions", "too-large\\s+insufficient capacity");
    browser.saveScreenshot("control-room");
    browser.clickElement(By.id("pause-list"));

    browser.clickText("control-room", "Cease fleet");
    browser.clickText("cease-dialog", "Cancel");
    assertEquals(6000, fetchInstructedWatts());
    browser.clickText("regions", "north");
    browser.clickText("control-room", "Cease north");
    browser.saveScreenshot("cease");
    browser.clickText("cease-dialog", "Cease now");
    browser.waitForText("#cease-result", "Accepted as journal entry \\d+");
    assertEquals(0, fetchInstructedWatts());
    browser.waitForText("#metrics", "Metered\\s+0 W");
    browser.waitForText("#instructions tbody", "^\\S+ too-large");

    browser.clickText("cease-dialog", "Close");
    browser.clickElement(By.id("pause-list"));
    for (int i = 0; i < 100; i++) {
      assertEquals(200, submitInstruction("idle-" + i, 0));
    }
    browser.waitForText("#instructions", "idle-99");
    browser.clickElement(By.id("refusals-only"));
    browser.waitForText("#instructions", "too-large");
    assertEquals(List.of(), browser.drainErrors());
  }

  @Test
  void drillsDownToReadingsAndDownloadsTheBundle() throws Exception {
    logIn("viewer");
    StatementSummary summary = fixture.dispatchAndWaitForDelivery();
    Statement statement =
        Statement.parse(fixture.statements.getStatement(summary.period(), summary.revision()));
    PayAsInstructedResult.Line line =
        Objects.requireNonNull(statement.regions().getFirst().payAsInstructed()).lines().stream()
            .filter(other -> other.deliveredJ() > 0)
            .findFirst()
            .orElseThrow();
    browser.clickText("navigation", "Settlement");
    browser.clickElement(By.cssSelector("[title$='period " + summary.settlementPeriod() + "']"));
    browser.clickElement(By.cssSelector("#statement option[value='" + summary.revision() + "']"));
    browser.waitForText("#statement", "Signed by settler-\\d, settler-.*" + summary.sha256());
    browser.waitForText(
        "#statement", "Net amount\\s+-?£" + BigDecimal.valueOf(statement.netPence(), 2).abs());
    browser.clickText("drill-down", "north");
    browser.clickText("drill-down", line.instructionId());
    browser.clickElement(By.xpath("//*[@id='drill-down']//td/button[.='first' or .='second']"));
    browser.waitForText("#drill-down tbody", "attributed " + line.instructionId() + " ");
    browser.saveScreenshot("settlement");

    browser.clickText("drill-down", "north");
    browser.clickText("drill-down", "Batteries");
    browser.waitForText("#drill-down tbody", "^first north.*\\nsecond north");
    browser.findElement("#drill-down input").sendKeys("SEC");
    browser.waitForText("#drill-down tbody", "^second north.*$");

    browser.clickText("statement", "Bundle");
    Path file = directory.resolve(summary.formatBundleName() + ".zip");
    browser.waitUntil(file + " exists", () -> Files.exists(file));
    try (var zip = new ZipFile(file.toFile())) {
      var entry = zip.getEntry(summary.formatBundleName() + "/" + Statement.FILE_NAME);
      assertEquals(statement, Statement.parse(zip.getInputStream(entry).readAllBytes()));
    }
    assertEquals(List.of(), browser.drainErrors());

    String path = "/explanations/" + summary.period() + "/0?battery=";
    assertEquals("404 not_found", fetchProblem(path + "--help", Map.of()));
    assertEquals("400 invalid", fetchProblem(path + "two%20words", Map.of()));
    assertEquals("400 invalid", fetchProblem("/day?date=2027-02-30", Map.of()));

    // An unknown id is reported only after a replay, here of bundles that share files.
    for (long period : List.of(summary.period() - 1, summary.period())) {
      assertEquals(
          "404 not_found",
          fetchProblem("/explanations/" + period + "/0?battery=unknown", Map.of()));
    }
  }

  @Test
  void showsTheDifferenceThatLateReadingsMake() throws Exception {
    logIn("viewer");
    browser.waitForText("#metrics", "Available batteries\\s+2\\s");
    assertEquals(200, submitInstruction("before-outage", 1000));
    NodeId gateway = NodeId.parse("gateway-0");
    fixture.cluster.pauseNode(gateway);
    try {
      browser.waitForText("#nodes", "gateway\\s+0 unreachable");
      browser.waitForText("#metrics", "Silent batteries\\s+2\\s");
      browser.waitForText(
          "#region-warnings", "Shortfall\\s+north\\s+Over 10% unavailable\\s+north");
      fixture.waitForSeal(fixture.apiClient.getJson("/v1/regions").get("last_seal").asLong() + 2);
    } finally {
      fixture.cluster.resumeNode(gateway);
    }
    browser.clickText("navigation", "Settlement");
    browser.clickText("periods", "· r");
    browser.waitForText("#statement", "Difference from revision \\d[\\s\\S]*All regions \\+\\d");
  }

  @Test
  void listsBalancingAmountsThatAddUpToTheRegionsNet() throws Exception {
    logIn("viewer");
    int regionCount = 0;
    try (var zip = new ZipFile("../rubicell-vectors/golden/bundles.zip")) {
      for (var entry :
          zip.stream().filter(file -> file.getName().endsWith(Statement.FILE_NAME)).toList()) {
        byte[] json = zip.getInputStream(entry).readAllBytes();
        for (Statement.Region region : Statement.parse(json).regions()) {
          if (region.gbBalancing() != null && region.netPence() != 0) {
            assertEquals(
                region.netPence(),
                browser.driver.executeScript(
                    SUM_AMOUNTS_SCRIPT,
                    new String(json, StandardCharsets.UTF_8),
                    region.regionId()),
                entry.getName());
            regionCount++;
          }
        }
      }
    }
    assertTrue(regionCount > 0);
  }

  @Test
  void warnsWithoutAMajorityAndRetriesACease() throws Exception {
    logIn("operator");
    browser.waitForText("#nodes", "dispatch[^/]*leader[^/]*5/5");
    NodeId slowNode = NodeId.parse("settler-1");
    fixture.cluster.delayNode(slowNode, 70);
    try {
      browser.waitForText("#link-warnings", "settler-1 on 127.0.0.1 is slow");
      browser.saveScreenshot("slow-host");
    } finally {
      fixture.cluster.healNode(slowNode);
    }
    List<NodeId> majority = fixture.cluster.getSettings().getDispatchReplicas().subList(0, 3);
    try {
      for (NodeId node : majority) {
        fixture.cluster.pauseNode(node);
      }
      browser.waitForText("#control-room-alert", "No quorum");
      browser.waitForText("#nodes", "0 unreachable\\s+1 unreachable\\s+2 unreachable");
      browser.waitForText("#metrics", "Instructed\\s+–");
      browser.saveScreenshot("no-quorum");
      assertEquals(
          "503 no_quorum",
          postWithHeader("/cease", createInstruction("without-quorum", "\"cease\": true")));
      browser.clickText("control-room", "Cease fleet");
      browser.clickText("cease-dialog", "Cease now");
      browser.waitForText("#cease-result", "Not confirmed");
      browser.saveScreenshot("cease-not-confirmed");
      // An instruction expires 5 s after it was issued.
      Thread.sleep(Duration.ofSeconds(6));
    } finally {
      for (NodeId node : majority) {
        fixture.cluster.resumeNode(node);
      }
      fixture.cluster.waitUntilReady(Duration.ofMinutes(1));
    }
    browser.waitForText("#quorum", "Leader elected");
    browser.waitForText("#control-room-alert", "^$");
    browser.clickText("cease-dialog", "Retry");
    browser.waitForText("#cease-result", "Accepted as journal entry");
  }

  @Test
  void marksFiguresAsOutOfDateWhileTheApiNodeIsPaused() throws Exception {
    logIn("viewer");
    NodeId api = NodeId.parse("api-0");
    fixture.cluster.pauseNode(api);
    try {
      browser.waitForText("#control-room-alert", "does not answer");
    } finally {
      fixture.cluster.resumeNode(api);
    }
    browser.waitForText("#control-room-alert", "^$");
  }

  @Test
  void acceptsALinkOnceAndEndsTheSessionAtLogout() throws Exception {
    String link =
        TestCluster.runCommand(fixture.cluster, "console", "--role=viewer")
            .requireSuccess()
            .strip();
    openLoginLink("viewer", link);
    assertEquals(link.substring(0, link.indexOf('#')), browser.driver.getCurrentUrl());
    Cookie cookie = browser.driver.manage().getCookies().iterator().next();
    assertTrue(cookie.isHttpOnly() && cookie.isSecure(), cookie::toString);
    assertEquals("Strict", cookie.getSameSite());

    browser.clickText("navigation", "Log out");
    browser.waitForText("#login", "session is missing");
    browser
        .driver
        .manage()
        .addCookie(new Cookie.Builder(cookie.getName(), cookie.getValue()).isSecure(true).build());
    for (String path : List.of("/overview", "/day", "/v1/statements", "/explanations/1/0")) {
      assertEquals("403 login_required", fetchProblem(path, Map.of()), path);
    }
    browser.driver.get(link);
    browser.waitForText("#login", "link is unknown, used or expired");
  }

  @Test
  void endsTheSessionOfARevokedCertificate() throws Exception {
    logIn("auditor");
    Path credentials = fixture.cluster.getDirectory().getCredentialsDirectory(AccessRole.AUDITOR);
    TestCluster.runCommand(
            fixture.cluster,
            "certificate",
            "revoke",
            credentials.resolve(Credentials.CERTIFICATE_FILE))
        .requireSuccess();
    browser.waitForText("#login", "revoked");
  }

  @Test
  void submitsOnlyAnOperatorsCeaseWithTheCsrfHeader() throws Exception {
    String cease = createInstruction("refused", "\"cease\": true");
    logIn("administrator");
    assertFalse(browser.findElement("#cease").isDisplayed());
    assertEquals("403 forbidden", postWithHeader("/cease", cease));

    logIn("operator");
    assertEquals("403 forbidden", fetchProblem("/cease", Map.of("method", "POST", "body", cease)));
    String export = createInstruction("refused", "\"power_w\": 1, \"duration_s\": 1");
    assertEquals("400 invalid", postWithHeader("/cease", export));
    assertEquals("404 not_found", postWithHeader("/v1/instructions", export));
    assertEquals("404 not_found", postWithHeader("/v1/console-links", ""));
    assertEquals(404, fixture.apiClient.get("/v1/instructions/refused").status());
  }

  @Test
  void forbidsParsingTextAsHtml() throws Exception {
    logIn("viewer");
    assertEquals(
        "TypeError",
        browser.driver.executeScript(
            "try { document.body.innerHTML = '<b>text</b>'; } catch (error) { return error.name; }"));
  }

  private static void logIn(String role) throws Exception {
    try (ApiClient client =
        fixture
            .cluster
            .getDirectory()
            .createApiClient(AccessRole.valueOf(role.toUpperCase(Locale.ROOT)))) {
      openLoginLink(
          role,
          client
              .send("POST", "/v1/console-links", "", new byte[0])
              .requireSuccess()
              .parseJson()
              .get("login_url")
              .asText());
    }
  }

  private static void openLoginLink(String role, String link) throws Exception {
    browser.driver.get("about:blank");
    browser.drainErrors();
    browser.driver.get(link);
    browser.waitForText("#identity", role + ":");
  }

  private static String postWithHeader(String path, String body) {
    return fetchProblem(
        path, Map.of("method", "POST", "body", body, "headers", Map.of("x-rubicell-console", "1")));
  }

  /** Returns the status and reason of the answer to a request from the page. */
  private static String fetchProblem(String path, Map<String, ?> options) {
    return String.valueOf(
        browser.driver.executeScript(
            "return fetch(...arguments).then(async r => `${r.status} ${(await r.json()).reason}`)",
            path,
            options));
  }

  private static long fetchInstructedWatts() throws Exception {
    return fixture.apiClient.getJson("/v1/regions").requiredAt("/regions/0/instructed_w").asLong();
  }

  private static int submitInstruction(String instructionId, int watts) throws Exception {
    String body = createInstruction(instructionId, "\"duration_s\": 600, \"power_w\": " + watts);
    return fixture
        .apiClient
        .send("POST", "/v1/instructions", "", body.getBytes(StandardCharsets.UTF_8))
        .status();
  }

  private static String createInstruction(String instructionId, String members) {
    return """
        {"instruction_id": "%s", "issued_at": "%s", "regions": ["north"], "price_per_mwh": 4000, %s}"""
        .formatted(instructionId, Instant.now(), members);
  }
}
