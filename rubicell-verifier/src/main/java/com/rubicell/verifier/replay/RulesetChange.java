package com.rubicell.verifier.replay;

import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.span.CarriedSpan;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A period whose ruleset changed after an instruction for it was accepted. Only verifiers look for
 * one: a settler that refused the journal would publish nothing again.
 */
public record RulesetChange(
    long period,
    String instructionId,
    long entryIndex,
    Ruleset acceptedRuleset,
    Ruleset settledRuleset) {
  /** Returns the earliest instruction among those with the most severe kind of change. */
  static Optional<RulesetChange> findChange(
      PeriodInterval interval, Registry registry, CarriedInputs closingInputs) {
    NavigableMap<Long, Ruleset> history = registry.listRulesetHistory(interval.period());
    Ruleset settledRuleset = registry.findRuleset(interval.period());
    return streamSpans(closingInputs)
        .filter(
            span ->
                !span.isCease()
                    && span.span().startMillis() < interval.toMillis(interval.seconds())
                    && span.span().endMillis() > interval.toMillis(0))
        .flatMap(
            span ->
                Stream.ofNullable(history.floorEntry(span.instructionIndex()))
                    .map(Map.Entry::getValue)
                    .filter(ruleset -> !ruleset.equals(settledRuleset))
                    .map(
                        ruleset ->
                            new RulesetChange(
                                interval.period(),
                                span.instructionId(),
                                span.instructionIndex(),
                                ruleset,
                                settledRuleset)))
        .min(
            Comparator.comparing(RulesetChange::isForbidden)
                .thenComparing(RulesetChange::changesAlgorithm)
                .reversed()
                .thenComparingLong(RulesetChange::entryIndex));
  }

  public boolean changesAlgorithm() {
    return !acceptedRuleset.keepsAlgorithm(settledRuleset);
  }

  /** The frozen versions 1 and 2 allow a journal to change the algorithm, and later ones do not. */
  public boolean isForbidden() {
    return changesAlgorithm()
        && Math.max(acceptedRuleset.algorithmVersion(), settledRuleset.algorithmVersion()) >= 3;
  }

  public String describeChange() {
    return "period %s is settled with %s, but instruction %s (entry %s) was accepted under %s"
        .formatted(
            period, settledRuleset.version(), instructionId, entryIndex, acceptedRuleset.version());
  }

  private static Stream<CarriedSpan> streamSpans(CarriedInputs closingInputs) {
    return Stream.concat(
        closingInputs.spans().openSpans().stream(),
        closingInputs.inputs().stream()
            .flatMap(
                input ->
                    input.content() instanceof CarriedInput.SpanChanges changes
                        ? Stream.concat(
                            changes.endedSpans().stream(), changes.displacedSpans().stream())
                        : Stream.empty()));
  }
}
