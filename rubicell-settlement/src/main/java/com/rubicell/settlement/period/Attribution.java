package com.rubicell.settlement.period;

import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.RegionInstruction;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which line (an instruction in a region) a reading belongs to. Lines are numbered by
 * region index, then journal order. Immutable.
 */
public final class Attribution {
  /** The line of an instruction that does not cover the region. No second is attributed to it. */
  static final int NO_LINE = 0;

  private final long[] entryIndexByLine;
  private final int[] firstLineByRegion;
  private final int[] startSecondByLine;
  private final int[] endSecondByLine;

  Attribution(PeriodInterval interval, int graceSeconds, List<RegionSchedule> schedules) {
    firstLineByRegion = new int[schedules.size() + 1];
    firstLineByRegion[0] = NO_LINE + 1;
    for (int region = 0; region < schedules.size(); region++) {
      firstLineByRegion[region + 1] =
          firstLineByRegion[region] + schedules.get(region).instructions().size();
    }
    entryIndexByLine = new long[firstLineByRegion[schedules.size()]];
    startSecondByLine = new int[entryIndexByLine.length];
    endSecondByLine = new int[entryIndexByLine.length];
    long graceMillis = (long) graceSeconds * PeriodInterval.MILLIS_PER_SECOND;
    int line = NO_LINE + 1;
    for (RegionSchedule schedule : schedules) {
      for (RegionInstruction instruction : schedule.instructions()) {
        entryIndexByLine[line] = instruction.entryIndex();
        if (!instruction.span().isEmpty()) {
          startSecondByLine[line] =
              interval.floorToOffset(instruction.span().startMillis() - graceMillis);
          endSecondByLine[line] =
              interval.ceilToOffset(instruction.span().endMillis() + graceMillis);
        }
        line++;
      }
    }
  }

  /** Returns whether a reading of that region and second is attributed to the named instruction. */
  public boolean isAttributed(int regionIndex, long instructionIndex, int secondOffset) {
    int line = findLine(regionIndex, instructionIndex);
    return secondOffset >= getStartSecond(line) && secondOffset < getEndSecond(line);
  }

  int findLine(int regionIndex, long instructionIndex) {
    return Math.max(
        NO_LINE,
        Arrays.binarySearch(
            entryIndexByLine,
            firstLineByRegion[regionIndex],
            firstLineByRegion[regionIndex + 1],
            instructionIndex));
  }

  int getLineCount() {
    return startSecondByLine.length;
  }

  int getRegionCount() {
    return firstLineByRegion.length - 1;
  }

  long getEntryIndex(int line) {
    return entryIndexByLine[line];
  }

  int getFirstLine(int regionIndex) {
    return firstLineByRegion[regionIndex];
  }

  int getStartSecond(int line) {
    return startSecondByLine[line];
  }

  int getEndSecond(int line) {
    return endSecondByLine[line];
  }
}
