package com.rubicell.settlement;

import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The ruleset of each period. Once a period has a version 2 algorithm, it and all later periods
 * keep one, because version 1 cannot settle the bookings that are accepted from then on.
 */
public final class RulesetTimeline {
  private final NavigableMap<Long, Ruleset> rulesetByPeriod = new TreeMap<>();

  public RulesetTimeline copy() {
    var copy = new RulesetTimeline();
    copy.rulesetByPeriod.putAll(rulesetByPeriod);
    return copy;
  }

  public boolean isEmpty() {
    return rulesetByPeriod.isEmpty();
  }

  public Optional<Ruleset> findRuleset(long period) {
    return Optional.ofNullable(rulesetByPeriod.floorEntry(period)).map(Map.Entry::getValue);
  }

  /**
   * Returns whether a period from {@code firstPeriod} to {@code lastPeriod} has {@code
   * gb-balancing}.
   */
  public boolean usesMarketInputs(long firstPeriod, long lastPeriod) {
    for (var entry = rulesetByPeriod.floorEntry(lastPeriod);
        entry != null;
        entry = rulesetByPeriod.lowerEntry(entry.getKey())) {
      if (entry.getValue() instanceof Ruleset.GbBalancing || entry.getKey() <= firstPeriod) {
        return entry.getValue() instanceof Ruleset.GbBalancing;
      }
    }
    return false;
  }

  public boolean usesMarketInputs(long period) {
    return usesMarketInputs(period, period);
  }

  /** Returns the first period after {@code period} of the last version 1 ruleset that has one. */
  public OptionalLong findLastVersion1Start(long period) {
    for (var entry : rulesetByPeriod.descendingMap().entrySet()) {
      if (!entry.getValue().hasSpanRule()) {
        return OptionalLong.of(Math.max(entry.getKey(), period + 1));
      }
      if (entry.getKey() <= period + 1) {
        break;
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the first period with a version 2 algorithm, or {@link Long#MAX_VALUE}. */
  public long getFirstSpanRulePeriod() {
    for (Map.Entry<Long, Ruleset> entry : rulesetByPeriod.entrySet()) {
      if (entry.getValue().hasSpanRule()) {
        return entry.getKey();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns whether {@code period} or a later one is under the baseline rule. */
  public boolean hasBaselineRuleFrom(long period) {
    return findRuleset(period).filter(Ruleset::hasBaselineRule).isPresent()
        || rulesetByPeriod.tailMap(period).values().stream().anyMatch(Ruleset::hasBaselineRule);
  }

  /** Returns whether any period, past or future, has a version 2 algorithm. */
  public boolean hasSpanRule() {
    return !isEmpty() && rulesetByPeriod.lastEntry().getValue().hasSpanRule();
  }

  /**
   * Adds a ruleset, replacing one with the same {@code effectivePeriod}.
   *
   * @throws IllegalArgumentException if that returns to version 1. The instance is then invalid.
   */
  public void addRuleset(long effectivePeriod, Ruleset ruleset) {
    long firstSpanRulePeriod = getFirstSpanRulePeriod();
    rulesetByPeriod.put(effectivePeriod, ruleset);
    checkSpanRuleFrom(Math.min(firstSpanRulePeriod, getFirstSpanRulePeriod()));
  }

  /** Removes the ruleset with that {@code effectivePeriod}, and throws like {@link #addRuleset}. */
  public void removeRuleset(long effectivePeriod) {
    long firstSpanRulePeriod = getFirstSpanRulePeriod();
    if (rulesetByPeriod.lowerKey(effectivePeriod) == null
        || rulesetByPeriod.remove(effectivePeriod) == null) {
      throw new IllegalArgumentException(
          "no ruleset after the first has the effective period " + effectivePeriod);
    }
    checkSpanRuleFrom(firstSpanRulePeriod);
  }

  /**
   * Applies a {@link RulesetEntry} or a {@link RulesetWithdrawal}, and throws like {@link
   * #addRuleset}.
   */
  public void applyEntry(DispatchEntry entry) {
    if (entry instanceof RulesetEntry ruleset) {
      addRuleset(ruleset.effectivePeriod(), Ruleset.parseCanonical(ruleset.canonicalJson()));
    } else {
      removeRuleset(((RulesetWithdrawal) entry).effectivePeriod());
    }
  }

  private void checkSpanRuleFrom(long firstPeriod) {
    if (firstPeriod == Long.MAX_VALUE) {
      return;
    }
    rulesetByPeriod
        .tailMap(rulesetByPeriod.floorKey(firstPeriod))
        .forEach(
            (period, ruleset) -> {
              if (!ruleset.hasSpanRule()) {
                throw new IllegalArgumentException(
                    "a cluster cannot return to a /1 algorithm: a /2 algorithm applies from period "
                        + firstPeriod
                        + ", but period "
                        + Math.max(period, firstPeriod)
                        + " would have "
                        + ruleset.version());
              }
            });
  }
}
