package com.rubicell.settlement.period;

import java.util.Arrays;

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

  Attribution(
      long[] entryIndexByLine,
      int[] firstLineByRegion,
      int[] startSecondByLine,
      int[] endSecondByLine) {
    this.entryIndexByLine = entryIndexByLine;
    this.firstLineByRegion = firstLineByRegion;
    this.startSecondByLine = startSecondByLine;
    this.endSecondByLine = endSecondByLine;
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
