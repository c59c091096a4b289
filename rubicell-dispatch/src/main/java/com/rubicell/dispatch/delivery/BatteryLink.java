package com.rubicell.dispatch.delivery;

/** What a gateway has measured of one battery's clock and round trip. */
final class BatteryLink {
  /** A round trip must leave this much of the delivery window for the age of the grant. */
  private static final int GRANT_AGE_ALLOWANCE_MILLIS = 50;

  /** A link is slow after this many consecutive long round trips that span this time. */
  private static final int SLOW_SAMPLE_COUNT = 3;

  private static final int SLOW_DURATION_MILLIS = 3000;

  /** The part of a setpoint's window that covers scheduling delay in gateway and battery. */
  private static final int WINDOW_MARGIN_MILLIS = 50;

  private static final int MAX_BACKOFF_EXPONENT = 8;
  private static final int ESTABLISHED_SAMPLE_COUNT = 5;

  /**
   * The least round trip covers one to two times this many samples, so it follows a longer route.
   */
  private static final int MINIMUM_INTERVAL_SAMPLE_COUNT = 16;

  /** Smoothed values are kept in units of 1/16 ms. */
  private static final int SCALE = 16;

  private long bootId;
  private long referenceUptimeMillis;
  private long referenceMillis = -1;
  private int scaledRoundTrip = -1;
  private int scaledDeviation;
  private int minRoundTripMillis = Integer.MAX_VALUE;
  private int sampleCount;
  private int intervalMinMillis = Integer.MAX_VALUE;
  private int intervalSampleCount;
  private int lastRoundTripMillis;
  private int failureCount;
  private int slowSampleCount;
  private long slowSinceMillis;
  private boolean isSlow;

  long getBootId() {
    return bootId;
  }

  /**
   * Records that the battery's uptime had reached {@code uptimeMillis} before now.
   *
   * @return whether this is the first message of the boot
   */
  boolean recordUptime(long reportedBootId, long uptimeMillis, long nowMillis) {
    boolean isNewBoot = referenceMillis < 0 || reportedBootId != bootId;
    // nowMillis is rounded down, so only the next millisecond is certain to be after the message.
    long receiveMillis = nowMillis + 1;
    if (isNewBoot || uptimeMillis > toUptimeMillis(receiveMillis)) {
      bootId = reportedBootId;
      referenceUptimeMillis = uptimeMillis;
      referenceMillis = receiveMillis;
    }
    return isNewBoot;
  }

  /**
   * Returns an uptime that the battery has passed by the gateway's future time {@code timeMillis}.
   */
  long toUptimeMillis(long timeMillis) {
    long elapsedMillis = timeMillis - referenceMillis;
    return referenceUptimeMillis
        + elapsedMillis
        - Math.ceilDiv(Math.max(0, elapsedMillis), DeliveryTiming.DRIFT_DIVISOR)
        - 1;
  }

  void recordRoundTrip(long roundTripMillis, long nowMillis, int windowMillis) {
    recordRoundTrip(roundTripMillis, 0, 0, nowMillis, windowMillis);
  }

  /**
   * Updates the estimate as TCP does (RFC 6298), and decides whether the link is slow apart from
   * {@code receiveDelayMillis}, which all links share. A round trip that {@code inputLagMillis}
   * could explain decides nothing.
   */
  void recordRoundTrip(
      long roundTripMillis,
      long receiveDelayMillis,
      long inputLagMillis,
      long nowMillis,
      int windowMillis) {
    int sample = SCALE * (int) Math.min(roundTripMillis, windowMillis);
    lastRoundTripMillis = sample / SCALE;
    updateMinimum(lastRoundTripMillis);
    sampleCount = Math.min(sampleCount + 1, ESTABLISHED_SAMPLE_COUNT);
    if (scaledRoundTrip < 0) {
      scaledRoundTrip = sample;
      scaledDeviation = sample / 2;
    } else {
      scaledDeviation += Math.floorDiv(Math.abs(sample - scaledRoundTrip) - scaledDeviation, 4);
      scaledRoundTrip += (sample - scaledRoundTrip) / 8;
    }
    long linkMillis = Math.max(minRoundTripMillis, roundTripMillis - receiveDelayMillis);
    int limitMillis = Math.max(windowMillis - GRANT_AGE_ALLOWANCE_MILLIS, windowMillis / 2);
    if (linkMillis <= limitMillis) {
      slowSampleCount = 0;
      isSlow = false;
    } else if (roundTripMillis - inputLagMillis > limitMillis) {
      if (slowSampleCount == 0) {
        slowSinceMillis = nowMillis;
      }
      slowSampleCount = Math.min(slowSampleCount + 1, SLOW_SAMPLE_COUNT);
      isSlow =
          slowSampleCount == SLOW_SAMPLE_COUNT
              && nowMillis - slowSinceMillis >= SLOW_DURATION_MILLIS;
    }
  }

  /**
   * Returns how long a setpoint needs to stay valid. It is a whole round trip, because the uptime
   * mapping lags by the upstream delay. The barrier waits at most this long for an unanswered
   * setpoint, so it starts short and doubles with each setpoint that expires.
   */
  long computeWindowMillis(int windowMillis) {
    // A link that needs more is a slow link. The rest of the window is left for the commit.
    int maxMillis = windowMillis - Math.min(windowMillis / 4, GRANT_AGE_ALLOWANCE_MILLIS * 3 / 4);
    if (scaledRoundTrip < 0) {
      return maxMillis;
    }
    long baseMillis = WINDOW_MARGIN_MILLIS + (scaledRoundTrip + 2L * scaledDeviation) / SCALE;
    return Math.min(maxMillis, baseMillis << failureCount);
  }

  int getRoundTripMillis() {
    return Math.max(0, scaledRoundTrip) / SCALE;
  }

  int getLastRoundTripMillis() {
    return lastRoundTripMillis;
  }

  int getMinRoundTripMillis() {
    return minRoundTripMillis;
  }

  /** Returns whether there are enough samples to trust {@link #getMinRoundTripMillis}. */
  boolean isEstablished() {
    return sampleCount == ESTABLISHED_SAMPLE_COUNT;
  }

  void recordOutcome(boolean isInTime) {
    failureCount = isInTime ? 0 : Math.min(failureCount + 1, MAX_BACKOFF_EXPONENT);
  }

  /**
   * Returns the number of consecutive setpoints that expired or were not answered, up to a limit.
   */
  int getFailureCount() {
    return failureCount;
  }

  boolean isSlow() {
    return isSlow;
  }

  /**
   * Returns whether the link is slow, or its last setpoint expired on a round trip that no window
   * covers.
   */
  boolean isMissingDeadlines() {
    return isSlow || (failureCount > 0 && slowSampleCount > 0);
  }

  boolean needsProbe() {
    return scaledRoundTrip < 0 || slowSampleCount > 0;
  }

  private void updateMinimum(int sampleMillis) {
    minRoundTripMillis = Math.min(minRoundTripMillis, sampleMillis);
    intervalMinMillis = Math.min(intervalMinMillis, sampleMillis);
    if (++intervalSampleCount == MINIMUM_INTERVAL_SAMPLE_COUNT) {
      minRoundTripMillis = intervalMinMillis;
      intervalMinMillis = Integer.MAX_VALUE;
      intervalSampleCount = 0;
    }
  }
}
