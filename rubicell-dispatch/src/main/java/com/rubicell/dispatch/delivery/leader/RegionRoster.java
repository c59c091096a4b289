package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.RegionFeed;
import com.rubicell.model.column.ColumnSelector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A gateway's batteries in one region, by ascending offset. Any thread may use it. */
record RegionRoster(int[] offsets) {
  static final RegionRoster EMPTY = new RegionRoster(new int[0]);

  RegionFeed selectSetpoints(RegionSetpoints setpoints) {
    int selectedCount = offsets.length;
    while (selectedCount > 0 && offsets[selectedCount - 1] >= setpoints.batteryCount()) {
      selectedCount--;
    }
    List<byte[]> columns = new ArrayList<>();
    if (selectedCount > 0) {
      for (ColumnSelector column : setpoints.columns().get()) {
        columns.add(column.encodeSubset(offsets, selectedCount));
      }
    }
    return new RegionFeed(
        new DeliveryKey(setpoints.regionIndex(), setpoints.setpointIndex()),
        setpoints.instructionIndex(),
        setpoints.startMillis(),
        setpoints.pointOffsetsMillis(),
        setpoints.isStop(),
        columns,
        setpoints.columnIndexByPoint(),
        selectBits(setpoints.heldOffsets()));
  }

  /** Returns a bitmap of the bits of {@code bitmap} at {@link #offsets}. */
  private byte[] selectBits(byte[] bitmap) {
    var rows = new BitSet();
    for (int row = 0; row < offsets.length && offsets[row] / Byte.SIZE < bitmap.length; row++) {
      if ((bitmap[offsets[row] / Byte.SIZE] >> (offsets[row] % Byte.SIZE) & 1) != 0) {
        rows.set(row);
      }
    }
    return rows.toByteArray();
  }
}
