package com.rubicell.model.column;

import static com.rubicell.model.column.OutlierPatches.countBits;

/** Orders the rows of a table whose columns are arrays. */
public final class RadixSort {
  private static final int MAX_RADIX_BITS = 11;

  private RadixSort() {}

  /**
   * Sorts {@code rows}, a permutation of its own indexes, by {@code keys[row]} with a stable radix
   * sort over only the bits in which the keys differ, and returns the array that holds the result.
   */
  public static int[] sortRows(int[] rows, int[] keys) {
    int differingBits = 0;
    for (int row = 0; row < rows.length; row++) {
      differingBits |= keys[row] ^ keys[0];
    }
    if (differingBits == 0) {
      return rows;
    }
    int keyBits = countBits(Integer.toUnsignedLong(differingBits));
    int passCount = Math.ceilDiv(keyBits, Math.min(MAX_RADIX_BITS, countBits(rows.length)));
    int radixBits = Math.ceilDiv(keyBits, passCount);
    int mask = (1 << radixBits) - 1;
    int[] source = rows;
    int[] target = new int[rows.length];
    for (int shift = 0; shift < keyBits; shift += radixBits) {
      int[] positions = new int[mask + 2];
      for (int row = 0; row < rows.length; row++) {
        positions[((keys[row] >>> shift) & mask) + 1]++;
      }
      for (int digit = 0; digit < mask; digit++) {
        positions[digit + 1] += positions[digit];
      }
      for (int row : source) {
        target[positions[(keys[row] >>> shift) & mask]++] = row;
      }
      int[] sorted = target;
      target = source;
      source = sorted;
    }
    return source;
  }
}
