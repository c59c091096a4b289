package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.rubicell.model.statement.StatementSummary;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that the console says what a figure counts, and whether it is final. */
@SuppressWarnings("NullAway.Init")
final class ConsoleLabelsTest {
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

  @BeforeEach
  void logIn() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    browser.openRoute("control-room?region=north");
    browser.waitForText("#metrics", "Available batteries\\s+2\\s");
  }

  @Test
  void doesNotCountTheSetpointsOfAResplitAsBatteries() throws Exception {
    editAnswers(
        "if (body.delivery) body.delivery = {applied: 1, superseded: 2, undelivered: 0, unconfirmed: 0, idle: 0, continued: 0, pending: 1}");
    browser.clickText("control-room", "Cease north");
    browser.clickDialogButton("Cease now");

    browser.waitForText("dialog .warning", "1 of 4 setpoints.*The others may run");
  }

  @Test
  void showsAnErrorIfOnlyIdleBatteriesCountAsStopped() throws Exception {
    editAnswers(
        "if (body.delivery) body.delivery = {applied: 0, superseded: 0, undelivered: 0, unconfirmed: 0, idle: 1, continued: 0, pending: 1}");
    browser.clickText("control-room", "Cease north");
    browser.submitCease();

    browser.waitForText("dialog .error", "1 of 2 batteries were idle or have confirmed");
  }

  @Test
  void listsTheCopiesOfAnIdConflictOnce() {
    assertEquals(
        List.of("b", "a"),
        browser.driver.executeScript(
            """
            const createCopy = (digest, second) =>
              ({index: 7, time: `2020-01-01T00:00:0${second}Z`, conflict_digest: digest});
            return import('/event-history.js').then(({retainEvents}) =>
              retainEvents([createCopy('a', 1)], [createCopy('a', 0), createCopy('b', 2), createCopy('b', 3)])
                .map(event => event.conflict_digest));
            """));
  }

  /** The page's clock is advanced, so that the test does not wait for a lease. */
  @ParameterizedTest
  @CsvSource({"2, 0", "0, 2"})
  void turnsGreenOnceAResplitHasStoppedEveryBattery(int supersededCount, int undeliveredCount)
      throws Exception {
    editAnswers(
        "if (body.delivery) body.delivery = {applied: 2, superseded: %d, undelivered: %d, unconfirmed: 0, idle: 0, continued: 0, pending: 0}"
            .formatted(supersededCount, undeliveredCount));
    browser.driver.executeScript(
        """
        window.clockMillis = performance.now();
        performance.now = () => clockMillis;
        window.regionChanges = {offline_count: 0};
        window.pollCount = 0;
        const originalFetch = fetch;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (path !== '/overview' || !response.ok) return response;
          const body = await response.json();
          body.status?.fleet?.regions.forEach(region => Object.assign(region, regionChanges));
          pollCount++;
          return Response.json(body);
        };
        """);
    browser.clickText("control-room", "Cease north");
    browser.submitCease();
    browser.waitForText("dialog .warning", "2 of 4 setpoints");

    assertCeaseIsNotGreenAfter("clockMillis += 15_000");
    assertCeaseIsNotGreenAfter("regionChanges.offline_count = 1");
    assertCeaseIsNotGreenAfter("clockMillis += 60_000");
    assertCeaseIsNotGreenAfter("regionChanges = {offline_count: 0, instructed_w: 1000}");
    assertCeaseIsNotGreenAfter("regionChanges = {offline_count: 0}");

    browser.driver.executeScript("setInterval(() => clockMillis += 20_000, 100)");
    browser.waitForText("dialog .success", "2 of 4 setpoints.*Every lease has ended");
  }

  @Test
  void waitsForTheLeaseOfABatteryThatMayHaveLeftAtThePeriodsStart() throws Exception {
    editAnswers(
        "if (body.delivery) body.delivery = {applied: 2, superseded: 0, undelivered: 0, unconfirmed: 0, idle: 0, continued: 0, pending: periodMillis < 0 ? 1 : 0}");
    browser.driver.executeScript(
        """
        window.periodMillis = -1000;
        window.pollCount = 0;
        const periodStartMillis = Math.floor(Date.now() / 1_800_000) * 1_800_000;
        const originalFetch = fetch;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (path !== '/overview' || !response.ok) return response;
          const body = await response.json();
          pollCount++;
          return Response.json({...body, period_s: 1800, journal_time_ms: periodStartMillis + periodMillis});
        };
        """);
    browser.clickText("control-room", "Cease north");
    browser.submitCease();
    browser.waitForText("dialog .warning", "2 of 3 setpoints");
    browser.driver.executeScript("periodMillis = 1000");
    browser.waitForText("dialog .warning", "2 of 2 batteries.*left at the start of this period");

    assertCeaseIsNotGreenAfter("periodMillis = 16_000");

    browser.driver.executeScript("periodMillis = 18_000");
    browser.waitForText("dialog .success", "2 of 2 batteries");
  }

  /** Waits for three answers, because the first may have been read before {@code script} ran. */
  private static void assertCeaseIsNotGreenAfter(String script) throws Exception {
    browser.driver.executeScript(script + "; pollCount = 0");
    TestCluster.waitUntil(
        "the dialog has polled",
        () -> Boolean.TRUE.equals(browser.driver.executeScript("return pollCount >= 3")));
    assertNotEquals(
        "success", browser.findElement("dialog [role=status]").getDomAttribute("class"), script);
  }

  @ParameterizedTest
  @CsvSource({"4000, not delivered", "0, completed"})
  void countsAnIdleBatteryAsDeliveredOnlyWithoutPower(int peakWatts, String expectedState)
      throws Exception {
    browser.driver.executeScript(
        """
        const originalFetch = fetch;
        window.fetch = async (path, options) => path !== '/v1/instructions/unsent' ? originalFetch(path, options) : Response.json({
          instruction_id: 'unsent', time: '2020-01-01T00:00:00Z', regions: ['north'], state: 'completed', peak_power_w: arguments[0],
          delivery: {applied: 0, superseded: 0, undelivered: 1, unconfirmed: 0, idle: 1, continued: 0, pending: 0}});
        """,
        peakWatts);
    browser.openRoute("control-room?region=north&instruction=unsent");

    browser.waitForText("#instructions", "unsent .* " + expectedState);
  }

  @Test
  void marksProvisionalAmountsInTheDayTotalAndTheGrid() throws Exception {
    StatementSummary statement = fixture.waitForSeal(1);
    editAnswers(
        """
        body.rulesets?.forEach(entry => entry.ruleset.algorithm = 'gb-balancing/2');
        if (body.net_pence) body.system_price = {price: '0', provisional: body.period === '%d'};
        """
            .formatted(statement.period()));
    browser.openRoute(
        "settlement?date=" + statement.settlementDate() + "&until=" + statement.period());

    browser.waitForText(
        "#day-metrics .metric:first-child:has(.warning)", "provisional in 1 period");
    browser.waitForText("#periods", "provisional");
  }

  @Test
  void checksLaterStatementsWhileOneCannotBeDownloaded() throws Exception {
    StatementSummary statement = fixture.waitForSeal(1);
    editAnswers(
        """
        body.rulesets?.forEach(entry => entry.ruleset.algorithm = 'gb-balancing/2');
        if (body.statements) body.statements.unshift(
            {...body.statements[0], revision: 99, superseded: false, sha256: 'unavailable'});
        if (body.net_pence) body.system_price = {price: '0', provisional: body.period === '%d'};
        """
            .formatted(statement.period()));
    browser.openRoute(
        "settlement?date=" + statement.settlementDate() + "&until=" + statement.period());

    browser.waitForText("#day-metrics", "(?<!possibly )provisional in 1 period");
  }

  @ParameterizedTest
  @CsvSource({
    "south, 02, superseded.*never in force",
    "north, 01, superseded",
    "north, 02, completed"
  })
  void showsAnEndedInstructionsStateInTheSelectedRegion(
      String regionId, String endMinute, String expectedText) throws Exception {
    browser.driver.executeScript(
        """
        const originalFetch = fetch;
        const createSpan = (region, minute) =>
          ({regions: [region], start_at: '2020-01-01T00:00:00Z', end_at: `2020-01-01T00:${minute}:00Z`});
        window.fetch = async (path, options) => path !== '/v1/instructions/ended' ? originalFetch(path, options) : Response.json({
          instruction_id: 'ended', time: '2020-01-01T00:00:00Z', regions: ['*'], state: 'completed',
          delivery: {applied: 1, superseded: 0, undelivered: 0, unconfirmed: 0, idle: 0, continued: 0, pending: 0},
          spans: [createSpan('west', '02'), createSpan(arguments[0], arguments[1])]});
        """,
        regionId,
        endMinute);
    browser.openRoute("control-room?region=north&instruction=ended");

    browser.waitForText("#instructions", "ended .* " + expectedText);
  }

  @Test
  void retainsAnEventWhoseIndexARestoreReused() {
    assertEquals(
        List.of(48L, 360L),
        browser.driver.executeScript(
            """
            const lost = {index: 360, time: '2020-01-01T00:00:00Z'};
            const next = {index: 48, time: '2020-01-01T00:00:00.500Z'};
            return import('/event-history.js').then(({retainEvents}) =>
              retainEvents(retainEvents([lost], [next]), [next]).map(event => event.index));
            """));
  }

  @Test
  void showsANoticeFromTheLastPageOfAGapBetweenSamples() throws Exception {
    browser.driver.executeScript(
        """
        const originalFetch = fetch;
        const createPage = (first, last, notices) => ({event_range: [first, last], outcomes: [], notices});
        const createNotice = (index, id) =>
          ({event: 'unsent', index, time: '2020-01-01T00:00:00Z', instructions: [{instruction_id: id}]});
        let failureCount = 0;
        window.fetch = async (path, options) => {
          if (path.startsWith('/events')) {
            const after = Number(path.split('=')[1]);
            if (after > 2000 && failureCount++ === 0) throw new TypeError();
            const notices = after < 4500 && after + 1000 >= 4500 ? [createNotice(4500, 'in-gap')] : [];
            return Response.json(createPage(after + 1, after + 1000, notices));
          }
          return originalFetch(path, options);
        };
        const parseJson = JSON.parse;
        JSON.parse = text => {
          const body = parseJson(text);
          if (body?.status?.event_range) {
            Object.assign(body.status, createPage(5000, 5099, [createNotice(5050, 'in-sample')]));
          }
          return body;
        };
        """);

    browser.waitForText("#notices", "(?s)in-sample.*in-gap");
  }

  /** Runs {@code script} on the {@code body} of each later answer of the API. */
  private static void editAnswers(String script) {
    browser.driver.executeScript(
        """
        const originalFetch = fetch;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (!path.startsWith('/v1/') || !response.ok) return response;
          const body = await response.json();
          %s
          return Response.json(body);
        };
        """
            .formatted(script));
  }
}
