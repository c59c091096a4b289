package com.rubicell.dispatch.delivery.leader;

import com.rubicell.model.column.ColumnSelector;
import java.util.List;
import java.util.function.Supplier;

/**
 * The committed setpoints that one region's batteries must follow.
 *
 * @param setpointIndex the entry that holds them: the instruction itself or a re-split
 * @param startMillis the journal time of the first point
 * @param pointOffsetsMillis each point's time after the start; the last is the end
 * @param isStop whether every battery is released
 * @param columnIndexByPoint the column that holds each point's watts by battery offset
 * @param heldOffsets a bitmap of the batteries that follow their setpoint even if it is 0 W
 * @param columns gives the columns, which only a leader needs to unpack. Any thread may call it.
 */
public record RegionSetpoints(
    int regionIndex,
    long setpointIndex,
    long instructionIndex,
    long startMillis,
    int[] pointOffsetsMillis,
    boolean isStop,
    int batteryCount,
    byte[] columnIndexByPoint,
    byte[] heldOffsets,
    Supplier<List<ColumnSelector>> columns) {
  public long getEndMillis() {
    return startMillis + pointOffsetsMillis[pointOffsetsMillis.length - 1];
  }
}
