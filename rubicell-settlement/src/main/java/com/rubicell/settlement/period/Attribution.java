package com.rubicell.settlement.period;

import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.RegionInstruction;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/**
 * Decides which line (an instruction in a region) a reading belongs to. Lines are numbered by
 * region index, then journal order. Immutable.
 */
public final class Attribution {
  /** The line of an instruction that does not cover the region. No second is attributed to it. */
  static final int NO_LINE = 0;

  private final Long2IntOpenHashMap[] linesByRegion;
  private final int[] firstLineByRegion;
  private final int[] startSecondByLine;
  private final int[] endSecondByLine;

  Attribution(PeriodInterval interval, List<List<RegionInstruction>> schedules, int graceSeconds) {
    int lineCount = 1 + schedules.stream().mapToInt(List::size).sum();
    linesByRegion = new Long2IntOpenHashMap[schedules.size()];
    firstLineByRegion = new int[schedules.size() + 1];
    firstLineByRegion[schedules.size()] = lineCount;
    startSecondByLine = new int[lineCount];
    endSecondByLine = new int[lineCount];
    long graceMillis = (long) graceSeconds * PeriodInterval.MILLIS_PER_SECOND;
    int line = NO_LINE + 1;
    for (int region = 0; region < schedules.size(); region++) {
      firstLineByRegion[region] = line;
      linesByRegion[region] = new Long2IntOpenHashMap(schedules.get(region).size());
      for (RegionInstruction instruction : schedules.get(region)) {
        if (instruction.isInForceDuring(Long.MIN_VALUE, Long.MAX_VALUE)) {
          linesByRegion[region].put(instruction.entryIndex(), line);
          startSecondByLine[line] =
              interval.floorToOffset(instruction.profile().getStartMillis() - graceMillis);
          endSecondByLine[line] =
              interval.ceilToOffset(instruction.inForceUntilMillis() + graceMillis);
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
    return linesByRegion[regionIndex].getOrDefault(instructionIndex, NO_LINE);
  }

  int getLineCount() {
    return startSecondByLine.length;
  }

  int getRegionCount() {
    return linesByRegion.length;
  }

  int getLineCount(int regionIndex) {
    return firstLineByRegion[regionIndex + 1] - firstLineByRegion[regionIndex];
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
