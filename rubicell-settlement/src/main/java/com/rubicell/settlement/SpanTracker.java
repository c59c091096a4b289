package com.rubicell.settlement;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Span;
import com.rubicell.settlement.CarriedInput.SpanChanges;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.span.CarriedSpan;
import com.rubicell.settlement.span.OpenSpans;
import com.rubicell.settlement.span.SpanCut;
import com.rubicell.settlement.span.SpanState;
import com.rubicell.settlement.span.SpanState.SpanRuleset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Maintains a {@link SpanState}, and turns each span that can no longer change into an input. A
 * displaced span is dropped unless an algorithm bills it, so the state follows the schedule and not
 * the number of instructions.
 */
final class SpanTracker {
  private static final Pattern SPAN_ALGORITHM =
      Pattern.compile("\\{\"algorithm\":\"(gb-balancing/[2-4]|pay-as-instructed/[2-5])\"");

  private final NavigableMap<Long, SpanRuleset> rulesetByPeriod = new TreeMap<>();
  private final OpenSpans openSpans = new OpenSpans();
  private final int periodSeconds;
  private long lastCutMillis;

  SpanTracker(SpanState state, int periodSeconds) {
    this.periodSeconds = periodSeconds;
    state.rulesets().forEach(ruleset -> rulesetByPeriod.put(ruleset.effectivePeriod(), ruleset));
    lastCutMillis = state.lastCutMillis();
    state.openSpans().forEach(openSpans::addSpan);
  }

  /** Returns the state without the spans that no period after {@code lastClosedPeriod} needs. */
  SpanState captureState(long lastClosedPeriod) {
    List<CarriedSpan> spans = openSpans.listSpans();
    spans.removeIf(span -> computeLastPeriod(span) <= lastClosedPeriod);
    return new SpanState(List.copyOf(rulesetByPeriod.values()), lastCutMillis, spans);
  }

  boolean hasRulesets() {
    return !rulesetByPeriod.isEmpty();
  }

  boolean isInForce(long timeMillis) {
    return hasRulesets() && toPeriod(timeMillis) >= rulesetByPeriod.firstKey();
  }

  long getLastCutMillis() {
    return lastCutMillis;
  }

  long getSizeBound() {
    return openSpans.getSizeBound();
  }

  /** Matches the name only, because {@link Registry} is what rejects an invalid ruleset. */
  void addRuleset(RulesetEntry entry) {
    Matcher name =
        SPAN_ALGORITHM.matcher(new String(entry.canonicalJson(), StandardCharsets.ISO_8859_1));
    if (name.lookingAt()) {
      rulesetByPeriod.put(
          entry.effectivePeriod(),
          new SpanRuleset(
              entry.effectivePeriod(), name.group(1).startsWith(Ruleset.GbBalancing.NAME)));
    }
  }

  void removeRuleset(long effectivePeriod) {
    rulesetByPeriod.remove(effectivePeriod);
  }

  void removeExpiredSpans(long lastClosedPeriod) {
    openSpans.removeEnded(
        ((lastClosedPeriod + 1) * periodSeconds - Ruleset.MAX_ATTRIBUTION_GRACE_SECONDS)
                * PeriodInterval.MILLIS_PER_SECOND
            - 1);
  }

  /** Applies an instruction whose cut ends at {@code cutEndMillis}. See {@link #applyCut}. */
  List<CarriedInput> addInstruction(
      EntryHeader header,
      Instruction instruction,
      long cutEndMillis,
      boolean isCease,
      boolean billsDisplacedSpans,
      long lastLevelsPeriod) {
    int[] regionIndexes = new int[instruction.regions().size()];
    for (int i = 0; i < regionIndexes.length; i++) {
      regionIndexes[i] = instruction.regions().get(i).regionIndex();
    }
    List<CarriedInput> inputs =
        applyCut(
            header.index(),
            new SpanCut.Replacement(
                header.timeMillis(), instruction.startMillis(), cutEndMillis, regionIndexes),
            billsDisplacedSpans,
            lastLevelsPeriod);
    var span = new Span(instruction.startMillis(), instruction.getEndMillis());
    for (RegionSplit split : instruction.regions()) {
      openSpans.addSpan(
          new CarriedSpan(
              header.index(),
              instruction.instructionId(),
              instruction.price(),
              isCease,
              instruction.startMillis(),
              instruction.pointOffsetsMillis(),
              split.regionIndex(),
              split.levelWatts(),
              span));
    }
    return inputs;
  }

  /**
   * Cuts the open spans, and returns the resulting inputs.
   *
   * @param billsDisplacedSpans false drops what is cut off, whatever its ruleset
   * @param lastLevelsPeriod the greatest last period of an instruction from before the span rule. A
   *     replica has only the digest of those, so the cut itself is carried for as long as they are.
   */
  List<CarriedInput> applyCut(
      long entryIndex, SpanCut cut, boolean billsDisplacedSpans, long lastLevelsPeriod) {
    lastCutMillis = cut.timeMillis();
    var inputs = new ArrayList<CarriedInput>(1);
    openSpans.applyCut(
        cut,
        displaced -> {
          for (CarriedSpan part :
              billsDisplacedSpans ? listBilledParts(displaced) : List.<CarriedSpan>of()) {
            findOrAddChanges(inputs, entryIndex, computeLastPeriod(part))
                .displacedSpans()
                .add(part);
          }
        },
        ended ->
            findOrAddChanges(inputs, entryIndex, computeLastPeriod(ended)).endedSpans().add(ended));
    if (lastLevelsPeriod >= toPeriod(cut.timeMillis())) {
      findOrAddChanges(inputs, entryIndex, lastLevelsPeriod).cuts().add(cut);
    }
    return inputs;
  }

  /** Keeps {@code inputs} in ascending order of last period. */
  private static SpanChanges findOrAddChanges(
      List<CarriedInput> inputs, long entryIndex, long lastPeriod) {
    int index = inputs.size();
    while (index > 0 && inputs.get(index - 1).lastPeriod() >= lastPeriod) {
      index--;
    }
    if (index == inputs.size() || inputs.get(index).lastPeriod() != lastPeriod) {
      var changes = new SpanChanges(new ArrayList<>(1), new ArrayList<>(0), new ArrayList<>(0));
      inputs.add(index, new CarriedInput(entryIndex, lastPeriod, changes));
    }
    return (SpanChanges) inputs.get(index).content();
  }

  /** Returns the part of {@code displaced} under each ruleset that bills it. */
  private List<CarriedSpan> listBilledParts(CarriedSpan displaced) {
    long periodMillis = (long) periodSeconds * PeriodInterval.MILLIS_PER_SECOND;
    long startMillis = displaced.span().startMillis();
    long endMillis = displaced.span().endMillis();
    var parts = new ArrayList<CarriedSpan>();
    while (startMillis < endMillis) {
      var entry = rulesetByPeriod.floorEntry(toPeriod(endMillis - 1));
      long partStartMillis =
          entry == null || entry.getKey() <= toPeriod(startMillis)
              ? startMillis
              : entry.getKey() * periodMillis;
      if (entry != null && entry.getValue().billsDisplacedSpans()) {
        parts.add(displaced.withSpan(new Span(partStartMillis, endMillis)));
      }
      endMillis = partStartMillis;
    }
    return parts.reversed();
  }

  private long computeLastPeriod(CarriedSpan span) {
    return CarriedInput.computeLastPeriod(span.span().endMillis(), periodSeconds);
  }

  private long toPeriod(long timeMillis) {
    return Math.floorDiv(timeMillis, (long) periodSeconds * PeriodInterval.MILLIS_PER_SECOND);
  }
}
