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
   * Returns the next ruleset that the leader must publish, because older versions pay wrongly.
   * Version 2 replaces every future period of version 1, the last first. The newest version then
   * starts after every accepted instruction.
   */
  Optional<RulesetEntry> findDueUpgrade(long timeMillis) {
    RulesetTimeline timeline = state.getMarket().getTimeline();
    long period = state.getPeriod(timeMillis);
    OptionalLong version1Period = timeline.findLastVersion1Start(period);
    if (version1Period.isPresent()) {
      Ruleset ruleset = timeline.findRuleset(version1Period.getAsLong()).orElseThrow();
      return Optional.of(
          new RulesetEntry(
              UPGRADE_CALLER,
              version1Period.getAsLong(),
              ruleset.withVersion(2).toCanonicalJson()));
    }
    return findUpgrade(timeline, state.getMarket().getRulesets(), period)
        .map(
            ruleset ->
                resolveEffectivePeriod(
                    new RulesetEntry(UPGRADE_CALLER, period + 1, ruleset.toCanonicalJson()),
                    timeMillis));
  }

  /**
   * An administrator's choice stands: a pending ruleset postpones the upgrade, and a journal that
   * has had the algorithm's newest version gets none.
   */
  private Optional<Ruleset> findUpgrade(
      RulesetTimeline timeline, List<RulesetEntry> entries, long period) {
    return timeline
        .findRuleset(period)
        .filter(_ -> defaultAlgorithmVersion == Ruleset.LATEST_ALGORITHM_VERSION)
        .filter(ruleset -> !ruleset.hasOwnUseRule())
        .map(
            ruleset -> ruleset.upgradeToNewestVersion((int) (state.getPeriodStartMillis(1) / 1000)))
        .filter(
            newest ->
                entries.stream()
                    .noneMatch(
                        entry ->
                            entry.effectivePeriod() > period
                                || parseRuleset(entry).version().equals(newest.version())));
  }

  /** Returns the withdrawal of a pending upgrade that would end the ruleset of {@code change}. */
  Optional<RulesetWithdrawal> findUpgradeWithdrawal(DispatchEntry change) {
    if (!(change instanceof RulesetEntry ruleset)) {
      return Optional.empty();
    }
    Map<Long, RulesetEntry> entryByPeriod = new TreeMap<>();
    state
        .getMarket()
        .getRulesets()
        .forEach(entry -> entryByPeriod.put(entry.effectivePeriod(), entry));
    return entryByPeriod.values().stream()
        .filter(
            entry ->
                entry.effectivePeriod() > ruleset.effectivePeriod()
                    && entry.caller().equals(UPGRADE_CALLER)
                    && parseRuleset(entry).algorithmVersion() > 2)
        .findFirst()
        .map(entry -> new RulesetWithdrawal(UPGRADE_CALLER, entry.effectivePeriod()));
  }

  private static Ruleset parseRuleset(RulesetEntry entry) {
    return Ruleset.parseCanonical(entry.canonicalJson());
  }

  /** A withdrawn entry is forgotten, so the leader would journal the upgrade again at once. */
  private void checkWithdrawal(RulesetWithdrawal withdrawal, long timeMillis) {
    Map<Boolean, List<RulesetEntry>> entriesByWithdrawal =
        state.getMarket().getRulesets().stream()
            .collect(
                Collectors.partitioningBy(
                    entry -> entry.effectivePeriod() == withdrawal.effectivePeriod()));
    Optional<String> upgradeVersion =
        findUpgrade(
                previewChange(withdrawal),
                entriesByWithdrawal.getOrDefault(false, List.of()),
                state.getPeriod(timeMillis))
            .map(Ruleset::version);
    if (entriesByWithdrawal.getOrDefault(true, List.of()).stream()
        .anyMatch(entry -> upgradeVersion.equals(Optional.of(parseRuleset(entry).version())))) {
      throw new IllegalArgumentException(
          "the ruleset that starts "
              + upgradeVersion.orElseThrow()
              + " can be replaced, but not withdrawn; publish another one from "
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
              + Instant.ofEpochMilli(state.getPeriodStartMillis(lastFixedPeriod.getAsLong() + 1))
              + "; a ruleset that is published without a start applies from then");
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
