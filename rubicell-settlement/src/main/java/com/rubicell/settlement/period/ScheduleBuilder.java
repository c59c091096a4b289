package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInput.InstructionLevels;
import com.rubicell.settlement.CarriedInput.RegionLevels;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.PowerProfile;
import com.rubicell.settlement.algorithm.RegionInstruction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds each region's schedule and attribution windows in one pass over the instructions, because
 * a pass is bound by cache misses and the readings wait for it.
 */
final class ScheduleBuilder {
  private final PeriodInterval interval;
  private final long graceMillis;
  private final RegionLines[] regions;
  private int lineCount = Attribution.NO_LINE + 1;

  /** The lines of one region, newest first. */
  private static final class RegionLines {
    private final List<RegionInstruction> instructions = new ArrayList<>();
    private final LongArrayList entryIndexes = new LongArrayList();
    private final IntArrayList startSeconds = new IntArrayList();
    private final IntArrayList endSeconds = new IntArrayList();
    private long expectedIndex;

    /** The earliest start of a newer instruction. */
    private long replacedAtMillis = Long.MAX_VALUE;
  }

  ScheduleBuilder(PeriodInterval interval, int graceSeconds, int regionCount) {
    this.interval = interval;
    graceMillis = (long) graceSeconds * PeriodInterval.MILLIS_PER_SECOND;
    regions = new RegionLines[regionCount];
    for (int region = 0; region < regionCount; region++) {
      regions[region] = new RegionLines();
    }
  }

  /** Adds the instructions of {@code carried}. Call it once. */
  void addInputs(CarriedInputs carried) {
    long[] lastIndexes = carried.lastInstructionIndexes();
    Fields.requireRange(
        "the highest instructed regionIndex", lastIndexes.length - 1L, -1, regions.length - 1L);
    for (int region = 0; region < lastIndexes.length; region++) {
      regions[region].expectedIndex = lastIndexes[region];
    }
    for (int i = carried.inputs().size() - 1; i >= 0; i--) {
      CarriedInput input = carried.inputs().get(i);
      if (input.content() instanceof InstructionLevels instruction) {
        addInstruction(input.entryIndex(), instruction);
      }
    }
  }

  List<List<RegionInstruction>> getSchedules() {
    var schedules = new ArrayList<List<RegionInstruction>>();
    for (RegionLines lines : regions) {
      schedules.add(lines.instructions.reversed());
    }
    return schedules;
  }

  Attribution createAttribution() {
    long[] entryIndexByLine = new long[lineCount];
    int[] firstLineByRegion = new int[regions.length + 1];
    int[] startSecondByLine = new int[lineCount];
    int[] endSecondByLine = new int[lineCount];
    int line = Attribution.NO_LINE + 1;
    for (int region = 0; region < regions.length; region++) {
      firstLineByRegion[region] = line;
      long[] entryIndexes = regions[region].entryIndexes.elements();
      int[] startSeconds = regions[region].startSeconds.elements();
      int[] endSeconds = regions[region].endSeconds.elements();
      for (int i = regions[region].entryIndexes.size() - 1; i >= 0; i--, line++) {
        entryIndexByLine[line] = entryIndexes[i];
        startSecondByLine[line] = startSeconds[i];
        endSecondByLine[line] = endSeconds[i];
      }
    }
    firstLineByRegion[regions.length] = line;
    return new Attribution(entryIndexByLine, firstLineByRegion, startSecondByLine, endSecondByLine);
  }

  private void addInstruction(long entryIndex, InstructionLevels instruction) {
    long startMillis = instruction.startMillis();
    long[] timesMillis = new long[instruction.pointOffsetsMillis().length];
    for (int point = 0; point < timesMillis.length; point++) {
      timesMillis[point] = startMillis + instruction.pointOffsetsMillis()[point];
    }
    for (RegionLevels levels : instruction.regions()) {
      Fields.requireRange("regionIndex", levels.regionIndex(), 0, regions.length - 1L);
      RegionLines lines = regions[levels.regionIndex()];
      boolean hasExpiredSuccessor = entryIndex != lines.expectedIndex;
      if (hasExpiredSuccessor) {
        lines.replacedAtMillis = 0;
      }
      var profile = new PowerProfile(timesMillis, levels.levelWatts());
      addLine(
          lines,
          new RegionInstruction(
              instruction.instructionId(),
              entryIndex,
              instruction.price(),
              profile,
              Math.min(profile.getEndMillis(), lines.replacedAtMillis),
              hasExpiredSuccessor));
      lines.replacedAtMillis = Math.min(lines.replacedAtMillis, startMillis);
      lines.expectedIndex = levels.previousInstructionIndex();
    }
  }

  private void addLine(RegionLines lines, RegionInstruction instruction) {
    boolean isEverInForce = instruction.isInForceDuring(Long.MIN_VALUE, Long.MAX_VALUE);
    lines.instructions.add(instruction);
    lines.entryIndexes.add(instruction.entryIndex());
    lines.startSeconds.add(
        isEverInForce
            ? interval.floorToOffset(instruction.profile().getStartMillis() - graceMillis)
            : 0);
    lines.endSeconds.add(
        isEverInForce ? interval.ceilToOffset(instruction.inForceUntilMillis() + graceMillis) : 0);
    lineCount++;
  }
}
