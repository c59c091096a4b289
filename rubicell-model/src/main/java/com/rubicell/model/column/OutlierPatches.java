package com.rubicell.model.column;

import static com.rubicell.model.column.PackedBlocks.BLOCK_SIZE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Stores the few largest values of a block apart from it, where that is shorter. Otherwise one
 * outlier, such as a group's first battery index, widens all 128 values.
 */
final class OutlierPatches {
  static final byte MARKER = 64;

  private static final int MAX_BLOCK_PATCH_COUNT = 24;
  private static final int MIN_SAVING_BITS = 32;

  private final IntArrayList rows = new IntArrayList();
  private final IntArrayList addends = new IntArrayList();

  // A block's distances from its minimum, by their number of significant bits.
  private final int[] countByWidth = new int[Integer.SIZE + 1];
  private final long[] sumByWidth = new long[Integer.SIZE + 1];

  /** Writes {@code values} as blocks, with patches if there are outliers. */
  void writeValues(ByteBuffer output, int[] values) {
    int[] remainders = values.clone();
    rows.clear();
    addends.clear();
    for (int start = 0; start < values.length; start += BLOCK_SIZE) {
      removeOutliers(remainders, start, Math.min(values.length, start + BLOCK_SIZE));
    }
    if (rows.isEmpty()) {
      PackedBlocks.writeValues(output, values, 0, values.length);
      return;
    }
    PackedBlocks.writeValues(output.put(MARKER), remainders, 0, values.length);
    Varints.writeVarint(output, rows.size());
    for (int patch = 0; patch < rows.size(); patch++) {
      Varints.writeVarint(output, rows.getInt(patch) - (patch == 0 ? 0 : rows.getInt(patch - 1)));
      Varints.writeVarint(output, Integer.toUnsignedLong(addends.getInt(patch)));
    }
  }

  /** Reads the patches that follow the blocks, and adds them to {@code values[start, end)}. */
  static void applyPatches(ByteBuffer input, int[] values, int start, int end) {
    int row = start;
    for (long count = Varints.readVarint(input, "patch count", end - start); count > 0; count--) {
      row += (int) Varints.readVarint(input, "patch row delta", end - 1 - row);
      values[row] += (int) Varints.readVarint(input, "patch addend", 0xffff_ffffL);
    }
  }

  /** Replaces the outliers of one block with its minimum, and records their patches. */
  private void removeOutliers(int[] values, int start, int end) {
    int base = Integer.MAX_VALUE;
    int maximum = Integer.MIN_VALUE;
    for (int row = start; row < end; row++) {
      base = Math.min(base, values[row]);
      maximum = Math.max(maximum, values[row]);
    }
    if (base == maximum) {
      return;
    }
    Arrays.fill(countByWidth, 0);
    Arrays.fill(sumByWidth, 0);
    long sum = 0;
    for (int row = start; row < end; row++) {
      long distance = (long) values[row] - base;
      countByWidth[countBits(distance)]++;
      sumByWidth[countBits(distance)] += distance;
      sum += distance;
    }
    int width = selectWidth(end - start, countBits((long) maximum - base), sum);
    for (int row = start; row < end; row++) {
      if (((long) values[row] - base) >>> width != 0) {
        rows.add(row);
        addends.add(values[row] - base);
        values[row] = base;
      }
    }
  }

  /** Returns the width of the largest distance that should stay in the block. */
  private int selectWidth(int valueCount, int maxWidth, long sum) {
    long bestBits = estimateBlockBits(valueCount, maxWidth, sum) - MIN_SAVING_BITS;
    int bestWidth = maxWidth;
    long remainingSum = sum;
    int patchBits = 0;
    int width = maxWidth;
    for (int patchCount = countByWidth[width];
        width > 0 && patchCount <= MAX_BLOCK_PATCH_COUNT;
        patchCount += countByWidth[width]) {
      patchBits += countByWidth[width] * Byte.SIZE * (1 + Math.ceilDiv(width, 7));
      remainingSum -= sumByWidth[width--];
      long bits = patchBits + estimateBlockBits(valueCount, width, remainingSum);
      if (bits < bestBits) {
        bestBits = bits;
        bestWidth = width;
      }
    }
    return bestWidth;
  }

  /** Estimates the shorter of plain packing and the Rice code. */
  private static long estimateBlockBits(long valueCount, int maxWidth, long sum) {
    int riceWidth = Math.max(0, countBits(sum / valueCount) - 1);
    return Math.min(valueCount * maxWidth, valueCount * (riceWidth + 1) + (sum >>> riceWidth));
  }

  static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
