package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Makes sure that every period of an accepted instruction has journaled prices and a baseline,
 * during one leadership. Its ledger includes the entries that are appended but not yet applied.
 */
public final class MarketLeader {
  private final MarketLedger ledger;
  private final BaselineWriter baselines;
  private final Appender appender;
  private long firstRetainedPeriod;

  /** Appends an entry that was decided at {@code timeMillis}, and returns its index. */
  public interface Appender {
    long appendEntry(DispatchEntry entry, long timeMillis);
  }

  public MarketLeader(
      MarketLedger appliedLedger, Fleet fleet, OutputSource source, Appender appender) {
    ledger = appliedLedger.copy();
    this.appender = appender;
    baselines = new BaselineWriter(fleet, ledger, source, this::appendEntry);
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
    return new RegionBaseline(segments, baselines.findWatts(regionIndex, firstPeriod, timeMillis));
  }

  /** Returns the measured baseline that an instruction in {@code period} would have now. */
  public Optional<Measurement> findMeasurement(int regionIndex, long period, long timeMillis) {
    return ledger.hasBaselineRule(period)
        ? baselines.findMeasurement(regionIndex, period, timeMillis)
        : Optional.empty();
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
      baselines.prepareInstruction(instruction, timeMillis);
      ledger.applyEntry(decision);
    }
  }

  /**
   * Journals the baselines that are due, and the last prices for the next period, because version 1
   * ignores them once it begins.
   */
  public void prepareNextPeriod(long timeMillis) {
    long currentPeriod = ledger.getPeriod(timeMillis);
    if (currentPeriod > firstRetainedPeriod) {
      firstRetainedPeriod = currentPeriod;
      ledger.removePeriodsBefore(currentPeriod);
    }
    baselines.handleTick(timeMillis);
    if (ledger.getTimeline().usesMarketInputs(currentPeriod + 1)) {
      carryPricesForward(ledger.getRegionIndexes(), currentPeriod + 1, timeMillis);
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
