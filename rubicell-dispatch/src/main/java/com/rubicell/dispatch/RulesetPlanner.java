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
    long period =
        changesBookedAlgorithm(earliest, nextPeriod) ? findLastBookedPeriod() + 1 : nextPeriod;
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
   * Throws an {@link IllegalArgumentException} if a ruleset or withdrawal returns to version 1, or
   * would settle an accepted instruction with another algorithm, and so at other prices.
   */
  void checkChange(DispatchEntry change, long timeMillis) {
    if (changesBookedAlgorithm(change, state.getPeriod(timeMillis) + 1)) {
      throw new IllegalArgumentException(
          "the algorithm of a period cannot change once an accepted instruction covers it, and instructions cover the periods before "
              + Instant.ofEpochMilli(state.getPeriodStartMillis(findLastBookedPeriod() + 1)));
    }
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
