package com.rubicell.dispatch.delivery.message;

import com.rubicell.model.column.ColumnWriter;
import com.rubicell.model.column.IntColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * Encodes a set of battery offsets in space proportional to its runs of consecutive offsets, such
 * as a hub's batteries. One column holds the gap before each run, and then the length of each.
 */
public final class PackedOffsets {
  private PackedOffsets() {}

  public static byte[] encode(BitSet offsets) {
    var gaps = new IntArrayList();
    var lengths = new IntArrayList();
    int end = 0;
    for (int start = offsets.nextSetBit(0); start >= 0; start = offsets.nextSetBit(end)) {
      gaps.add(start - end);
      end = offsets.nextClearBit(start);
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
