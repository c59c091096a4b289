package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.BaselineMeasurement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real settlers revise a measured baseline after a meter correction of its seconds. */
final class RevisedBaselineTest {
  @Test
  void revisesALaterPeriodAfterACorrectionOfItsMeasuredSeconds(@TempDir Path directory)
      throws Exception {
    try (var fixture = new SettlingCluster(directory)) {
      fixture.startFleet();
      TestCluster.waitUntil("a measurement of 10 s", () -> countMeasuredSeconds(fixture) >= 10);
      long period = fixture.dispatchAndWaitForDelivery().period();
      BaselineMeasurement measurement = getMeasurement(fixture, period);
      assertEquals(0, measurement.powerW());

      Path file =
          Files.writeString(
              directory.resolve("correction.csv"),
              "battery_id,start_at,end_at,energy_j\nfirst,%s,%s,1000\n"
                  .formatted(
                      Instant.ofEpochSecond(measurement.startS()),
                      Instant.ofEpochSecond(measurement.endS())));
      runCommand(fixture, "reading", "correct", file, "--id", "c1", "--reason", "faulty meter");
      String shown = runCommand(fixture, "reading", "show", "c1", "--preview", "--json");
      String digest = new ObjectMapper().readTree(shown).path("sha256").asText();
      runCommand(fixture, "reading", "approve", "c1", "--sha256", digest);

      // The first measured second can precede the first reading, so the mean can be below 1 kW.
      SettlingCluster.waitForValue(
          "a revision with the corrected baseline",
          () ->
              Optional.of(getMeasurement(fixture, period))
                  .filter(item -> item.powerW() >= 500 && item.powerW() <= 1000));
      long firstPeriod = measurement.startS() / SettlingCluster.PERIOD_SECONDS - 1;
      String output =
          fixture
              .verifyBundles(fixture.exportBundles("--from", firstPeriod, "--to", period))
              .requireSuccess();
      assertFalse(output.contains("Baseline mismatch"), output);
    }
  }

  private static long countMeasuredSeconds(SettlingCluster fixture) throws IOException {
    JsonNode measured =
        fixture
            .apiClient
            .getJson("/v1/regions/north/market-inputs")
            .at("/periods/0/measured_baseline");
    return measured.isMissingNode()
        ? 0
        : Instant.parse(measured.path("to").asText()).getEpochSecond()
            - Instant.parse(measured.path("from").asText()).getEpochSecond();
  }

  private static BaselineMeasurement getMeasurement(SettlingCluster fixture, long period)
      throws IOException {
    List<StatementSummary> revisions = fixture.statements.listStatements(period, period);
    return Statement.parse(fixture.statements.getStatement(period, revisions.getLast().revision()))
        .regions()
        .getFirst()
        .assessment()
        .measuredBaseline();
  }

  private static String runCommand(SettlingCluster fixture, Object... arguments) throws Exception {
    return TestCluster.runCommand(fixture.cluster, arguments).requireSuccess();
  }
}
