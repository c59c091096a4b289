package com.rubicell.settlement.period;

/** The loops of {@link ReadingTotals} over a batch's columns, each small enough to compile well. */
final class ColumnLoops {
  private ColumnLoops() {}

  /** Searches ascending {@code batteries}, of which the first is below {@code minimum}. */
  static int findFirstAtLeast(int[] batteries, int start, int limit, int minimum) {
    if (batteries[limit - 1] < minimum) {
      return limit;
    }
    int low = start;
    for (int length = limit - start; length > 1; length -= length >>> 1) {
      int middle = low + (length >>> 1);
      low = batteries[middle] < minimum ? middle : low;
    }
    return low + 1;
  }

  /**
   * Returns an upper bound, below twice the maximum, of the seconds' distance from the first in
   * {@code direction}.
   */
  static int boundDistance(int[] seconds, int start, int end, int direction) {
    int firstSecond = seconds[start];
    int distanceBits = 0;
    for (int offset = start; offset < end; offset++) {
      int distance = (seconds[offset] - firstSecond) * direction;
      distanceBits |= distance & ~(distance >> 31);
    }
    return distanceBits;
  }

  /** Returns the sum of the energies. */
  static long addToWords(int[] batteries, int[] energies, int start, int end, long[] words) {
    long sum = 0;
    for (int offset = start; offset < end; offset++) {
      long joules = energies[offset];
      words[batteries[offset]] += ReadingWord.encodeReading(joules);
      sum += joules;
    }
    return sum;
  }

  static long addToWordsBySecond(
      int[] batteries,
      int[] seconds,
      int[] energies,
      int start,
      int end,
      int minSecond,
      long[][] wordsBySecond) {
    long sum = 0;
    for (int offset = start; offset < end; offset++) {
      long joules = energies[offset];
      wordsBySecond[seconds[offset] - minSecond][batteries[offset]] +=
          ReadingWord.encodeReading(joules);
      sum += joules;
    }
    return sum;
  }

  static long sumSecond(int[] seconds, int[] energies, int start, int end, int second) {
    long joules = 0;
    for (int offset = start; offset < end; offset++) {
      int equalityMask = ((seconds[offset] ^ second) - 1) >> 31;
      joules += energies[offset] & equalityMask;
    }
    return joules;
  }
}
