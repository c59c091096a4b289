package com.rubicell.dispatch.delivery;

import java.util.function.IntFunction;

/**
 * The committed setpoints that one region's batteries must follow.
 *
 * @param setpointIndex the entry that holds them: the instruction itself or a re-split
 * @param startMillis the journal time of the first point
 * @param pointOffsetsMillis each point's time after the start; the last is the end
 * @param columnByPoint gives a point's watts by battery offset. Returning one array for equal
 *     points lets them share one column on the wire.
 */
public record RegionSetpoints(
    int regionIndex,
    long setpointIndex,
    long instructionIndex,
    long startMillis,
    int[] pointOffsetsMillis,
    int batteryCount,
    IntFunction<int[]> columnByPoint) {
  long getEndMillis() {
    return startMillis + pointOffsetsMillis[pointOffsetsMillis.length - 1];
  }
}
