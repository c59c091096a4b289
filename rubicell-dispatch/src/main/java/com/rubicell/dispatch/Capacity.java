package com.rubicell.dispatch;

import com.rubicell.model.dispatch.Fields;

/** What each battery of a region can deliver in one direction, as magnitudes by region offset. */
record Capacity(Direction direction, int[] batteryWatts, long totalWatts) {

  /**
   * Returns signed setpoints whose magnitudes sum to {@code levelWatts}, which is at most {@link
   * #totalWatts}. None exceeds its battery's capacity. Equal batteries differ by at most 1 W, which
   * keeps the column's dictionary small.
   */
  int[] allocateSetpoints(long levelWatts) {
    Fields.requireRange("levelWatts", levelWatts, 0, totalWatts);
    long ratio = levelWatts == 0 ? 0 : Proportions.scaleValue(1L << 32, levelWatts, totalWatts);
    int sign = direction.getSign();
    int[] setpoints = new int[batteryWatts.length];
    long remainingWatts = levelWatts;
    for (int i = 0; i < setpoints.length; i++) {
      int watts = (int) ((batteryWatts[i] * ratio) >>> 32);
      setpoints[i] = sign * watts;
      remainingWatts -= watts;
    }
    // Rounding lost less than 1.25 W a battery, so this takes at most two passes.
    while (remainingWatts > 0) {
      for (int i = 0; i < setpoints.length && remainingWatts > 0; i++) {
        int extraWatts = Math.min(1, batteryWatts[i] - sign * setpoints[i]);
        setpoints[i] += sign * extraWatts;
        remainingWatts -= extraWatts;
      }
    }
    return setpoints;
  }
}
