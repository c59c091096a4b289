package com.rubicell.dispatch.delivery;

import java.util.Arrays;

/**
 * Limits a gateway's setpoint rate to what the path to its batteries has been seen to carry.
 *
 * <p>Setpoints that queue at a shared bottleneck expire and are sent again into the same queue, so
 * without a limit a path with three times the mean load collapses. TCP does not prevent that,
 * because each connection carries only one packet. There is no limit until many setpoints expire.
 * See journal/congestion.md.
 */
final class CongestionControl {
  private static final int INTERVAL_MILLIS = 100;
  private static final int HISTORY_INTERVAL_COUNT = 20;
  private static final int MIN_ANSWER_COUNT = 64;

  /** An interval is congested if one in this many answers is an expiry, and likewise for delay. */
  private static final int THRESHOLD_DIVISOR = 4;

  /**
   * One expiry in this many answers of an interval indicates a bottleneck for the next 10 minutes.
   */
  private static final int BOTTLENECK_DIVISOR = 16;

  private static final int BOTTLENECK_DURATION_MILLIS = 600_000;

  /** An answer is delayed if it takes this much longer than its battery's shortest round trip. */
  private static final int DELAY_MILLIS = 25;

  private static final int MAX_CREDIT_MICROS = 5_000;
  private static final int UNLIMITED = Integer.MAX_VALUE;

  private final int[] answerCountHistory = new int[HISTORY_INTERVAL_COUNT];
  private long intervalNumber;
  private int statusCount;
  int deferredCount, lastDeferred;
  private int answerCount;
  private int delayedCount;
  private int expiredCount;
  private boolean hasWaited;
  private long setpointsPerInterval = UNLIMITED;
  private long nextSendMicros;
  private long bottleneckUntilMillis;

  void recordStatus(long nowMillis) {
    advanceInterval(nowMillis);
    statusCount++;
  }

  void recordAnswer(boolean isExpired, long queueingMillis, long nowMillis) {
    advanceInterval(nowMillis);
    answerCount++;
    delayedCount += queueingMillis >= DELAY_MILLIS ? 1 : 0;
    expiredCount += isExpired ? 1 : 0;
  }

  void recordSent(long setpointCount, long nowMillis) {
    nextSendMicros =
        Math.max(nextSendMicros, nowMillis * 1000 - MAX_CREDIT_MICROS)
            + setpointCount * INTERVAL_MILLIS * 1000 / setpointsPerInterval;
  }

  boolean suspectsBottleneck(long nowMillis) {
    return nowMillis < bottleneckUntilMillis;
  }

  boolean mustWait(long nowMillis) {
    boolean isAhead = nextSendMicros > nowMillis * 1000;
    hasWaited |= isAhead;
    return isAhead;
  }

  private void advanceInterval(long nowMillis) {
    if (nowMillis / INTERVAL_MILLIS == intervalNumber) {
      return;
    }
    answerCountHistory[(int) (intervalNumber % HISTORY_INTERVAL_COUNT)] = answerCount;
    // Behind a standing queue, answers arrive at the bottleneck's rate. The recent maximum is used,
    // so that one slow hub does not limit the others.
    long capacity = Arrays.stream(answerCountHistory).max().orElseThrow();
    boolean hasSample = answerCount >= MIN_ANSWER_COUNT;
    if (hasSample
        && expiredCount * BOTTLENECK_DIVISOR
            >= answerCount + Math.max(deferredCount, lastDeferred)) {
      bottleneckUntilMillis = nowMillis + BOTTLENECK_DURATION_MILLIS;
    }
    if (hasSample
        && expiredCount * THRESHOLD_DIVISOR
            >= answerCount + Math.max(deferredCount, lastDeferred)) {
      setpointsPerInterval = capacity * 7 / 8;
    } else if (hasWaited) {
      // Delay may be mere jitter, so it only slows the growth.
      boolean isDelayed = hasSample && delayedCount * THRESHOLD_DIVISOR >= answerCount;
      setpointsPerInterval =
          Math.min(isDelayed ? capacity * 33 / 32 : UNLIMITED, setpointsPerInterval * 9 / 8);
    }
    // The path carries a status from every battery each second, so no fan-out needs to take longer.
    setpointsPerInterval = Math.max(setpointsPerInterval, statusCount);
    intervalNumber = nowMillis / INTERVAL_MILLIS;
    statusCount = 0;
    lastDeferred = deferredCount;
    deferredCount = 0;
    answerCount = 0;
    delayedCount = 0;
    expiredCount = 0;
    hasWaited = false;
  }
}
