package com.rubicell.gateway.delivery;

/** The largest magnitude of a battery's setpoints in the current and the previous interval. */
final class RecentPeak {
  private long startSecond;
  private long currentWatts;
  private long previousWatts;

  void recordSetpoint(int watts) {
    currentWatts = Math.max(currentWatts, Math.abs((long) watts));
  }

  /** Starts an interval at {@code second} if the current one has lasted {@code intervalSeconds}. */
  void advanceTo(long second, int intervalSeconds) {
    if (Math.abs(second - startSecond) >= intervalSeconds) {
      startSecond = second;
      previousWatts = currentWatts;
      currentWatts = 0;
    }
  }

  long getWatts() {
    return Math.max(previousWatts, currentWatts);
  }
}
