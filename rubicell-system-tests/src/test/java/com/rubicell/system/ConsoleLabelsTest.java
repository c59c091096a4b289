package com.rubicell.system;

import com.rubicell.model.statement.StatementSummary;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
