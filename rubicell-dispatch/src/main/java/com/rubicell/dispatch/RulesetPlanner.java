package com.rubicell.dispatch;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.market.MarketLeader;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.RulesetTimeline;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides from which period a ruleset can apply, and what must be journaled before it. */
final class RulesetPlanner {
  /** Reading this many batteries takes the node thread about as long as one step of an import. */
  private static final int BATTERIES_PER_RESTATEMENT = 10_000;

  private static final String UPGRADE_CALLER = "node:dispatch";

  private final DispatchState state;
  private final MarketLeader market;
  private final Supplier<Schedule> scheduleSupplier;
  private final int defaultAlgorithmVersion;

  /** {@code scheduleSupplier} includes the instructions that are not yet applied. */
  RulesetPlanner(
      DispatchState state,
      MarketLeader market,
      Supplier<Schedule> scheduleSupplier,
      int defaultAlgorithmVersion) {
    this.defaultAlgorithmVersion = defaultAlgorithmVersion;
    this.state = state;
    this.market = market;
    this.scheduleSupplier = scheduleSupplier;
  }

  /**
   * Returns {@code ruleset} with the first period from which it can apply. A command that is
   * repeated after a period boundary resolves to its first entry.
   */
  RulesetEntry resolveEffectivePeriod(RulesetEntry ruleset, long timeMillis) {
    long nextPeriod = state.getPeriod(timeMillis) + 1;
    var earliest = new RulesetEntry(ruleset.caller(), nextPeriod, ruleset.canonicalJson());
    long freePeriod = findLastFixedPeriod(earliest, timeMillis).orElse(nextPeriod - 1) + 1;
    long period =
        streamUnpricedRegions(Ruleset.parseCanonical(ruleset.canonicalJson()), freePeriod)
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
   * Returns the {@code pay-as-instructed/3} ruleset that must succeed version 2, which pays an idle
   * fleet for reversals. It has the same parameters, and starts after every accepted instruction.
   */
  Optional<RulesetEntry> findDueUpgrade(long timeMillis) {
    List<RulesetEntry> entries = state.getMarket().getRulesets();
    long period = state.getPeriod(timeMillis);
    return findUpgrade(state.getMarket().getTimeline(), entries, period)
        .map(
            ruleset ->
                resolveEffectivePeriod(
                    new RulesetEntry(UPGRADE_CALLER, period + 1, ruleset.toCanonicalJson()),
                    timeMillis));
  }

  /**
   * An administrator's choice stands: a pending ruleset postpones the upgrade, and a journal that
   * has had version 3 gets none. Version 1 gets none because it dispatches bookings differently.
   */
  private Optional<Ruleset> findUpgrade(
      RulesetTimeline timeline, List<RulesetEntry> entries, long period) {
    if (defaultAlgorithmVersion < 3
        || !(timeline.findRuleset(period).orElse(null) instanceof Ruleset.PayAsInstructed ruleset)
        || ruleset.algorithmVersion() != 2
        || ruleset.toleranceBp() == Ruleset.PayAsInstructed.FULL_TOLERANCE_BP
        || entries.stream()
            .anyMatch(entry -> entry.effectivePeriod() > period || isThirdVersion(entry))) {
      return Optional.empty();
    }
    return Optional.of(
        new Ruleset.PayAsInstructed(
            3,
            ruleset.assessmentWindowS(),
            ruleset.toleranceBp(),
            ruleset.nonDeliveryPrice(),
            ruleset.attributionGraceS()));
  }

  /** Returns the withdrawal of a pending upgrade that would end the ruleset of {@code change}. */
  Optional<RulesetWithdrawal> findUpgradeWithdrawal(DispatchEntry change) {
    if (!(change instanceof RulesetEntry ruleset)) {
      return Optional.empty();
    }
    Map<Long, String> callerByPeriod = new TreeMap<>();
    state
        .getMarket()
        .getRulesets()
        .forEach(entry -> callerByPeriod.put(entry.effectivePeriod(), entry.caller()));
    return callerByPeriod.entrySet().stream()
        .filter(
            entry ->
                entry.getKey() > ruleset.effectivePeriod()
                    && entry.getValue().equals(UPGRADE_CALLER))
        .findFirst()
        .map(entry -> new RulesetWithdrawal(UPGRADE_CALLER, entry.getKey()));
  }

  private static boolean isThirdVersion(RulesetEntry entry) {
    return Ruleset.parseCanonical(entry.canonicalJson()).algorithmVersion() >= 3;
  }

  /** A withdrawn entry is forgotten, so the leader would journal the upgrade again at once. */
  private void checkWithdrawal(RulesetWithdrawal withdrawal, long timeMillis) {
    Map<Boolean, List<RulesetEntry>> entriesByWithdrawal =
        state.getMarket().getRulesets().stream()
            .collect(
                Collectors.partitioningBy(
                    entry -> entry.effectivePeriod() == withdrawal.effectivePeriod()));
    if (entriesByWithdrawal.getOrDefault(true, List.of()).stream()
            .anyMatch(RulesetPlanner::isThirdVersion)
        && findUpgrade(
                previewChange(withdrawal),
                entriesByWithdrawal.getOrDefault(false, List.of()),
                state.getPeriod(timeMillis))
            .isPresent()) {
      throw new IllegalArgumentException(
          "the ruleset that ends pay-as-instructed/2 can be replaced, but not withdrawn; publish another one from "
              + Instant.ofEpochMilli(state.getPeriodStartMillis(withdrawal.effectivePeriod())));
    }
  }

  /**
   * Throws an {@link IllegalArgumentException} if a ruleset or withdrawal returns to version 1,
   * would settle an accepted instruction with another algorithm or a booking with other parameters,
   * would pay an idle fleet, or would stop the dispatch of a region that has no prices.
   */
  void checkChange(DispatchEntry change, long timeMillis) {
    if (change instanceof RulesetEntry entry
        && Ruleset.parseCanonical(entry.canonicalJson())
            instanceof Ruleset.PayAsInstructed ruleset) {
      Fields.requireRange(
          "tolerance_bp", ruleset.toleranceBp(), 0, Ruleset.PayAsInstructed.FULL_TOLERANCE_BP - 1);
    }
    if (change instanceof RulesetWithdrawal withdrawal) {
      checkWithdrawal(withdrawal, timeMillis);
    }
    OptionalLong lastFixedPeriod = findLastFixedPeriod(change, timeMillis);
    if (lastFixedPeriod.isPresent()) {
      throw new IllegalArgumentException(
          "the ruleset of a period cannot change once an accepted instruction covers it, and instructions cover the periods before "
              + Instant.ofEpochMilli(state.getPeriodStartMillis(lastFixedPeriod.getAsLong() + 1)));
    }
    long period =
        change instanceof RulesetEntry entry
            ? entry.effectivePeriod()
            : ((RulesetWithdrawal) change).effectivePeriod();
    List<String> regionIds =
        streamUnpricedRegions(previewChange(change).findRuleset(period).orElseThrow(), period)
            .mapToObj(index -> state.getFleet().getRegion(index).getRegionId())
            .toList();
    if (!regionIds.isEmpty()) {
      throw new IllegalArgumentException(
          "gb-balancing needs bid and offer prices from "
              + Instant.ofEpochMilli(state.getPeriodStartMillis(period))
              + "; first import them with 'rubicell market bid-offer-prices' for these regions: "
              + String.join(", ", regionIds));
    }
  }

  /**
   * Returns the regions whose missing prices prevent a switch to {@code gb-balancing/2} in {@code
   * period}. Version 1 of the API allows {@code gb-balancing/1} to precede its prices.
   */
  private IntStream streamUnpricedRegions(Ruleset ruleset, long period) {
    boolean needsPrices =
        ruleset instanceof Ruleset.GbBalancing
            && ruleset.hasSpanRule()
            && !state.getMarket().getTimeline().usesMarketInputs(period);
    return IntStream.range(0, needsPrices ? state.getRegionCount() : 0)
        .filter(index -> state.getMarket().getFirstPricedPeriod(index) > period);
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

  /** If {@code change} alters what accepted instructions fix, returns the last period of those. */
  private OptionalLong findLastFixedPeriod(DispatchEntry change, long timeMillis) {
    OptionalLong upgradedPeriod =
        findUpgradeWithdrawal(change)
            .map(withdrawal -> findLastFixedPeriod(withdrawal, timeMillis))
            .orElse(OptionalLong.empty());
    if (upgradedPeriod.isPresent()) {
      return upgradedPeriod;
    }
    RulesetTimeline before = state.getMarket().getTimeline();
    RulesetTimeline after = previewChange(change);
    long lastBilledPeriod =
        Math.max(findLastScheduledPeriod(Long.MIN_VALUE), market.findLastCoveredPeriod());
    long lastBookedPeriod = findLastScheduledPeriod(timeMillis);
    OptionalLong result = OptionalLong.empty();
    for (long period = state.getPeriod(timeMillis) + 1; period <= lastBilledPeriod; period++) {
      Ruleset previous = before.findRuleset(period).orElse(null);
      if (previous == null) {
        continue;
      }
      Ruleset next = after.findRuleset(period).orElseThrow();
      if (!previous.keepsAlgorithm(next)) {
        return OptionalLong.of(lastBilledPeriod);
      }
      if (period <= lastBookedPeriod && !previous.keepsParameters(next)) {
        result = OptionalLong.of(lastBookedPeriod);
      }
    }
    return result;
  }

  private RulesetTimeline previewChange(DispatchEntry change) {
    RulesetTimeline timeline = state.getMarket().getTimeline().copy();
    timeline.applyEntry(change);
    return timeline;
  }

  /** Returns the last period of the spans that start after {@code afterMillis}, or 0. */
  private long findLastScheduledPeriod(long afterMillis) {
    Schedule schedule = scheduleSupplier.get();
    return IntStream.range(0, state.getRegionCount())
        .mapToObj(schedule::getLevels)
        .filter(levels -> !levels.isEmpty() && levels.getLast().span().startMillis() > afterMillis)
        .mapToLong(levels -> state.getPeriod(levels.getLast().span().endMillis() - 1))
        .max()
        .orElse(0);
  }
}
