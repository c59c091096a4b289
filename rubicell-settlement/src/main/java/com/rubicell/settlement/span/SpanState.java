package com.rubicell.settlement.span;

import java.util.List;

/**
 * The part of the carried state that exists once a version 2 ruleset is journaled.
 *
 * @param rulesets those with version 2, ascending by effective period
 * @param lastCutMillis the time of the last entry that cut {@code openSpans}, or 0
 * @param openSpans as from {@link OpenSpans#listSpans}
 */
public record SpanState(
    List<SpanRuleset> rulesets, long lastCutMillis, List<CarriedSpan> openSpans) {
  public static final SpanState EMPTY = new SpanState(List.of(), 0, List.of());

  /** A ruleset, and whether its algorithm bills displaced spans. */
  public record SpanRuleset(long effectivePeriod, boolean billsDisplacedSpans) {}

  public SpanState {
    for (int i = 1; i < rulesets.size(); i++) {
      if (rulesets.get(i).effectivePeriod() <= rulesets.get(i - 1).effectivePeriod()) {
        throw new IllegalArgumentException("rulesets[" + i + "] is out of order");
      }
    }
    for (int i = 1; i < openSpans.size(); i++) {
      CarriedSpan previous = openSpans.get(i - 1);
      CarriedSpan next = openSpans.get(i);
      if (next.regionIndex() == previous.regionIndex()
          ? next.span().startMillis() < previous.span().endMillis()
          : next.regionIndex() < previous.regionIndex()) {
        throw new IllegalArgumentException("openSpans[" + i + "] is out of order");
      }
    }
  }

  public boolean isPresent() {
    return !rulesets.isEmpty();
  }
}
