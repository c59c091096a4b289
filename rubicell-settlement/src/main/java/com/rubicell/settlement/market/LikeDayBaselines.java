package com.rubicell.settlement.market;

import static com.rubicell.settlement.LondonCalendar.SECONDS_PER_DAY;

import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.settlement.Rounding;
import com.rubicell.settlement.statement.Statement;
import java.io.IOException;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Derives baselines from published statements, by the method of docs/spec/baselines.md. An api node
 * and an auditor run it on the same statements, and get the same entries.
 */
public final class LikeDayBaselines {
  /** Counts a missing reading as 0 J. An audit still meets its entries. */
  public static final String FIRST_METHOD = "like-days/1";

  public static final String METHOD = "like-days/2";
  public static final int LOOKBACK_DAYS = 35;

  private static final int MAX_DAY_COUNT = 5;
  private static final int MIN_COMPLETENESS_PERCENT = 90;

  private final Statements statements;
  private final String method;
  private final Summary latest;
  private final int periodSeconds;
  private final Map<Long, Optional<Summary>> summaryByPeriod = new HashMap<>();

  /** The published statements. */
  public interface Statements {
    /** Returns 0 if the period has no statement. */
    int countRevisions(long period);

    byte[] readStatement(long period, int revision) throws IOException;
  }

  /** What the method uses of a revision. Its lines, which can be most of it, are not kept. */
  private record Summary(
      DerivedBaseline.Source source,
      long sealNumber,
      int periodSeconds,
      Map<String, RegionOutput> outputByRegion) {}

  private record RegionOutput(
      long joules, long countedCount, long expectedCount, boolean isUsable) {}

  /**
   * Uses the statements up to the seal that closed {@code latestPeriod}, and that period's fleet.
   */
  public LikeDayBaselines(Statements statements, long latestPeriod) throws IOException {
    this(statements, latestPeriod, METHOD);
  }

  /** {@code method} is {@link #METHOD} or {@link #FIRST_METHOD}. */
  public LikeDayBaselines(Statements statements, long latestPeriod, String method)
      throws IOException {
    this.method = method;
    this.statements = statements;
    latest = readSummary(latestPeriod, 0);
    periodSeconds = latest.periodSeconds();
  }

  /**
   * Returns the entry for a period, without the regions that have no usable day.
   *
   * @param regionIds by region index
   */
  public DerivedBaseline deriveBaseline(String caller, long period, List<String> regionIds)
      throws IOException {
    var sources = new ArrayList<>(List.of(latest.source()));
    Map<String, List<RegionOutput>> daysByRegion = new HashMap<>();
    latest
        .outputByRegion()
        .forEach(
            (regionId, output) -> {
              if (output.expectedCount() > 0) {
                daysByRegion.put(regionId, new ArrayList<>());
              }
            });
    for (long likePeriod : listLikePeriods(period)) {
      if (daysByRegion.values().stream().allMatch(days -> days.size() == MAX_DAY_COUNT)) {
        break;
      }
      Summary summary = findSummary(likePeriod).orElse(null);
      if (summary != null) {
        sources.add(summary.source());
        daysByRegion.forEach(
            (regionId, days) -> {
              RegionOutput output = summary.outputByRegion().get(regionId);
              if (output != null && output.isUsable() && days.size() < MAX_DAY_COUNT) {
                days.add(output);
              }
            });
      }
    }
    var levels = new ArrayList<DerivedBaseline.Level>();
    for (int regionIndex = 0; regionIndex < regionIds.size(); regionIndex++) {
      String regionId = regionIds.get(regionIndex);
      List<RegionOutput> days = daysByRegion.getOrDefault(regionId, List.of());
      if (!days.isEmpty()) {
        levels.add(new DerivedBaseline.Level(regionIndex, computeWatts(regionId, days)));
      }
    }
    return new DerivedBaseline(caller, period, method, sources, levels);
  }

