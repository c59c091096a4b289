package com.rubicell.dispatch.market;

import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Makes sure that every period of an accepted instruction has journaled prices and a baseline,
 * during one leadership. Its ledger includes the entries that are appended but not yet applied.
 */
public final class MarketLeader {
  /**
   * How far ahead a covered period gets its measured baseline: over a day of half hours. Only an
   * instruction's first period gets it sooner, so that short periods do not multiply the entries.
   */
  private static final int BASELINE_LOOKAHEAD_PERIODS = 50;

  private final MarketLedger ledger;
  private final BaselineMeter meter;
  private final Appender appender;
  private long firstRetainedPeriod;

  /** Appends an entry that was decided at {@code timeMillis}, and returns its index. */
  public interface Appender {
    long appendEntry(DispatchEntry entry, long timeMillis);
  }

  public MarketLeader(MarketLedger appliedLedger, BaselineMeter meter, Appender appender) {
    this.meter = meter;
    ledger = appliedLedger.copy();
    this.appender = appender;
  }

  /** Appends a ruleset, a withdrawal or a market entry, and returns its index. */
  public long appendEntry(DispatchEntry entry, long timeMillis) {
    ledger.applyEntry(entry);
    return appender.appendEntry(entry, timeMillis);
  }

  /** Decides which values of a proposed market entry can be journaled. */
  public ImportPlan planImport(DispatchEntry proposal, long timeMillis) {
    return new ImportPlan(ledger, proposal, ledger.getPeriod(timeMillis));
  }

  /** Returns the last period that can bill an accepted instruction, even a displaced one, or 0. */
  public long findLastCoveredPeriod() {
    return ledger.findLastCoveredPeriod();
  }

  /** Returns the baseline that an instruction over {@code span} would be settled with. */
  public RegionBaseline findBaseline(int regionIndex, Span span, long timeMillis) {
    long firstPeriod = ledger.getPeriod(span.startMillis());
    long lastPeriod = ledger.getPeriod(span.endMillis() - 1);
    if (!ledger.hasBaselineRule(lastPeriod)) {
      return RegionBaseline.ZERO;
    }
    RegionMarket region = ledger.getRegion(regionIndex);
    List<Profile> segments = new ArrayList<>();
    region
        .listBaselines(firstPeriod, lastPeriod)
        .forEach(
            (period, periodSegments) -> {
              long periodMillis = ledger.getPeriodStart(period).toEpochMilli();
              for (Baseline.Segment segment : periodSegments) {
                int seconds = segment.endOffsetSeconds() - segment.startOffsetSeconds();
                segments.add(
                    new Profile(
                        periodMillis + 1000L * segment.startOffsetSeconds(),
                        new int[] {0, 1000 * seconds},
                        new long[] {segment.startWatts(), segment.endWatts()}));
              }
            });
    segments.sort(Comparator.comparingLong(Profile::startMillis));
    Measurement measurement =
        region
            .findFixedMeasurement(firstPeriod)
            .or(() -> selectMeasurement(regionIndex, timeMillis))
            .orElseGet(() -> meter.createFallback(regionIndex, timeMillis));
    return new RegionBaseline(segments, measurement.watts());
  }

