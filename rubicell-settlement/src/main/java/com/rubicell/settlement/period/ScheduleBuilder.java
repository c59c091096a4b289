package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Span;
import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInput.InstructionLevels;
import com.rubicell.settlement.CarriedInput.RegionLevels;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.algorithm.PowerProfile;
import com.rubicell.settlement.algorithm.RegionInstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Finds when the instructions from before the span rule are in force. */
final class ScheduleBuilder {
  private ScheduleBuilder() {}

  /** Returns each region's instructions in journal order, by region index. */
  static List<List<RegionInstruction>> buildSchedules(CarriedInputs carried, int regionCount) {
    long[] lastIndexes = carried.lastInstructionIndexes();
    Fields.requireRange(
        "the highest instructed regionIndex", lastIndexes.length - 1L, -1, regionCount - 1L);
    long[] expectedIndexes = Arrays.copyOf(lastIndexes, regionCount);
    // The earliest start of a newer instruction.
    long[] replacedAtMillis = new long[regionCount];
    Arrays.fill(replacedAtMillis, Long.MAX_VALUE);
    var schedules = new ArrayList<List<RegionInstruction>>();
    while (schedules.size() < regionCount) {
      schedules.add(new ArrayList<>());
    }
    for (CarriedInput input : carried.inputs().reversed()) {
      if (input.content() instanceof InstructionLevels instruction) {
        for (RegionLevels levels : instruction.regions()) {
          int region = levels.regionIndex();
          Fields.requireRange("regionIndex", region, 0, regionCount - 1L);
          boolean hasExpiredSuccessor = input.entryIndex() != expectedIndexes[region];
          long limitMillis = hasExpiredSuccessor ? 0 : replacedAtMillis[region];
          var profile =
              PowerProfile.create(
                  instruction.startMillis(), instruction.pointOffsetsMillis(), levels.levelWatts());
          schedules
              .get(region)
              .add(
                  new RegionInstruction(
                      instruction.instructionId(),
                      input.entryIndex(),
                      instruction.price(),
                      /* isCease= */ false,
                      profile,
                      new Span(profile.getStartMillis(), profile.getEndMillis()).endAt(limitMillis),
                      hasExpiredSuccessor));
          replacedAtMillis[region] = Math.min(limitMillis, instruction.startMillis());
          expectedIndexes[region] = levels.previousInstructionIndex();
        }
      }
    }
    schedules.forEach(Collections::reverse);
    return schedules;
  }
}
