package com.rubicell.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** Uses the console with batteries that respond late, long ids and more rows than one page. */
@SuppressWarnings("NullAway.Init")
final class ConsoleFieldTest {
  private static final String LONG_REGION_ID = "w".repeat(63);

  @TempDir static Path directory;
  private static Browser browser;
  private static SettlingCluster fixture;

  @BeforeAll
  static void startBrowserAndCluster() throws Exception {
    browser = new Browser(directory);
    fixture = new SettlingCluster(directory);
    fixture.startFleet(
        IntStream.range(10, 52)
            .mapToObj(
                number ->
                    "home-%d,%s,5000,5000,13500,9000,0\n"
                        .formatted(number, number < 50 ? "north" : LONG_REGION_ID))
            .collect(Collectors.joining()),
        "--battery-parameters=dead_time_s=10..12",
        "--household-model=field");
  }

  @AfterAll
  static void stopBrowserAndCluster() throws Exception {
    for (AutoCloseable resource : Arrays.asList(fixture, browser)) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @BeforeEach
  void logIn() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    browser.waitForText("#metrics", "Available batteries\\s+42\\s");
  }

  @Test
  void warnsWhileLaggingBatteriesMissTheirLevelOrTheirCease() throws Exception {
    browser.openRoute("control-room?region=north");
    assertEquals(200, submitInstruction("lagging", "north", 80_000));
    browser.waitForText("#metrics .metric:nth-child(1):has(.warning)", "Instructed\\s+80 kW");
    browser.waitForText("#metrics .metric:nth-child(2):has(.warning)", "Metered");
    browser.waitForText("#metrics .metric:nth-child(2):has(.accent)", "Metered\\s+[78]\\d");
    browser.waitForText("#instructions", "active\\s+\\d+ confirmed, \\d+ idle of \\d+ batteries");

    browser.clickText("control-room", "Cease north");
    browser.submitCease();
    browser.driver.switchTo().activeElement().sendKeys(Keys.ENTER);

    browser.waitForText(
        "dialog .warning", "\\b(\\d+) of \\1 .*confirmed the stop.* kW is still metered in north");
    browser.waitForText("dialog .success", "confirmed the stop");
    JsonNode region = fixture.apiClient.getJson("/v1/regions").requiredAt("/regions/0");
    long homeWatts = region.required("released_w").asLong();
    assertTrue(Math.abs(homeWatts) > 4000, region::toString);
    assertEquals((double) homeWatts, region.required("metered_w").asDouble(), 4000);
  }

  @Test
  void keepsRefusalsAndTheInstructionInForceAfterManyEventsAndAReload() throws Exception {
    assertEquals(200, submitInstruction("in-force", LONG_REGION_ID, 2000));
    assertEquals(409, submitInstruction("in-force", LONG_REGION_ID, 3000));
    assertEquals(422, submitInstruction("too-large", "north", 9_000_000));
    browser.waitForText("#instructions", "in-force w+\\s+id conflict operator:operator");
    for (int i = 0; i < 110; i++) {
      assertEquals(200, submitInstruction("idle-" + i, "north", 0));
    }

    browser.driver.navigate().refresh();
    browser.waitForText("#instructions", "idle-109");
    browser.clickElement(By.id("refusals-only"));
    browser.waitForText("#instructions", "(?s)too-large.*id conflict");
    browser.openRoute("control-room?region=" + LONG_REGION_ID);
    browser.waitForText("#instructions", "in-force w+ 2 kW 0 W active");
    browser.assertFitsSmallViewports("long-region-id", "#regions");
  }

  @Test
  void showsABannerWhileAShardHasNoQuorum() throws Exception {
    List<NodeId> replicas = fixture.cluster.getSettings().getMeteringReplicas(0).subList(0, 2);
    for (NodeId replica : replicas) {
      fixture.cluster.pauseNode(replica);
    }
    try {
      browser.waitForText("#alarms", "Metering shard 0 has no quorum");
    } finally {
      for (NodeId replica : replicas) {
        fixture.cluster.resumeNode(replica);
      }
    }
    browser.waitForText("#alarms", "^$");
  }

