package com.rubicell.metering;

import java.util.Arrays;

/** A reusable, growable list of readings in primitive arrays. */
public final class ReadingColumns {
  private static final int INITIAL_CAPACITY = 16;

  private int readingCount;
  private int[] batteryIndexes = new int[INITIAL_CAPACITY];
  private long[] seconds = new long[INITIAL_CAPACITY];
  private int[] energies = new int[INITIAL_CAPACITY];
  private long[] instructionIndexes = new long[INITIAL_CAPACITY];

  /**
   * Adds a reading without validating it.
   *
   * @param second the Unix second that the reading covers
   * @param instructionIndex the last instruction followed in that second, or 0 for none
   */
  public void addReading(int batteryIndex, long second, int energyJoules, long instructionIndex) {
    if (readingCount == batteryIndexes.length) {
      batteryIndexes = Arrays.copyOf(batteryIndexes, 2 * readingCount);
      seconds = Arrays.copyOf(seconds, 2 * readingCount);
      energies = Arrays.copyOf(energies, 2 * readingCount);
      instructionIndexes = Arrays.copyOf(instructionIndexes, 2 * readingCount);
    }
    batteryIndexes[readingCount] = batteryIndex;
    seconds[readingCount] = second;
    energies[readingCount] = energyJoules;
    instructionIndexes[readingCount] = instructionIndex;
    readingCount++;
  }

  public void clear() {
    readingCount = 0;
  }

  public int getReadingCount() {
    return readingCount;
  }

  public int getBatteryIndex(int row) {
    return batteryIndexes[row];
  }

  public long getSecond(int row) {
    return seconds[row];
  }

  public int getEnergyJoules(int row) {
    return energies[row];
  }

  public long getInstructionIndex(int row) {
    return instructionIndexes[row];
  }

  ReadingUpload createUpload(long uploadId, boolean backlog, long[] earlyRows) {
    return new ReadingUpload(
        uploadId,
        backlog,
        Arrays.copyOf(batteryIndexes, readingCount),
        Arrays.copyOf(seconds, readingCount),
        Arrays.copyOf(energies, readingCount),
        Arrays.copyOf(instructionIndexes, readingCount),
        earlyRows);
  }
}
