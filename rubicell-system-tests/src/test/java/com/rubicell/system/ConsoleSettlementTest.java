package com.rubicell.system;

import static com.rubicell.system.SettlingCluster.formatHalfHour;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.Statement;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;

/** Uses the settlement view of a real cluster with short periods through headless Chromium. */
@SuppressWarnings("NullAway.Init")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ConsoleSettlementTest {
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
  private static StatementSummary firstDelivery;
  private static Browser browser;
  private static SettlingCluster fixture;

  @BeforeAll
  static void startBrowserAndCluster() throws Exception {
    browser = new Browser(directory);
    fixture = new SettlingCluster(directory);
    fixture.startFleet(
        """
        first,north,5000,5000,13500,9000,0
        second,north,5000,5000,13500,9000,0
        third,south,5000,5000,13500,9000,0
        """);
    firstDelivery = fixture.dispatchAndWaitForDelivery();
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
  void drillsDownToReadingsAndDownloadsTheBundle() throws Exception {
    browser.logIn(fixture.cluster, "viewer");
    StatementSummary summary = fixture.dispatchAndWaitForDelivery();
    Statement statement =
        Statement.parse(fixture.statements.getStatement(summary.period(), summary.revision()));
    PayAsInstructedResult.Line line =
        Objects.requireNonNull(statement.regions().getFirst().payAsInstructed()).lines().stream()
            .filter(other -> other.deliveredJ() > 0)
            .findFirst()
            .orElseThrow();
    browser.openRoute("settlement?date=" + summary.settlementDate() + "&until=" + summary.period());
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
    browser.driver.navigate().refresh();
    browser.waitForText("#drill-down tbody", "attributed " + line.instructionId() + " ");
    browser.driver.navigate().back();
    browser.waitForText("#drill-down strong", "^" + line.instructionId() + "$");

    browser.clickText("drill-down", "north");
    browser.clickText("drill-down", "Batteries");
    browser.waitForText("#drill-down tbody", "^first north.*\\nsecond north");
    browser.clickText("drill-down", "CSV");
    Path csvFile = directory.resolve(summary.formatBundleName() + "-north-Batteries.csv");
    browser.waitUntil(csvFile + " is written", () -> csvFile.toFile().length() > 0);
    List<String> fleetLines =
        new String(
                fixture
                    .apiClient
                    .get(
                        "/v1/statements/%d/%d/bundle/batteries.csv"
                            .formatted(summary.period(), summary.revision()))
                    .body(),
                StandardCharsets.UTF_8)
            .lines()
            .toList();
    assertTrue(fleetLines.getLast().startsWith("third,south,"), fleetLines::toString);
    assertEquals(fleetLines.subList(0, 3), Files.readAllLines(csvFile));
    browser.assertFitsSmallViewports("settlement", "#periods");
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
    assertEquals("404 not_found", browser.fetchProblem(path + "--help", Map.of()));
    assertEquals("400 invalid", browser.fetchProblem(path + "two%20words", Map.of()));
    assertEquals("400 invalid", browser.fetchProblem("/day?date=2027-02-30", Map.of()));

    // An unknown id is reported only after a replay, here of bundles that share files.
    for (long period : List.of(summary.period() - 1, summary.period())) {
      assertEquals(
          "404 not_found",
          browser.fetchProblem("/explanations/" + period + "/0?battery=unknown", Map.of()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"bundles.zip", "bundles-2.zip"})
  void listsAmountsThatAddUpToTheRegionsNet(String archiveName) throws Exception {
    browser.logIn(fixture.cluster, "viewer");
    int regionCount = 0;
    try (var zip = new ZipFile("../rubicell-verifier/golden/" + archiveName)) {
      for (var entry :
          zip.stream().filter(file -> file.getName().endsWith(Statement.FILE_NAME)).toList()) {
        byte[] json = zip.getInputStream(entry).readAllBytes();
        for (Statement.Region region : Statement.parse(json).regions()) {
          if (region.netPence() != 0) {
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
  void marksAnOpenStatementAsSupersededAndNamesTheLateBatteries() throws Exception {
    browser.logIn(fixture.cluster, "viewer");
    NodeId gateway = NodeId.parse("gateway-0");
    fixture.cluster.pauseNode(gateway);
    try {
      openStatement(
          fixture.waitForSeal(
              fixture.apiClient.getJson("/v1/regions").get("last_seal").asLong() + 3));
      browser.waitForText("#superseded", "^$");
    } finally {
      fixture.cluster.resumeNode(gateway);
    }
    browser.waitForText("#superseded", "Revision 0 is superseded");
    browser.saveScreenshot("superseded");
    browser.clickText("superseded", "Show revision");
    browser.waitForText("#statement", "Difference from revision \\d[\\s\\S]*All regions \\+\\d");
    browser.waitForText(
        "#correction-cause",
        "Cause: \\d late readings? from \\d batter[\\s\\S]*(first north|second north|third south)");
    browser.saveScreenshot("correction");
    browser.clickElement(By.cssSelector("#correction-cause td button"));
    browser.waitForText("#drill-down tbody", "attributed|uninstructed");
  }

  @Test
  void totalsTheWholeDayOnEveryPageAndClosesTheStatementOnAnEmptyDay() throws Exception {
    browser.logIn(fixture.cluster, "viewer");
    String date = firstDelivery.settlementDate();
    // This page has no statement, unless the cluster started just after midnight.
    browser.openRoute("settlement?date=" + date + "&until=0");
    browser.waitForText("#day-metrics", "Incomplete periods");
    TestCluster.waitUntil(
        "the page has the day's total",
        () -> {
          long pence =
              fixture
                  .apiClient
                  .getJson("/v1/statements?from=" + date + "&to=" + date)
                  .get("statements")
                  .valueStream()
                  .filter(statement -> !statement.get("superseded").asBoolean())
                  .mapToLong(statement -> statement.get("net_pence").asLong())
                  .sum();
          return pence != 0
              && browser
                  .findElement("#day-metrics")
                  .getText()
                  .contains(
                      "Net amount of the day\n"
                          + NumberFormat.getCurrencyInstance(Locale.UK)
                              .format(BigDecimal.valueOf(pence, 2)));
        });

    openStatement(firstDelivery);
    browser.driver.executeScript(
        "arguments[0].value = '2020-01-01'; arguments[0].dispatchEvent(new Event('change'))",
        browser.findElement("#date"));
    browser.waitForText("#day-metrics", "No statements\\s+2020-01-01");
    assertFalse(browser.findElement("#statement").isDisplayed());
  }

  /** Runs last, because it changes the ruleset. */
  @Test
  @Order(Integer.MAX_VALUE)
  void showsInstructionsAndTheSystemPriceUnderGbBalancing() throws Exception {
    browser.logIn(fixture.cluster, "viewer");
    fixture.startGbBalancing("north", "south");
    StatementSummary summary = fixture.dispatchAndWaitForDelivery();
    openStatement(summary);
    browser.waitForText("#statement", "System price\\s+£0.00\\s+per MWh · provisional");
    browser.waitForText("#statement", "Net amount\\s+\\S+\\s+provisional");

    postAsAdministrator(
        "/v1/market/system-prices",
        "settlementDate,settlementPeriod,systemSellPrice\n"
            + formatHalfHour(summary.period() * SettlingCluster.PERIOD_SECONDS)
            + ",70.5");
    // Late readings can cause other corrections, before or after this one.
    StatementSummary correction =
        SettlingCluster.waitForValue(
            "the correction with the system price",
            () -> {
              for (StatementSummary revision :
                  fixture.statements.listStatements(summary.period(), summary.period())) {
                Statement statement =
                    Statement.parse(
                        fixture.statements.getStatement(revision.period(), revision.revision()));
                if (!Objects.requireNonNull(statement.systemPrice()).provisional()) {
                  return Optional.of(revision);
                }
              }
              return Optional.empty();
            });
    browser.waitForText("#superseded", "Show revision");
    openStatement(correction);
    browser.waitForText(
        "#correction-cause", "system price changed from a provisional £0.00 per MWh to £70.50");
    browser.clickText("drill-down", "north");
    browser.waitForText(
        "#drill-down tbody", "Imbalance, at the system price £70.50[\\s\\S]*instruction-\\d");
    browser.waitForText("#drill-down", "Baseline: .* measured at [\\s\\S]*Offer, pair 1");
    browser.saveScreenshot("gb-balancing");
    browser.clickText("drill-down", "instruction-");
    browser.waitForText("#drill-down tbody", "(first|second) north");
  }

  private static void openStatement(StatementSummary summary) throws InterruptedException {
    browser.openRoute(
        "settlement?date=%s&period=%d&revision=%d"
            .formatted(summary.settlementDate(), summary.period(), summary.revision()));
    browser.waitForText("#statement", summary.sha256() + "\\s+Net amount");
  }

  private static void postAsAdministrator(String path, String body) throws Exception {
    try (ApiClient client = new RetryingApiClient(fixture.cluster, AccessRole.ADMINISTRATOR)) {
      client.send("POST", path, "", body.getBytes(StandardCharsets.UTF_8)).requireSuccess();
    }
  }
}
