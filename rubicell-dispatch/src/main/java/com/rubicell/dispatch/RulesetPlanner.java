package com.rubicell.dispatch;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.RulesetTimeline;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Decides from which period a ruleset can apply, and what must be journaled before it. */
final class RulesetPlanner {
  /** Reading this many batteries takes the node thread about as long as one step of an import. */
  private static final int BATTERIES_PER_RESTATEMENT = 10_000;

  private final DispatchState state;
  private final Supplier<Schedule> scheduleSupplier;

  /** {@code scheduleSupplier} includes the instructions that are not yet applied. */
  RulesetPlanner(DispatchState state, Supplier<Schedule> scheduleSupplier) {
    this.state = state;
    this.scheduleSupplier = scheduleSupplier;
  }

  /**
   * Returns {@code ruleset} with the first period from which it can apply. A command that is
   * repeated after a period boundary resolves to its first entry.
   */
  RulesetEntry resolveEffectivePeriod(RulesetEntry ruleset, long timeMillis) {
    long nextPeriod = state.getPeriod(timeMillis) + 1;
    var earliest = new RulesetEntry(ruleset.caller(), nextPeriod, ruleset.canonicalJson());
    long freePeriod =
        changesBookedAlgorithm(earliest, nextPeriod) ? findLastBookedPeriod() + 1 : nextPeriod;
    long period =
        streamUnpricedRegions(ruleset, freePeriod)
            .mapToLong(state.getMarket()::getFirstPricedPeriod)
            .filter(pricedPeriod -> pricedPeriod < Long.MAX_VALUE)
            .max()
            .orElse(freePeriod);
    return state.getMarket().getRulesets().stream()
        .filter(entry -> entry.effectivePeriod() <= period)
        .reduce(
            (earlier, later) ->
                later.effectivePeriod() < earlier.effectivePeriod() ? earlier : later)
        .filter(
            entry ->
                entry.caller().equals(ruleset.caller())
                    && Arrays.equals(entry.canonicalJson(), ruleset.canonicalJson())
                    && state.getRegistry().findFact(entry).isPresent())
        .orElseGet(() -> new RulesetEntry(ruleset.caller(), period, ruleset.canonicalJson()));
  }

  /**
   * Throws an {@link IllegalArgumentException} if a ruleset or withdrawal returns to version 1,
   * would settle an accepted instruction with another algorithm, and so at other prices, or would
   * stop the dispatch of a region that has no prices.
   */
  void checkChange(DispatchEntry change, long timeMillis) {
    if (changesBookedAlgorithm(change, state.getPeriod(timeMillis) + 1)) {
      throw new IllegalArgumentException(
          "the algorithm of a period cannot change once an accepted instruction covers it, and instructions cover the periods before "
              + Instant.ofEpochMilli(state.getPeriodStartMillis(findLastBookedPeriod() + 1)));
    }
    if (change instanceof RulesetEntry ruleset) {
      List<String> regionIds =
          streamUnpricedRegions(ruleset, ruleset.effectivePeriod())
              .mapToObj(index -> state.getFleet().getRegion(index).getRegionId())
              .toList();
      if (!regionIds.isEmpty()) {
        throw new IllegalArgumentException(
            "gb-balancing needs bid and offer prices from "
                + Instant.ofEpochMilli(state.getPeriodStartMillis(ruleset.effectivePeriod()))
                + "; first import them with 'rubicell market bid-offer-prices' for these regions: "
                + String.join(", ", regionIds));
      }
    }
  }

  /**
   * Returns the regions whose missing prices prevent a switch to {@code gb-balancing/2} in {@code
   * period}. Version 1 of the API allows {@code gb-balancing/1} to precede its prices.
   */
  private IntStream streamUnpricedRegions(RulesetEntry entry, long period) {
    Ruleset ruleset = Ruleset.parseCanonical(entry.canonicalJson());
    boolean needsPrices =
        ruleset instanceof Ruleset.GbBalancing
            && ruleset.hasSpanRule()
            && !state.getMarket().getTimeline().usesMarketInputs(period);
    return IntStream.range(0, needsPrices ? state.getRegionCount() : 0)
        .filter(
            index ->
                state.getMarket().getFirstPricedPeriod(index) > period
                    && state.getFleet().getRegion(index).hasBatteries());
  }

  /**
   * Returns the next entry that must precede {@code change}, after those for {@code restatedCount}
   * batteries.
   */
  Optional<RatingRestatement> findNextRestatement(DispatchEntry change, int restatedCount) {
    Fleet fleet = state.getFleet();
    int batteryCount = Math.min(BATTERIES_PER_RESTATEMENT, fleet.getBatteryCount() - restatedCount);
    if (batteryCount == 0
        || state.getMarket().getTimeline().hasSpanRule()
        || !(change instanceof RulesetEntry ruleset)
        || !Ruleset.parseCanonical(ruleset.canonicalJson()).hasSpanRule()) {
      return Optional.empty();
    }
    List<BatteryRating> ratings =
        IntStream.range(restatedCount, restatedCount + batteryCount)
            .mapToObj(index -> fleet.getBattery(index).rating())
            .toList();
    return Optional.of(
        new RatingRestatement(
            ruleset.caller(),
            restatedCount,
            ratings.stream().mapToInt(BatteryRating::maxChargeWatts).toArray(),
            ratings.stream().mapToInt(BatteryRating::maxDischargeWatts).toArray()));
  }

  private boolean changesBookedAlgorithm(DispatchEntry change, long nextPeriod) {
    RulesetTimeline before = state.getMarket().getTimeline();
    RulesetTimeline after = before.copy();
    after.applyEntry(change);
    return LongStream.rangeClosed(nextPeriod, findLastBookedPeriod())
        .anyMatch(period -> before.usesMarketInputs(period) != after.usesMarketInputs(period));
  }

  private long findLastBookedPeriod() {
    Schedule schedule = scheduleSupplier.get();
    return IntStream.range(0, state.getRegionCount())
        .mapToObj(schedule::getLevels)
        .filter(levels -> !levels.isEmpty())
        .mapToLong(levels -> state.getPeriod(levels.getLast().span().endMillis() - 1))
        .max()
        .orElse(0);
  }
}
