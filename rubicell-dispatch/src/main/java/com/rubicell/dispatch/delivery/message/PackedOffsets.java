package com.rubicell.dispatch.delivery.message;

import com.rubicell.model.column.ColumnWriter;
import com.rubicell.model.column.IntColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Encodes a set of battery offsets in space proportional to its runs of consecutive offsets, such
 * as a hub's batteries. One column holds the gap before each run, and then the length of each.
 */
public final class PackedOffsets {
  private PackedOffsets() {}

  /** {@code offsets} must ascend. */
  public static byte[] encode(int[] offsets) {
    var gaps = new IntArrayList();
    var lengths = new IntArrayList();
    for (int row = 0, end = 0; row < offsets.length; ) {
      int start = offsets[row];
      gaps.add(start - end);
      for (end = start; row < offsets.length && offsets[row] == end; row++) {
        end++;
      }
      lengths.add(end - start);
    }
    gaps.addAll(lengths);
    var writer = new ColumnWriter(gaps.size());
    for (int i = 0; i < gaps.size(); i++) {
      writer.addValue(gaps.getInt(i));
    }
    return writer.finishColumn(new int[0]);
  }

  public static int[] decode(byte[] packedOffsets) {
    int[] values = IntColumn.decode(packedOffsets);
    int runCount = values.length / 2;
    int offsetCount = 0;
    for (int run = 0; run < runCount; run++) {
      offsetCount += values[runCount + run];
    }
    int[] offsets = new int[offsetCount];
    int index = 0;
    int gapSum = 0;
    for (int run = 0; run < runCount; run++) {
      gapSum += values[run];
      for (int end = index + values[runCount + run]; index < end; index++) {
        offsets[index] = gapSum + index;
      }
    }
    return offsets;
  }
}
