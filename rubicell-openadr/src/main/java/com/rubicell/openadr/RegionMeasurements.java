package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.Declaration;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.StatementSummary;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Reads the values of reports from a cluster. Thread-safe. */
final class RegionMeasurements {
  private static final BigDecimal JOULES_PER_KILOWATT_HOUR = BigDecimal.valueOf(3_600_000);
  private static final Duration DECLARED_DURATION = Duration.ofMinutes(30);

  /** Every target's report needs the same statements, each of which has all regions. */
  private static final int MAX_CACHED_STATEMENT_COUNT = 128;

  private final OperatorClient operator;
  private final StatementClient statements;
  private final Map<List<Long>, PeriodEnergy> energyByRevision = new LinkedHashMap<>();

  /** A value in the report's units, with its OpenADR data quality. */
  record Measurement(Optional<BigDecimal> value, String quality) {
    static final Measurement MISSING = new Measurement(Optional.empty(), "MISSING");
  }

  /** Export is positive. The baseline is empty unless it covers the whole period. */
  private record RegionEnergy(
      long meteredJoules,
      OptionalLong baselineJoules,
      long countedReadings,
      long expectedReadings) {
    static final RegionEnergy NONE = new RegionEnergy(0, OptionalLong.empty(), 0, 0);
  }

  private record PeriodEnergy(TimeRange range, Map<String, RegionEnergy> energyByRegionId) {}

  RegionMeasurements(OperatorClient operator, StatementClient statements) {
    this.operator = operator;
    this.statements = statements;
  }

  /**
   * Returns a value for each interval, or empty while a statement that it needs is not published.
   */
  Optional<List<Measurement>> fetchMeasurements(String regionId, ReportRequest request)
      throws IOException {
    String lastTime = request.intervals().getLast().range().end().minusMillis(1).toString();
    if (request.isHistorical() && statements.listStatements(lastTime, lastTime).isEmpty()) {
      return Optional.empty();
    }
    List<Declaration> declarations =
        request.isHistorical() ? List.of() : operator.fetchDeclarations(List.of(regionId));
    List<Measurement> measurements = new ArrayList<>();
    for (Event.Interval interval : request.intervals()) {
      TimeRange range = interval.range();
      if (request.isHistorical()) {
        measurements.add(fetchSettledEnergy(regionId, request, range));
      } else if (request.payloadType().equals(ReportRequest.BASELINE)) {
        measurements.add(computeBaseline(declarations, request, range));
      } else {
        measurements.add(fetchCapacity(regionId, request, range, declarations));
      }
    }
    return Optional.of(measurements);
  }

  private static Measurement computeBaseline(
      List<Declaration> declarations, ReportRequest request, TimeRange range) {
    long joules = 0;
    Duration coveredDuration = Duration.ZERO;
    boolean isEstimated = false;
    for (Declaration declaration : declarations) {
      TimeRange overlap = getRange(declaration).intersect(range);
      if (!overlap.isEmpty()) {
        joules += declaration.baselineWatts() * overlap.getDuration().toMillis() / 1000;
        coveredDuration = coveredDuration.plus(overlap.getDuration());
        isEstimated |= !overlap.equals(getRange(declaration));
      }
    }
    return coveredDuration.equals(range.getDuration())
        ? createConsumption(joules, request, range, isEstimated)
        : Measurement.MISSING;
  }

  /** A declaration saves a query, which would project every region. */
  private Measurement fetchCapacity(
      String regionId, ReportRequest request, TimeRange range, List<Declaration> declarations)
      throws IOException {
    boolean isExport = request.payloadType().equals(ReportRequest.DISCHARGE_POWER);
    for (Declaration declaration : declarations) {
      if (getRange(declaration).equals(range)) {
        return createPower(
            isExport ? declaration.exportLimitWatts() : declaration.importLimitWatts());
      }
    }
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
        .map(region -> createPower(isExport ? region.exportWatts() : region.importWatts()))
        .findFirst()
        .orElse(Measurement.MISSING);
  }

