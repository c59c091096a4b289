package com.rubicell.gateway.delivery;

import java.util.Arrays;

/**
 * Limits a gateway's setpoint rate to what the path to its batteries has been seen to carry. It
 * counts only batteries with a connection of their own; a hub has a {@link ConnectionWindow}.
 *
 * <p>Setpoints that queue at a shared bottleneck expire and are sent again into the same queue, so
 * without a limit a path with three times the mean load collapses. TCP does not prevent that,
 * because each connection carries only one packet. There is no limit until many setpoints expire.
 * See journal/congestion.md.
 */
final class SendLimiter {
  private static final int INTERVAL_MILLIS = 100;
  private static final int HISTORY_INTERVAL_COUNT = 20;
  private static final int MIN_ANSWER_COUNT = 64;

  /** An interval is congested if one in this many answers is an expiry. */
  private static final int THRESHOLD_DIVISOR = 4;

  private static final int MAX_CREDIT_MILLIS = 5;
  private static final int UNLIMITED = Integer.MAX_VALUE;

  private final int[] answerCountHistory = new int[HISTORY_INTERVAL_COUNT];
  private long intervalNumber;
  private int answerCount;

  private int expiredCount;

  private boolean hasWaited;

  /** Windows allow for a queue, so expiries show it only once it is long. */
  private boolean hasQueue;

  private long setpointsPerInterval = UNLIMITED;
  private long bottleneckCount;
  private long nextSendNanos;

  void recordAnswer(boolean isExpired, int queueDelayMillis, long nowMillis) {
    advanceInterval(nowMillis);
    answerCount++;
    hasQueue |= queueDelayMillis > RoundTripEstimate.MARGIN_MILLIS;
    expiredCount += isExpired ? 1 : 0;
  }

  /** {@code connectionCount} is the number of batteries with a connection of their own. */
  void recordSent(int connectionCount, long nowMillis) {
    advanceInterval(nowMillis);
    // The path carries a status from every battery each second, so no fan-out needs to take longer.
    setpointsPerInterval =
        Math.max(
            setpointsPerInterval,
            Math.max(
                MIN_ANSWER_COUNT,
                connectionCount / (SessionTiming.STATUS_INTERVAL_MILLIS / INTERVAL_MILLIS)));
    nextSendNanos =
        Math.max(nextSendNanos, (nowMillis - MAX_CREDIT_MILLIS) * 1_000_000)
            + INTERVAL_MILLIS * 1_000_000L / setpointsPerInterval;
  }

  boolean mustWait(long nowMillis) {
    boolean isAhead = nextSendNanos > nowMillis * 1_000_000;
    hasWaited |= isAhead;
    return isAhead;
  }

  private void advanceInterval(long nowMillis) {
    if (nowMillis / INTERVAL_MILLIS != intervalNumber) {
      finishInterval(nowMillis);
    }
  }

  private void finishInterval(long nowMillis) {
    answerCountHistory[(int) (intervalNumber % HISTORY_INTERVAL_COUNT)] = answerCount;
    // Behind a standing queue, answers arrive at the bottleneck's rate. The recent maximum is used,
    // because the first and last intervals of a fan-out have fewer.
    long capacity = Arrays.stream(answerCountHistory).max().orElseThrow();
    // Expiries are compared with the capacity, because the last answers of a fan-out are all late.
    if (answerCount >= MIN_ANSWER_COUNT && expiredCount * (long) THRESHOLD_DIVISOR >= capacity) {
      bottleneckCount = capacity;
      setpointsPerInterval = Math.min(setpointsPerInterval, capacity) * 7 / 8;
    } else if (hasWaited && hasQueue) {
      bottleneckCount = capacity;
      setpointsPerInterval = Math.min(setpointsPerInterval, capacity);
    } else if (hasWaited) {
      // As in TCP CUBIC, the limit grows most slowly near the rate of the last congestion.
      setpointsPerInterval +=
          Math.min(setpointsPerInterval / 8, Math.abs(setpointsPerInterval - bottleneckCount) / 4)
              + 1
              + bottleneckCount / 128;
    }
    intervalNumber = nowMillis / INTERVAL_MILLIS;
    answerCount = 0;
    expiredCount = 0;
    hasWaited = false;
    hasQueue = false;
  }
}