  /**
   * Scales the mean of one reading to the latest fleet, less the share that was silent in every
   * source. Those batteries are taken to be switched off, and settlement counts them as 0 W.
   */
  private long computeWatts(String regionId, List<RegionOutput> days) {
    long joules = days.stream().mapToLong(RegionOutput::joules).reduce(0, Math::addExact);
    RegionOutput latestOutput = Objects.requireNonNull(latest.outputByRegion().get(regionId));
    BigInteger dividend = multiplyValues(joules, latestOutput.expectedCount());
    if (method.equals(FIRST_METHOD)) {
      long expectedCount = days.stream().mapToLong(RegionOutput::expectedCount).sum();
      return Rounding.divideAndRound(dividend, multiplyValues(expectedCount, periodSeconds));
    }
    RegionOutput mostComplete =
        Stream.concat(Stream.of(latestOutput), days.stream())
            .max(
                (first, second) ->
                    multiplyValues(first.countedCount(), second.expectedCount())
                        .compareTo(multiplyValues(second.countedCount(), first.expectedCount())))
            .orElseThrow();
    long countedCount = days.stream().mapToLong(RegionOutput::countedCount).sum();
    return Rounding.divideAndRound(
        dividend.multiply(
            BigInteger.valueOf(
                Math.min(mostComplete.countedCount(), mostComplete.expectedCount()))),
        multiplyValues(countedCount * periodSeconds, mostComplete.expectedCount()));
  }

  private static BigInteger multiplyValues(long first, long second) {
    return BigInteger.valueOf(first).multiply(BigInteger.valueOf(second));
  }

  /** Lists the periods at the same London time on like days, newest first. */
  private long[] listLikePeriods(long period) {
    long startSecond = period * periodSeconds;
    long localSecond = startSecond + LondonCalendar.computeOffsetSeconds(startSecond);
    return LongStream.rangeClosed(1, LOOKBACK_DAYS)
        .map(dayCount -> localSecond - dayCount * SECONDS_PER_DAY)
        .filter(second -> isWeekend(second) == isWeekend(localSecond))
        .map(
            second ->
                Math.floorDiv(second - LondonCalendar.computeOffsetSeconds(second), periodSeconds))
        .filter(likePeriod -> likePeriod >= 0 && likePeriod <= latest.source().period())
        .toArray();
  }

  private static boolean isWeekend(long localSecond) {
    DayOfWeek day =
        LocalDate.ofEpochDay(Math.floorDiv(localSecond, SECONDS_PER_DAY)).getDayOfWeek();
    return day == DayOfWeek.SATURDAY || day == DayOfWeek.SUNDAY;
  }

  /** Returns a period's last revision up to the seal of {@link #latest}. */
  private Optional<Summary> findSummary(long period) throws IOException {
    Optional<Summary> summary = summaryByPeriod.get(period);
    if (summary == null) {
      summary = Optional.empty();
      for (int revision = statements.countRevisions(period) - 1;
          revision >= 0 && summary.isEmpty();
          revision--) {
        summary =
            Optional.of(readSummary(period, revision))
                .filter(found -> found.sealNumber() <= latest.sealNumber());
      }
      summaryByPeriod.put(period, summary);
    }
    return summary;
  }

  private Summary readSummary(long period, int revision) throws IOException {
    byte[] json = statements.readStatement(period, revision);
    Statement statement = Statement.parse(json);
    return new Summary(
        new DerivedBaseline.Source(period, revision, Digest.compute(json)),
        statement.seal().number(),
        statement.periodSeconds(),
        statement.regions().stream()
            .collect(
                Collectors.toMap(Statement.Region::regionId, LikeDayBaselines::summarizeRegion)));
  }

  private static RegionOutput summarizeRegion(Statement.Region region) {
    Statement.Energy energy = region.energy();
    return new RegionOutput(
        energy.meteredJ(),
        region.readingsCounted(),
        region.readingsExpected(),
        region.readingsExpected() > 0
            && 100 * region.readingsCounted()
                >= MIN_COMPLETENESS_PERCENT * region.readingsExpected()
            && Objects.requireNonNullElse(energy.ineligibleJ(), 0L) == 0
            && !region.wasInstructed());
  }
}
