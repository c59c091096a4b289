package com.rubicell.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Identity;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** Checks that the console shows no old, partial or unknown value as a present fact. */
@SuppressWarnings("NullAway.Init")
final class ConsoleAccuracyTest {
  private static final NodeId API = NodeId.parse("api-0");
  private static final String EXPORT = "\"power_w\": 2000, \"duration_s\": 600";

  @TempDir static Path directory;
  private static Browser browser;
  private static SettlingCluster fixture;
  private static StatementSummary statement;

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
    statement = fixture.dispatchAndWaitForDelivery();
    // This battery never connects.
    try (ApiClient client = new RetryingApiClient(fixture.cluster, AccessRole.ADMINISTRATOR)) {
      String file =
          "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\nsilent,west,5000,5000,13500\n";
      client.send("POST", "/v1/fleet", "text/csv", file.getBytes(UTF_8)).requireSuccess();
    }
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
    browser.openRoute("control-room");
    browser.waitForText("#metrics", "Available batteries\\s+3\\s");
  }

  @Test
  void endsTheSuccessOfACeaseWhenTheRegionIsDispatchedAgain() throws Exception {
    openCeaseDialog();
    browser.submitCease();
    browser.waitForText("dialog .success", "2 of 2");
    submitInstruction("after-cease", "north", EXPORT);
    browser.waitForText("dialog .warning", "A later instruction is in force");
  }

  @Test
  void showsThePresentStateAfterRetryingACeaseWhoseAnswerWasLost() throws Exception {
    browser.driver.executeScript(
        """
        const originalFetch = fetch;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (path !== '/cease') return response;
          if (response.status >= 503) return fetch(path, options);
          window.fetch = originalFetch;
          throw new TypeError('connection reset');
        };
        """);
    openCeaseDialog();
    browser.clickDialogButton("Cease now");
    browser.waitForText("dialog .error", "Not confirmed");
    browser.waitForText("#metrics", "Metered\\s+0 W");
    submitInstruction("after-lost-answer", "north", EXPORT);
    browser.clickDialogButton("Retry");
    browser.waitForText("dialog [role=status]:not(.success)", "A later instruction is in force");
  }

  @Test
  void showsTheIdentityThatAnotherTabLoggedInAs() throws Exception {
    browser.driver.executeScript(
        "return import('/api.js').then(api => api.logIn(arguments[0]))",
        createLoginLink("colleague").replaceFirst(".*#login=", ""));
    browser.waitForText("#identity", "operator:colleague");
  }

  @Test
  void marksFiguresAsOldUntilTheSelectedViewHasLoaded() throws Exception {
    for (String fragment : List.of("control-room?region=north", "settlement")) {
      browser.waitForText("#live-data:not(.stale)", "Instructed");
      assertEquals(
          "stack stale",
          browser.driver.executeScript(
              """
              location.hash = arguments[0];
              return new Promise(resolve => addEventListener('hashchange',
                () => resolve(document.getElementById('live-data').className)));
              """,
              fragment));
    }
  }

  @Test
  void showsAnInstructionsStateInTheSelectedRegion() throws Exception {
    submitInstruction("both", "north\", \"south", EXPORT);
    submitInstruction("only-north", "north", EXPORT);
    browser.openRoute("control-room?region=north&instruction=both");
    browser.waitForText("#instructions", "both .* superseded");
    browser.openRoute("control-room?region=south&instruction=both");
    browser.waitForText("#instructions", "both .* active");
  }

  @Test
  void showsNoFleetErrorWhileARegionIsSilent() throws Exception {
    browser.waitForText("#metrics", "error not known · 3 of 4 reporting");
  }

  @Test
  void showsThatACeaseReachedNoBattery() throws Exception {
    submitInstruction("unreachable", "west", "\"cease\": true");
    browser.openRoute("control-room?instruction=unreachable");
    browser.waitForText(
        "#instructions tbody",
        "^\\S+ unreachable west.* (not delivered|never sent)[^\\n]*(\\n[^:]*)?$");
  }

  @Test
  void statesTheTimeThatTheRefusalCountCovers() throws Exception {
    browser.waitForText("#refusal-count", "watched since \\d\\d:\\d\\d:\\d\\d");
  }

  @Test
  void countsARefusalThatALargeBatchPushesOutOfTheSample() throws Exception {
    browser.openRoute("control-room?refusals=1");
    browser.waitForText("#live-data:not(.stale) #refusal-count", "watched since");
    // The first is final, as expired. The others are accepted, and change nothing.
    Instant now = Instant.now();
    String batch =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    """
                    {"instruction_id": "batch-%d", "issued_at": "%s", "regions": ["west"], "cease": true}"""
                        .formatted(index, index == 0 ? now.minusSeconds(10) : now))
            .collect(Collectors.joining(",", "{\"instructions\": [", "]}"));
    fixture
        .apiClient
        .send("POST", "/v1/instruction-batches", "", batch.getBytes(UTF_8))
        .requireSuccess();
    browser.waitForText("#instructions", "batch-0 ");
  }

  @Test
  void savesTheReceiptOfACease() throws Exception {
    openCeaseDialog();
    browser.submitCease();
    browser.waitForText("dialog a", "receipt");
    Path file = directory.resolve(browser.findElement("dialog a").getDomAttribute("download"));
    TestCluster.waitUntil("the receipt is saved", () -> Files.exists(file) && Files.size(file) > 0);
    assertEquals(
        file.getFileName().toString(),
        TrustInputs.readReceipts(file).getFirst().instructionId() + ".json");
  }

  @Test
  void expectsNoStatementBeforeTheSettlementStart() throws Exception {
    browser.driver.executeScript(
        """
        return Promise.all([import('/day-totals.js'), import('/api.js')]).then(async ([totals, api]) => {
          const day = await api.fetchJson('/day?date=' + arguments[0]);
          totals.renderDayTotals({...day, current_period: arguments[1] + 1}, [{net_pence: '0', revision: 0, readings_counted: 1, readings_expected: 1}]);
        });
        """,
        LondonCalendar.computeSettlementDate(fixture.cluster.getSettings().settlementStartSecond())
            .toString(),
        fixture.cluster.getSettings().settlementStartSecond() / SettlingCluster.PERIOD_SECONDS);
    String text = String.valueOf(browser.findElement("#day-metrics").getDomProperty("textContent"));
    assertTrue(text.contains("of 1 that have ended"), text);
  }

  @Test
  void keepsTheSessionWhenAUsedLinkIsOpened() throws Exception {
    String link = createLoginLink("returning");
    browser.openLoginLink("operator", link);
    browser.openLoginLink("operator", link);
    browser.waitForText("#identity", "operator:returning");
  }

  @Test
  void reportsALogoutThatGetsNoAnswer() throws Exception {
    browser.driver.executeScript(
        "window.alert = text => document.querySelector('.brand').append(text)");
    fixture.cluster.pauseNode(API);
    try {
      browser.clickText("navigation", "Log out");
      browser.waitForText(".brand", "The logout failed");
    } finally {
      fixture.cluster.resumeNode(API);
    }
  }

  @Test
  void returnsToAListThatMatchesItsPauseButton() throws Exception {
    submitInstruction("listed", "south", EXPORT);
    browser.waitForText("#instructions", "listed");
    browser.clickElement(By.id("pause-list"));
    // An unload handler keeps the page out of the back-forward cache.
    browser.driver.executeScript("addEventListener('unload', () => {})");
    browser.driver.get("about:blank");
    browser.driver.navigate().back();
    browser.waitForText("#instructions", "listed");
  }

  @Test
  void keepsTheFocusOnARegionThatChangesItsRow() {
    assertEquals(
        "north",
        browser.driver.executeScript(
            """
            const {renderRegions} = await import('/regions.js');
            const [region] = (await (await import('/api.js')).fetchJson('/overview')).status.fleet.regions;
            const render = (...ids) => renderRegions(ids.map(id => ({...region, region_id: id})));
            render('north');
            document.querySelector('#regions td button').focus();
            render('south', 'north');
            return document.activeElement.textContent;
            """));
  }

  @Test
  void claimsWorstFirstOnlyUntilAColumnIsSorted() throws Exception {
    assertTrue(browser.findElement("#live-data").getText().contains("worst first"));
    browser.clickText("regions", "Available");
    assertFalse(browser.findElement("#live-data").getText().contains("worst first"));
  }

  @Test
  void namesOnlyTheBatteriesAndAmountsThatACorrectionChanged() throws Exception {
    browser.driver.executeScript(
        """
        const header = 'battery_id,region_id,readings_counted,readings_expected,metered_j\\n';
        const originalFetch = fetch;
        window.fetch = async (path, options) => !path.endsWith('.csv') ? originalFetch(path, options)
          : new Response(header + (path.includes('/7/1/')
            ? 'earlier,north,5,5,3600\\nlate,north,3,5,3600\\n'
            : 'earlier,north,5,5,3600\\nlate,north,5,5,10800\\nnew,north,0,5,0\\n'));
        const correction = {readings_counted: '2', metered_j: '7200', net_pence: '0', regions: []};
        const {renderCorrection} = await import('/correction.js');
        document.body.append(...renderCorrection({period: '7', revision: 2, correction, regions: []}, new AbortController().signal));
        """);
    browser.waitForText(
        "#correction-cause",
        "2 late readings from 1 battery\\s+Cause: the enrolment of 1 battery[\\s\\S]*\\nlate north 2 0 2 Wh\\nnew north 0 5 0 Wh$");
  }

  @Test
  void namesANewMeterCorrectionAsTheCause() throws Exception {
    browser.driver.executeScript(
        """
        const createRegions = (...ids) => [{meter_corrections: {corrections: ids.map(id => ({correction_id: id}))}}];
        const originalFetch = fetch;
        window.fetch = async (path, options) => !path.includes('/7/') ? originalFetch(path, options)
          : path.endsWith('.csv') ? new Response('battery_id,region_id,readings_counted,readings_expected\\n')
          : Response.json({regions: createRegions('old')});
        const correction = {readings_counted: '0', metered_j: '0', net_pence: '0', regions: []};
        const {renderCorrection} = await import('/correction.js');
        const regions = createRegions('old', 'new');
        document.body.append(...renderCorrection({period: '7', revision: 2, correction, regions}, new AbortController().signal));
        """);
    browser.waitForText("#correction-cause", "^Cause: the meter correction new$");
  }

  @Test
  void showsNoWarningForTheNoiseOfHomesWithoutAnInstruction() {
    assertEquals(
        List.of(0L, 1L),
        browser.driver.executeScript(
            """
            const {renderRegions} = await import('/regions.js');
            const {status} = await (await import('/api.js')).fetchJson('/overview');
            const region = {...status.fleet.regions.find(each => each.region_id === 'north'),
              instruction_index: 0, instructed_w: 0, shortfall_w: 0, released_w: -900};
            return [-882, 5000].map(watts => {
              renderRegions([{...region, metered_w: watts}]);
              return document.querySelectorAll('#regions tbody :nth-child(4) .warning').length;
            });
            """));
  }

  @Test
  void offersNoCeaseForAnotherOrAnUnknownRegion() throws Exception {
    openCeaseDialog();

    browser.openRoute("control-room?region=nowhere");

    browser.waitForText("#alarms", "does not exist");
    assertEquals(List.of(), browser.driver.findElements(By.tagName("dialog")));
    assertFalse(browser.findElement("#cease").isEnabled());
  }

  @Test
  void showsTheDateOfTheTotalAfterBack() throws Exception {
    browser.openRoute("settlement?date=" + statement.settlementDate());
    browser.waitForText("#day-metrics", "Published periods");
    browser.driver.executeScript(
        "arguments[0].focus(); arguments[0].value = '2020-01-01'; arguments[0].dispatchEvent(new Event('change'))",
        browser.findElement("#date"));
    browser.waitForText("#day-metrics", "No statements");
    browser.driver.navigate().back();
    browser.waitForText("#day-metrics", "Published periods");
    assertEquals(statement.settlementDate(), browser.findElement("#date").getDomProperty("value"));
  }

  @Test
  void pollsAtTheUsualIntervalAfterOneStalledRequest() {
    assertEquals(
        2000L,
        browser.driver.executeScript(
            """
            const {Poller} = await import('/api.js');
            let nowMillis = 0;
            performance.now = () => nowMillis;
            return new Promise(resolve => new Poller(2000, async () => {
              nowMillis += 25000;
              window.setTimeout = (_, delayMillis) => resolve(delayMillis);
            }, resolve, {maxDutyCycle: 0.1}).restartPolling());
            """));
  }

  @Test
  void marksATotalThatLacksPeriods() throws Exception {
    browser.driver.executeScript(
        """
        const originalFetch = fetch;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (!path.startsWith('/v1/statements?') || !response.ok) return response;
          const page = await response.json();
          return Response.json({...page, statements: page.statements.filter(({period}) => period !== arguments[0])});
        };
        """,
        statement.period());
    browser.openRoute("settlement?date=" + statement.settlementDate());
    browser.waitForText(
        "#day-metrics .metric:first-child:has(.warning)", "without [\\d,]+ ended period");
  }

  @Test
  void reportsARevisionThatDoesNotExist() throws Exception {
    openStatement(statement.period(), 99);
    browser.waitForText("#superseded", "Revision 99 does not exist");
    assertFalse(browser.findElement("#statement").isDisplayed());
    browser.clickText("superseded", "Show revision");
    browser.waitForText("#statement-body", "Net amount");
  }

  @Test
  void showsNoOtherStatementsAmountWhileTheSelectedOneCannotLoad() throws Exception {
    openStatement(statement.period(), 0);
    browser.waitForText("#statement-body", "Net amount");
    browser.driver.executeScript(
        "window.originalFetch = fetch; window.fetch = () => Promise.reject(new TypeError('connection refused'))");
    openStatement(statement.period() - 1, 0);
    browser.waitForText("#statement-body", "cannot be loaded");
    browser.driver.executeScript("window.fetch = originalFetch");
    browser.waitForText("#statement-body", "Net amount");
  }

  private static void openStatement(long period, int revision) {
    browser.openRoute(
        "settlement?date=%s&until=%d&period=%d&revision=%d"
            .formatted(statement.settlementDate(), statement.period(), period, revision));
  }

  private static void openCeaseDialog() throws InterruptedException {
    browser.openRoute("control-room?region=north");
    browser.clickText("control-room", "Cease north");
  }

  private static String createLoginLink(String operatorName) throws IOException {
    var credentials =
        CertificateAuthority.load(fixture.cluster.getDirectory().getAuthorityDirectory())
            .issueCredentials(new Identity(AccessRole.OPERATOR, operatorName), List.of());
    try (var client = new ApiClient(fixture.apiClient.getEndpoints(), Optional.of(credentials))) {
      return client
          .send("POST", "/v1/console-links", "", new byte[0])
          .requireSuccess()
          .parseJson()
          .get("login_url")
          .asText();
    }
  }

  private static void submitInstruction(String instructionId, String regionId, String members)
      throws IOException {
    String body =
        """
        {"instruction_id": "%s", "issued_at": "%s", "regions": ["%s"], "price_per_mwh": 100, %s}"""
            .formatted(instructionId, Instant.now(), regionId, members);
    fixture.apiClient.send("POST", "/v1/instructions", "", body.getBytes(UTF_8)).requireSuccess();
  }
}
