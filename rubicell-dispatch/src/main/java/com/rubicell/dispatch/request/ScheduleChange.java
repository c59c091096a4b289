package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.Since;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What an accepted instruction or cancellation did to older instructions.
 *
 * @param skippedRegionIndexes the regions that a cease left unchanged
 * @param isRiskDeferred whether {@code atRisk} is empty because a later event lists them
 */
public record ScheduleChange(
    List<Displacement> displaced,
    List<EnergyDeficit> atRisk,
    int[] skippedRegionIndexes,
    @Since(6) boolean isRiskDeferred) {
  public static final ScheduleChange NONE = new ScheduleChange(List.of(), List.of(), new int[0]);

  /**
   * The instruction {@code instructionIndex} lost {@code span} in each of the regions.
   *
   * @param wasBooking whether its span in those regions had not started
   */
  public record Displacement(
      long instructionIndex, Span span, boolean wasBooking, int[] regionIndexes) {}

  public ScheduleChange(
      List<Displacement> displaced, List<EnergyDeficit> atRisk, int[] skippedRegionIndexes) {
    this(displaced, atRisk, skippedRegionIndexes, /* isRiskDeferred= */ false);
  }

  ScheduleChange removeAtRisk() {
    return new ScheduleChange(displaced, List.of(), skippedRegionIndexes, isRiskDeferred);
  }

  /** Returns the regions that this change names, in ascending order. */
  public int[] listRegionIndexes() {
    var regions = new BitSet();
    displaced.forEach(each -> Arrays.stream(each.regionIndexes()).forEach(regions::set));
    atRisk.forEach(deficit -> regions.set(deficit.regionIndex()));
    Arrays.stream(skippedRegionIndexes).forEach(regions::set);
    return regions.stream().toArray();
  }

  /** Returns the indexes of the instructions that this change names, with repeats. */
  public LongStream streamInstructionIndexes() {
    return LongStream.concat(
        displaced.stream().mapToLong(Displacement::instructionIndex),
        atRisk.stream().mapToLong(EnergyDeficit::instructionIndex));
  }
}
