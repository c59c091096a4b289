package com.rubicell.settlement.period;

/** The loops of {@link ReadingTotals} over a batch's columns, each small enough to compile well. */
final class ColumnLoops {
  private ColumnLoops() {}

  /**
   * Writes the region of each battery to {@code regions}, from its offset 0. Returns false unless
   * each has one of {@code partitionKeys} with {@code shard}.
   */
  static boolean gatherRegions(
      int[] batteries, int start, int end, int[] partitionKeys, int shard, int[] regions) {
    int mismatchBits = 0;
    for (int offset = start; offset < end; offset++) {
      int battery = batteries[offset];
      if (battery >= partitionKeys.length) {
        return false;
      }
      int key = partitionKeys[battery];
      mismatchBits |= key ^ shard;
      regions[offset - start] = key >> PeriodFleet.SHARD_BITS;
    }
    return mismatchBits >= 0
        && shard >> PeriodFleet.SHARD_BITS == 0
        && mismatchBits << (Integer.SIZE - PeriodFleet.SHARD_BITS) == 0;
  }

  /** Returns the bits in which any of the values differs from the first. */
  static int findDifferingBits(int[] values, int start, int end) {
    int first = values[start];
    int bits = 0;
    for (int offset = start; offset < end; offset++) {
      bits |= values[offset] ^ first;
    }
    return bits;
  }

  static int findMinimum(int[] values, int start, int end) {
    int minimum = Integer.MAX_VALUE;
    for (int offset = start; offset < end; offset++) {
      minimum = Math.min(minimum, values[offset]);
    }
    return minimum;
  }

  static int findMaximum(int[] values, int start, int end) {
    int maximum = Integer.MIN_VALUE;
    for (int offset = start; offset < end; offset++) {
      maximum = Math.max(maximum, values[offset]);
    }
    return maximum;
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
}