  @Test
  void keepsATablesFilterSortAndPageInTheUrl() throws Exception {
    StatementSummary statement = fixture.waitForSeal(6);
    browser.setViewport(390, 720);
    try {
      browser.openRoute(
          "settlement?date=" + statement.settlementDate() + "&until=" + statement.period());
      browser.clickElement(
          By.cssSelector("[title$='period " + statement.settlementPeriod() + "']"));
      browser.waitForText("#statement-body", "Net amount");
      assertEquals(
          true,
          browser.driver.executeScript(
              "return arguments[0].getBoundingClientRect().bottom < innerHeight",
              browser.findElement("#statement h1")));
    } finally {
      browser.resetViewport();
    }
    browser.clickText("drill-down", "north");
    browser.clickText("drill-down", "Batteries");
    browser.waitForText("#drill-down tbody", "^home-10");
    browser.findElement("#drill-down input").sendKeys("home");
    for (int i = 0; i < 2; i++) {
      browser.clickElement(By.xpath("//*[@id='drill-down']//th/button[.='Battery']"));
    }
    browser.clickText("drill-down", "Next");
    browser.waitForText("#drill-down tbody", "^home-34");

    browser.clickText("drill-down", "home-34");
    browser.waitForText("#drill-down strong", "home-34");
    assertEquals("", browser.findElement("#drill-down input").getDomProperty("value"));
    browser.driver.navigate().back();
    browser.waitForText("#drill-down tbody", "^home-34 north");
    browser.driver.navigate().refresh();
    browser.waitForText("#drill-down tbody", "^home-34 north");
    assertEquals("home", browser.findElement("#drill-down input").getDomProperty("value"));

    browser.clickText("drill-down", "Regions");
    browser.waitForText("#drill-down tbody", "north");
    browser.findElement("#drill-down input").sendKeys("www");
    browser.waitForText("#drill-down tbody", "^(?!.*north)");
    browser.clickElement(By.cssSelector("[title$='period " + statement.settlementPeriod() + "']"));
    browser.waitForText("#drill-down tbody", "north");
  }

  @Test
  void marksTheDaysTotalWhileACorrectionIsPending() throws Exception {
    StatementSummary statement = fixture.waitForSeal(1);
    browser.driver.executeScript(
        """
        const originalFetch = fetch;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (!path.startsWith('/v1/statements?') || !response.ok) return response;
          return Response.json({...(await response.json()), pending_periods: [arguments[0]]});
        };
        """,
        statement.period());
    browser.openRoute(
        "settlement?date=" + statement.settlementDate() + "&until=" + statement.period());

    browser.waitForText(
        "#day-metrics .metric:first-child:has(.warning)", "corrections pending in 1 period");
  }

  /** Another port of the host receives the cookie, and nothing else. */
  @Test
  void refusesTheCookieWithoutThePagesKey() {
    assertEquals(
        List.of(403L, 403L, 200L),
        browser.driver.executeScript(
            """
            const queries = ['', '?x-rubicell-key=wrong', `?x-rubicell-key=${localStorage['x-rubicell-key']}`];
            return Promise.all(queries.map(async query => (await fetch(`/session${query}`)).status));
            """));
  }

  @Test
  void presentsACertificateOfItsOwn() throws Exception {
    NodeId api = NodeId.parse("api-0");
    Path consoleDirectory =
        Files.createDirectory(
            fixture.cluster.getDirectory().getNodeDirectory(api).resolve("console"));
    runScript(
        consoleDirectory,
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=console"
            + " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
            + " -keyout key.pem -out certificate.pem");
    fixture.cluster.killNode(api);
    fixture.cluster.startNode(api);
    fixture.cluster.waitUntilReady(Duration.ofMinutes(2));

    String url = String.valueOf(browser.driver.getCurrentUrl());
    String page = runScript(consoleDirectory, "curl -sSf --cacert certificate.pem '" + url + "'");
    assertTrue(page.contains("<title>Rubicell</title>"), page);
  }

  private static String runScript(Path workingDirectory, String script) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-c", script)
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
    return output;
  }

  private static int submitInstruction(String instructionId, String regionId, int watts)
      throws IOException {
    String body =
        """
        {"instruction_id": "%s", "issued_at": "%s", "regions": ["%s"], "price_per_mwh": 100,
         "power_w": %d, "duration_s": 600}"""
            .formatted(instructionId, Instant.now(), regionId, watts);
    return fixture.apiClient.send("POST", "/v1/instructions", "", body.getBytes(UTF_8)).status();
  }
}
