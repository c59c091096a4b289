package com.rubicell.gateway.delivery;

/**
 * The least and the typical round trip of a link, and the window that a setpoint needs on it. A
 * sample counts for no more than that window, so a late packet costs one resend and does not
 * lengthen later windows.
 */
final class RoundTripEstimate {
  /** Covers scheduling delay in the gateway and the battery, and rounding of the uptime mapping. */
  static final int MARGIN_MILLIS = 12;

  /** The mean covers about this many samples, and the minimum one to two times as many. */
  private static final int HISTORY_SAMPLE_COUNT = 16;

  /** The mean is kept in units of 1/64 ms. */
  private static final int SCALE = 64;

  private int sampleCount;
  private int minMillis;
  private int intervalMinMillis;
  private int scaledMean;

  void recordSample(int sampleMillis) {
    // Samples that were taken during a reconnect storm say nothing about the link.
    if (sampleCount == 0 || 3 * sampleMillis / 2 + MARGIN_MILLIS < minMillis) {
      restartFrom(sampleMillis);
      return;
    }
    int clippedMillis = Math.min(sampleMillis, getWindowMillis());
    sampleCount++;
    scaledMean +=
        (SCALE * clippedMillis - scaledMean) / Math.min(sampleCount, HISTORY_SAMPLE_COUNT);
    minMillis = Math.min(minMillis, sampleMillis);
    intervalMinMillis = Math.min(intervalMinMillis, sampleMillis);
    if (sampleCount % HISTORY_SAMPLE_COUNT == 0) {
      minMillis = intervalMinMillis;
      intervalMinMillis = Integer.MAX_VALUE;
      sampleCount = HISTORY_SAMPLE_COUNT;
    }
  }

  /** Discards all samples but one, and assumes mild jitter until more arrive. */
  void restartFrom(int sampleMillis) {
    sampleCount = 1;
    minMillis = sampleMillis;
    intervalMinMillis = sampleMillis;
    scaledMean = SCALE * sampleMillis * 9 / 8;
  }

  /** Returns the number of samples, or at least 16 if there were more. */
  int getSampleCount() {
    return sampleCount;
  }

  /** Returns the least recent round trip, or 0 before the first sample. */
  int getMinMillis() {
    return minMillis;
  }

  /**
   * Returns a whole round trip, because the uptime mapping lags by the upstream delay, plus five
   * times the mean jitter of one direction. Exponential jitter exceeds that for 0.7% of packets.
   */
  int getWindowMillis() {
    return minMillis
        + Math.max(0, scaledMean - SCALE * minMillis) * 5 / (2 * SCALE)
        + MARGIN_MILLIS;
  }
}
