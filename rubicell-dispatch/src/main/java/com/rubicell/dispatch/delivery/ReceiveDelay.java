package com.rubicell.dispatch.delivery;

/**
 * Estimates how long all answers currently queue before this gateway reads them, so that a busy
 * gateway does not take its own delay for slow links. Only answers to applied setpoints count,
 * because their delay did no harm. See journal/rolling-restart.md.
 */
final class ReceiveDelay {
  /** The average covers about this many answers, so a few slow links do not move it. */
  private static final int SMOOTHING_COUNT = 1024;

  private static final int VALIDITY_MILLIS = 5000;

  private long scaledDelayMillis;
  private long lastSampleMillis;

  /** Records by how much an answer exceeded its battery's shortest round trip. */
  void recordSample(long excessMillis, long nowMillis) {
    scaledDelayMillis += excessMillis - scaledDelayMillis / SMOOTHING_COUNT;
    lastSampleMillis = nowMillis;
  }

  long getDelayMillis(long nowMillis) {
    return nowMillis - lastSampleMillis < VALIDITY_MILLIS ? scaledDelayMillis / SMOOTHING_COUNT : 0;
  }
}
