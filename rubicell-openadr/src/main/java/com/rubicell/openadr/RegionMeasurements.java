package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.StatementSummary;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads the values of reports from a cluster. */
final class RegionMeasurements {
  private static final BigDecimal JOULES_PER_KILOWATT_HOUR = BigDecimal.valueOf(3_600_000);

  private final OperatorClient operator;
  private final StatementClient statements;

  /** A value in the payload type's units, with its OpenADR data quality. */
  record Measurement(Optional<BigDecimal> value, String quality) {
    static final Measurement MISSING = new Measurement(Optional.empty(), "MISSING");
  }

  RegionMeasurements(OperatorClient operator, StatementClient statements) {
    this.operator = operator;
    this.statements = statements;
  }

  /** Returns the measurement, or empty while a statement that it needs is not published. */
  Optional<Measurement> fetchMeasurement(String regionId, String payloadType, TimeRange range)
      throws IOException {
    return ReportRequest.METERED_TYPES.contains(payloadType)
        ? fetchConsumption(regionId, payloadType, range)
        : Optional.of(fetchCapacity(regionId, payloadType, range));
  }

  private Measurement fetchCapacity(String regionId, String payloadType, TimeRange range)
      throws IOException {
    Instant now = Instant.now();
    long seconds = range.getDuration().toSeconds();
    if (range.end().isBefore(now.plusSeconds(2))
        || range.start().isAfter(now.plus(Duration.ofHours(47)))
        || seconds < 1
        || seconds > 86_400) {
      return Measurement.MISSING;
    }
    return operator.fetchCapacity(range.start(), (int) seconds).stream()
        .filter(region -> region.regionId().equals(regionId))
        .map(
            region ->
                payloadType.equals(ReportRequest.DISCHARGE_POWER)
                    ? region.exportWatts()
                    : region.importWatts())
        .map(watts -> new Measurement(Optional.of(BigDecimal.valueOf(watts, 3)), "OK"))
        .findFirst()
        .orElse(Measurement.MISSING);
  }

  private Optional<Measurement> fetchConsumption(
      String regionId, String payloadType, TimeRange range) throws IOException {
    String lastTime = range.end().minusMillis(1).toString();
    if (statements.listStatements(lastTime, lastTime).isEmpty()) {
      return Optional.empty();
    }
    Map<Long, Integer> revisionsByPeriod = new TreeMap<>();
    for (StatementSummary summary : statements.listStatements(range.start().toString(), lastTime)) {
      revisionsByPeriod.merge(summary.period(), summary.revision(), Math::max);
    }
    long joules = 0;
    long countedReadings = 0;
    long expectedReadings = 0;
    Instant coveredUntil = range.start();
    for (var revision : revisionsByPeriod.entrySet()) {
      JsonNode statement =
          VtnClient.MAPPER.readTree(
              statements.getStatement(revision.getKey(), revision.getValue()));
      if (!Instant.parse(statement.path("period_start").asText()).equals(coveredUntil)) {
        return Optional.of(Measurement.MISSING);
      }
      coveredUntil = coveredUntil.plusSeconds(statement.path("period_seconds").asLong());
      for (JsonNode region : statement.path("regions")) {
        if (region.path("region_id").asText().equals(regionId)) {
          joules -= region.path("energy").path("metered_j").asLong();
          countedReadings += region.path("readings_counted").asLong();
          expectedReadings += region.path("readings_expected").asLong();
        }
      }
    }
    if (!coveredUntil.equals(range.end()) || countedReadings == 0) {
      return Optional.of(Measurement.MISSING);
    }
    // Joules per millisecond are kilowatts.
    BigDecimal divisor =
        payloadType.equals("USAGE")
            ? JOULES_PER_KILOWATT_HOUR
            : BigDecimal.valueOf(range.getDuration().toMillis());
    return Optional.of(
        new Measurement(
            Optional.of(BigDecimal.valueOf(joules).divide(divisor, 7, RoundingMode.HALF_EVEN)),
            countedReadings < expectedReadings ? "ESTIMATED" : "OK"));
  }
}
