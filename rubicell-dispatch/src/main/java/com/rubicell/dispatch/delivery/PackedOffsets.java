package com.rubicell.dispatch.delivery;

import com.rubicell.model.column.IntColumn;
import java.util.BitSet;

/** Encodes a set of battery offsets in space proportional to its size, not to the region's. */
final class PackedOffsets {
  private PackedOffsets() {}

  static byte[] encode(BitSet offsets) {
    int[] values = new int[offsets.cardinality()];
    int offset = -1;
    for (int i = 0; i < values.length; i++) {
      offset = offsets.nextSetBit(offset + 1);
      values[i] = offset;
    }
    return IntColumn.encodeDeltas(values, values.length);
  }

  static int[] decode(byte[] packedOffsets) {
    return IntColumn.decode(packedOffsets);
  }
}
