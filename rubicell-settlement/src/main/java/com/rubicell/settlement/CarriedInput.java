package com.rubicell.settlement;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.span.CarriedSpan;
import com.rubicell.settlement.span.SpanCut;
import java.util.List;

/**
 * What later periods need from the dispatch entry {@code entryIndex}. It is carried from range to
 * range until {@code lastPeriod} closes.
 */
public record CarriedInput(long entryIndex, long lastPeriod, Content content) {
  /** The order of the subtypes is part of the format. */
  public sealed interface Content permits InstructionLevels, EarlyRange, SpanChanges {}

  /** An instruction from before the span rule, without its setpoints. */
  public record InstructionLevels(
      String instructionId,
      long price,
      long startMillis,
      int[] pointOffsetsMillis,
      List<RegionLevels> regions)
      implements Content {
    public InstructionLevels {
      Fields.requireIdentifier("instruction_id", instructionId);
      Fields.requireRange("startMillis", startMillis, 0, Instruction.MAX_TIME_MILLIS);
      Instruction.requireValidOffsets(pointOffsetsMillis);
      for (RegionLevels region : regions) {
        Fields.requireEqual(
            "levelWatts.length", region.levelWatts().length, pointOffsetsMillis.length);
      }
    }
  }

  /**
   * An instruction's level in one region at each point.
   *
   * @param previousInstructionIndex the region's previous instruction, or 0. If that is no longer
   *     carried, it shows that an instruction which has expired since replaced all older ones.
   */
  public record RegionLevels(int regionIndex, long previousInstructionIndex, long[] levelWatts) {}

  /** A seal listed the period {@code lastPeriod} before that period closed. */
  public record EarlyRange(long sealNumber) implements Content {}

  /**
   * What an entry made final under the span rule.
   *
   * @param endedSpans spans that were in force
   * @param displacedSpans spans that the entry took out of force
   * @param cuts the entry's cut, if it applies to carried {@link InstructionLevels}
   */
  public record SpanChanges(
      List<CarriedSpan> endedSpans, List<CarriedSpan> displacedSpans, List<SpanCut> cuts)
      implements Content {}

  /** Returns the last period whose readings can be attributed to a span with that end. */
  static long computeLastPeriod(long endMillis, int periodSeconds) {
    return (endMillis / PeriodInterval.MILLIS_PER_SECOND + Ruleset.MAX_ATTRIBUTION_GRACE_SECONDS)
        / periodSeconds;
  }
}