  private Measurement fetchSettledEnergy(String regionId, ReportRequest request, TimeRange range)
      throws IOException {
    Map<Long, Integer> revisionsByPeriod = new TreeMap<>();
    for (StatementSummary summary :
        statements.listStatements(
            range.start().toString(), range.end().minusMillis(1).toString())) {
      revisionsByPeriod.merge(summary.period(), summary.revision(), Math::max);
    }
    boolean isBaseline = request.payloadType().equals(ReportRequest.BASELINE);
    long joules = 0;
    long countedReadings = 0;
    long expectedReadings = 0;
    Instant coveredUntil = range.start();
    for (var revision : revisionsByPeriod.entrySet()) {
      PeriodEnergy period = fetchPeriod(revision.getKey(), revision.getValue());
      RegionEnergy region = period.energyByRegionId().getOrDefault(regionId, RegionEnergy.NONE);
      if (!period.range().start().equals(coveredUntil)
          || (isBaseline && region.baselineJoules().isEmpty())) {
        return Measurement.MISSING;
      }
      coveredUntil = period.range().end();
      joules += isBaseline ? region.baselineJoules().getAsLong() : region.meteredJoules();
      countedReadings += region.countedReadings();
      expectedReadings += region.expectedReadings();
    }
    return coveredUntil.equals(range.end()) && (isBaseline || countedReadings > 0)
        ? createConsumption(
            joules, request, range, !isBaseline && countedReadings < expectedReadings)
        : Measurement.MISSING;
  }

  private synchronized PeriodEnergy fetchPeriod(long period, int revision) throws IOException {
    List<Long> key = List.of(period, (long) revision);
    PeriodEnergy energy = energyByRevision.get(key);
    if (energy == null) {
      energy = parseStatement(Model.MAPPER.readTree(statements.getStatement(period, revision)));
      energyByRevision.put(key, energy);
      if (energyByRevision.size() > MAX_CACHED_STATEMENT_COUNT) {
        energyByRevision.remove(energyByRevision.keySet().iterator().next());
      }
    }
    return energy;
  }

  private static PeriodEnergy parseStatement(JsonNode statement) {
    Instant start = Instant.parse(statement.path("period_start").asText());
    long seconds = statement.path("period_seconds").asLong();
    Map<String, RegionEnergy> energyByRegionId = new HashMap<>();
    for (JsonNode region : statement.path("regions")) {
      JsonNode assessment = region.path("assessment");
      boolean hasBaseline =
          assessment.has("measured_baseline")
              || assessment.path("seconds_with_imported_baseline").asLong() == seconds;
      energyByRegionId.put(
          region.path("region_id").asText(),
          new RegionEnergy(
              region.path("energy").path("metered_j").asLong(),
              hasBaseline
                  ? OptionalLong.of(assessment.path("baseline_j").asLong())
                  : OptionalLong.empty(),
              region.path("readings_counted").asLong(),
              region.path("readings_expected").asLong()));
    }
    return new PeriodEnergy(new TimeRange(start, start.plusSeconds(seconds)), energyByRegionId);
  }

  private static TimeRange getRange(Declaration declaration) {
    return new TimeRange(declaration.startAt(), declaration.startAt().plus(DECLARED_DURATION));
  }

  private static Measurement createPower(long watts) {
    return new Measurement(Optional.of(BigDecimal.valueOf(watts, 3)), "OK");
  }

  private static Measurement createConsumption(
      long exportedJoules, ReportRequest request, TimeRange range, boolean isEstimated) {
    // Joules per millisecond are kilowatts.
    BigDecimal divisor =
        request.units().equals("KWH")
            ? JOULES_PER_KILOWATT_HOUR
            : BigDecimal.valueOf(range.getDuration().toMillis());
    return new Measurement(
        Optional.of(BigDecimal.valueOf(-exportedJoules).divide(divisor, 7, RoundingMode.HALF_EVEN)),
        isEstimated ? "ESTIMATED" : "OK");
  }
}