  /** Returns why an instruction over {@code span} must be refused, if a region lacks prices. */
  public Optional<String> findMissingPrices(
      int[] regionIndexes, Span span, long timeMillis, IntFunction<String> regionIdFinder) {
    for (long period : ledger.listMarketPeriods(span)) {
      for (int regionIndex : regionIndexes) {
        if (ledger.findPrices(regionIndex, period, ledger.getPeriod(timeMillis)).isEmpty()
            && !ledger.hasUnknownPrices(period)) {
          return Optional.of(
              "region "
                  + regionIdFinder.apply(regionIndex)
                  + " has no bid and offer prices for the period from "
                  + ledger.getPeriodStart(period)
                  + "; an administrator imports them with 'rubicell market bid-offer-prices'");
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Journals and fixes the prices and baselines that {@code decision} needs. Its own entry must
   * follow at once.
   */
  public void prepareDecision(DispatchEntry decision, long timeMillis) {
    Instruction instruction = MarketLedger.findPricedInstruction(decision).orElse(null);
    if (instruction != null) {
      for (long period : ledger.listMarketPeriods(instruction.getSpan())) {
        // Another region's prices would not be fixed, so a later import could leave them stale.
        carryPricesForward(
            instruction.regions().stream().map(RegionSplit::regionIndex).toList(),
            period,
            timeMillis);
      }
      long firstPeriod = ledger.getPeriod(instruction.startMillis());
      long lastPeriod =
          Math.clamp(
              ledger.getPeriod(timeMillis) + BASELINE_LOOKAHEAD_PERIODS,
              firstPeriod,
              ledger.getPeriod(instruction.getEndMillis() - 1));
      journalMeasurements(firstPeriod, lastPeriod, _ -> instruction.getRegionIndexes(), timeMillis);
      ledger.applyEntry(decision);
    }
  }

  /**
   * Journals the last prices for the next period, because version 1 ignores them once it begins.
   */
  public void prepareNextPeriod(long timeMillis) {
    meter.sampleRegions(timeMillis);
    long currentPeriod = ledger.getPeriod(timeMillis);
    if (currentPeriod > firstRetainedPeriod) {
      firstRetainedPeriod = currentPeriod;
      ledger.removePeriodsBefore(currentPeriod);
      journalNewMeasurements(currentPeriod, timeMillis);
      journalMeasurements(
          currentPeriod + 1,
          currentPeriod + BASELINE_LOOKAHEAD_PERIODS,
          this::listCoveredRegions,
          timeMillis);
    }
    if (ledger.getTimeline().usesMarketInputs(currentPeriod + 1)) {
      carryPricesForward(ledger.getRegionIndexes(), currentPeriod + 1, timeMillis);
    }
  }

  /**
   * Journals the measurement of each region for each period that does not have a fixed one. A
   * region that has not been idle yet has until the start of the preceding period for that.
   */
  private void journalMeasurements(
      long firstPeriod, long lastPeriod, LongFunction<int[]> regionFinder, long timeMillis) {
    Map<Integer, Measurement> measurementByRegion = new TreeMap<>();
    for (long period :
        LongStream.rangeClosed(firstPeriod, lastPeriod).filter(ledger::hasBaselineRule).toArray()) {
      List<Measurement> measurements = new ArrayList<>();
      for (int regionIndex : regionFinder.apply(period)) {
        if (ledger.getRegion(regionIndex).findFixedMeasurement(period).isEmpty()) {
          Measurement measurement =
              measurementByRegion.computeIfAbsent(
                  regionIndex,
                  _ ->
                      selectMeasurement(regionIndex, timeMillis)
                          .orElseGet(() -> meter.createFallback(regionIndex, timeMillis)));
          if (BaselineMeter.isEstablished(measurement)
              || period <= ledger.getPeriod(timeMillis) + 1) {
            measurements.add(measurement);
          }
        }
      }
      appendMeasurements(period, measurements, timeMillis);
    }
  }

  private Optional<Measurement> selectMeasurement(int regionIndex, long timeMillis) {
    return meter.selectMeasurement(
        regionIndex, ledger.getRegion(regionIndex).findLastMeasurement(), timeMillis);
  }

  private int[] listCoveredRegions(long period) {
    return ledger.getRegionIndexes().stream()
        .filter(index -> ledger.getRegion(index).isBaselineFixed(period))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** A new leader may decide an instruction before any gateway reports, and then uses these. */
  private void journalNewMeasurements(long period, long timeMillis) {
    if (ledger.hasBaselineRule(period)) {
      appendMeasurements(
          period,
          IntStream.range(0, meter.getRegionCount())
              .mapToObj(regionIndex -> selectMeasurement(regionIndex, timeMillis))
              .flatMap(Optional::stream)
              .filter(BaselineMeter::isEstablished)
              .filter(
                  measurement -> {
                    RegionMarket region = ledger.getRegion(measurement.regionIndex());
                    return region.findFixedMeasurement(period).isEmpty()
                        && measurement.endSecond()
                            > region.findLastMeasurement().map(Measurement::endSecond).orElse(0L);
                  })
              .toList(),
          timeMillis);
    }
  }

  private void appendMeasurements(long period, List<Measurement> measurements, long timeMillis) {
    if (!measurements.isEmpty()) {
      appendEntry(
          new MeasuredBaseline(MarketLedger.LEADER_CALLER, period, measurements), timeMillis);
    }
  }

  private Optional<RegionLadder> findUnjournaledPrices(
      int regionIndex, long period, long timeMillis) {
    Optional<RegionLadder> prices =
        ledger.findPrices(regionIndex, period, ledger.getPeriod(timeMillis));
    return prices.equals(ledger.getRegion(regionIndex).findJournaledPrices(period))
        ? Optional.empty()
        : prices;
  }

  private void carryPricesForward(Collection<Integer> regionIndexes, long period, long timeMillis) {
    List<RegionLadder> regions = new ArrayList<>();
    for (int regionIndex : regionIndexes) {
      findUnjournaledPrices(regionIndex, period, timeMillis).ifPresent(regions::add);
    }
    if (!regions.isEmpty()) {
      appendEntry(new BidOfferLadders(MarketLedger.LEADER_CALLER, period, regions), timeMillis);
    }
  }
}
