package com.rubicell.gateway.delivery;

/**
 * Bounds the part of its setpoints that a battery delivers while they change too often for it to
 * settle. It compares two consecutive intervals. Each is as long as the slowest response, so the
 * outputs of both hold the response to every setpoint of the first.
 */
final class ResponseWindow {
  /** The magnitudes of one interval. */
  private static final class Interval {
    private long commandMillijoules;
    private long durationMillis;
    private long outputJoules;
    private long peakCommandWatts;
    private long peakOutputWatts;
    private int readingCount;

    /** The largest ratio of an output to the peak of the setpoints just before it. */
    private long recentPeakRatio;

    /** The readings under a setpoint to which the battery had not settled, less the others. */
    private int unsettledBalance;

    void clear() {
      commandMillijoules = 0;
      durationMillis = 0;
      outputJoules = 0;
      peakCommandWatts = 0;
      peakOutputWatts = 0;
      readingCount = 0;
      recentPeakRatio = 0;
      unsettledBalance = 0;
    }
  }

  private Interval previous = new Interval();
  private Interval current = new Interval();
  private int sign;
  private long commandWatts;
  private long commandMillis;
  private long lastSecond;
  private boolean hasRatio;
  private int ratio;

  /** Records the power that the battery should have from {@code nowMillis} on. */
  void recordCommand(int watts, long nowMillis) {
    if (watts != 0 && Integer.signum(watts) != sign) {
      sign = Integer.signum(watts);
      clearIntervals();
    } else {
      current.commandMillijoules += commandWatts * (nowMillis - commandMillis);
      current.durationMillis += nowMillis - commandMillis;
    }
    commandWatts = Math.abs((long) watts);
    commandMillis = nowMillis;
    current.peakCommandWatts = Math.max(current.peakCommandWatts, commandWatts);
  }

  /** Records the reading that follows a command, and returns whether it gave a new ratio. */
  boolean recordReading(long second, int joules, boolean isSettled) {
    boolean isConsecutive = second == lastSecond + 1;
    lastSecond = second;
    if (!isConsecutive) {
      // A missing reading may have held the peak.
      clearIntervals();
      return false;
    }
    long outputWatts = Math.max(0, (long) sign * joules);
    current.outputJoules += outputWatts;
    current.peakOutputWatts = Math.max(current.peakOutputWatts, outputWatts);
    if (commandWatts != 0) {
      current.unsettledBalance += isSettled ? -1 : 1;
    }
    if (++current.readingCount < ResponseMonitor.MAX_RESPONSE_SECONDS) {
      return false;
    }
    hasRatio =
        previous.unsettledBalance > 0
            && current.unsettledBalance > 0
            && previous.commandMillijoules > 0;
    if (hasRatio) {
      ratio = computeMaxRatio();
    }
    Interval next = previous;
    next.clear();
    previous = current;
    current = next;
    return hasRatio;
  }

  /**
   * Returns whether the battery has been unsettled for most of two intervals in a direction, with
   * at most an ordinary loss. A larger loss may be a limit or a gain, which the sums cannot
   * distinguish.
   */
  boolean hasOrdinaryRatio(int setpointWatts) {
    return hasRatio
        && ratio >= ResponseMonitor.ORDINARY_RATIO
        && Integer.signum(setpointWatts) != -sign;
  }

  /** Returns the last ratio, in units of 1 / {@link ResponseMonitor#RATIO_SCALE}. */
  int getRatio() {
    return ratio;
  }

  /** Returns the magnitude of the largest setpoint to which the battery may still respond. */
  long getPeakCommandWatts() {
    return Math.max(previous.peakCommandWatts, current.peakCommandWatts);
  }

  /** Records a reading with the magnitude of the largest setpoint just before it. */
  void recordRecentPeak(int joules, long peakWatts) {
    if (peakWatts > 0) {
      current.recentPeakRatio =
          Math.max(
              current.recentPeakRatio,
              ResponseMonitor.computeRatio((long) sign * joules, peakWatts));
    }
  }

  /**
   * Returns the largest of three estimates, so that a loss counts only if all show it. The energy
   * covers an inverter that ramps too slowly to reach a peak, the previous peak a late one under a
   * rising level, and the current interval a loss that has ended.
   */
  private int computeMaxRatio() {
    long millisPerReading =
        (previous.durationMillis + current.durationMillis)
            / (previous.readingCount + current.readingCount);
    long energyRatio =
        ResponseMonitor.computeRatio(
            (previous.outputJoules + current.outputJoules) * millisPerReading,
            previous.commandMillijoules + current.commandMillijoules);
    long previousPeakRatio =
        ResponseMonitor.computeRatio(
            Math.max(previous.peakOutputWatts, current.peakOutputWatts), previous.peakCommandWatts);
    long currentPeakRatio =
        Math.max(
            current.recentPeakRatio,
            ResponseMonitor.computeRatio(current.peakOutputWatts, current.peakCommandWatts));
    return (int)
        Math.min(
            ResponseMonitor.RATIO_SCALE,
            Math.max(energyRatio, Math.max(previousPeakRatio, currentPeakRatio)));
  }

  private void clearIntervals() {
    previous.clear();
    current.clear();
    hasRatio = false;
  }
}
