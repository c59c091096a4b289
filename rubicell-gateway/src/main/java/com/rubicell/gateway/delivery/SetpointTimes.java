package com.rubicell.gateway.delivery;

/**
 * What the setpoints of one entry and region have in common.
 *
 * @param startMillis the journal time of the first point
 */
record SetpointTimes(
    long setpointIndex, long instructionIndex, long startMillis, int[] pointOffsetsMillis) {

  int getPointCount() {
    return pointOffsetsMillis.length;
  }

  long getPointMillis(int point) {
    return startMillis + pointOffsetsMillis[point];
  }

  long getEndMillis() {
    return getPointMillis(getPointCount() - 1);
  }
}
