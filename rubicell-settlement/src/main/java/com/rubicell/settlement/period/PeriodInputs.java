package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInput.InstructionLevels;
import com.rubicell.settlement.CarriedInput.RegionLevels;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.PowerProfile;
import com.rubicell.settlement.algorithm.RegionInstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The ruleset, fleet and instructions that one revision applies to its readings. Immutable.
 *
 * @param schedules by region index, the instructions in journal order
 */
public record PeriodInputs(
    String clusterId,
    PeriodInterval interval,
    Ruleset ruleset,
    PeriodFleet fleet,
    List<List<RegionInstruction>> schedules,
    Attribution attribution) {

  /**
   * Assembles the inputs.
   *
   * @param registry as of the seal that yields the revision
   * @param closingInputs as of the cut of the seal that closed the period, before any expired
   */
  public static PeriodInputs create(long period, Registry registry, CarriedInputs closingInputs) {
    var interval = new PeriodInterval(period, registry.getGenesis().periodSeconds());
    Fields.requireEqual(
        "the carried periodSeconds", closingInputs.periodSeconds(), interval.seconds());
    Ruleset ruleset = registry.findRuleset(period);
    PeriodFleet fleet = registry.createFleet(interval);
    List<List<RegionInstruction>> schedules =
        buildSchedules(closingInputs, fleet.regionIds().size());
    return new PeriodInputs(
        registry.getGenesis().clusterId(),
        interval,
        ruleset,
        fleet,
        schedules,
        new Attribution(interval, schedules, ruleset.attributionGraceS()));
  }

  /** Goes from the newest instruction to the oldest, tracking the earliest start of a newer one. */
  private static List<List<RegionInstruction>> buildSchedules(
      CarriedInputs carried, int regionCount) {
    Fields.requireRange(
        "the highest instructed regionIndex",
        carried.lastInstructionIndexes().length - 1L,
        -1,
        regionCount - 1L);
    long[] expectedIndexes = Arrays.copyOf(carried.lastInstructionIndexes(), regionCount);
    long[] replacedAtMillis = new long[regionCount];
    Arrays.fill(replacedAtMillis, Long.MAX_VALUE);
    var schedules = new ArrayList<List<RegionInstruction>>();
    for (int region = 0; region < regionCount; region++) {
      schedules.add(new ArrayList<>());
    }
    for (CarriedInput input : carried.inputs().reversed()) {
      if (!(input.content() instanceof InstructionLevels instruction)) {
        continue;
      }
      long[] timesMillis = new long[instruction.pointOffsetsMillis().length];
      Arrays.setAll(
          timesMillis, i -> instruction.startMillis() + instruction.pointOffsetsMillis()[i]);
      for (RegionLevels levels : instruction.regions()) {
        int region = levels.regionIndex();
        Fields.requireRange("regionIndex", region, 0, regionCount - 1L);
        boolean hasExpiredSuccessor = input.entryIndex() != expectedIndexes[region];
        if (hasExpiredSuccessor) {
          replacedAtMillis[region] = 0;
        }
        var profile = new PowerProfile(timesMillis, levels.levelWatts());
        schedules
            .get(region)
            .add(
                new RegionInstruction(
                    instruction.instructionId(),
                    input.entryIndex(),
                    instruction.price(),
                    profile,
                    Math.min(profile.getEndMillis(), replacedAtMillis[region]),
                    hasExpiredSuccessor));
        replacedAtMillis[region] = Math.min(replacedAtMillis[region], instruction.startMillis());
        expectedIndexes[region] = levels.previousInstructionIndex();
      }
    }
    schedules.forEach(Collections::reverse);
    return schedules;
  }
}
