package com.rubicell.gateway.delivery;

/**
 * The delay that a burst adds to all of a gateway's round trips, in the gateway or on a shared
 * path.
 *
 * <p>It says nothing about any link. Counted as jitter, it would lengthen the windows of the next
 * bursts, and so their acknowledgements. It is instead added to every window while it is measured.
 * A delay that lasts is left to the links' estimates, as in CoDel (RFC 8289). See
 * journal/acknowledgement-tail.md.
 */
final class QueueDelay {
  /** Of this many connections' answers, one has almost no jitter of its own. */
  private static final int ROUND_CONNECTION_COUNT = 16;

  private static final int INTERVAL_MILLIS = SessionTiming.ANSWER_TIMEOUT_MILLIS;

  private int roundMinMillis = Integer.MAX_VALUE;
  private int connectionCount;
  private long roundEndMillis;
  private int intervalMinMillis;
  private int previousIntervalMinMillis;
  private int delayMillis;

  /** {@code excessMillis} is the round trip less the link's least one. */
  void recordAnswer(int excessMillis, boolean isFirstInPacket, long nowMillis) {
    roundMinMillis = Math.clamp(excessMillis, 0, roundMinMillis);
    if (isFirstInPacket && ++connectionCount == ROUND_CONNECTION_COUNT) {
      if (nowMillis / INTERVAL_MILLIS != roundEndMillis / INTERVAL_MILLIS) {
        previousIntervalMinMillis = intervalMinMillis;
        intervalMinMillis = roundMinMillis;
      }
      intervalMinMillis = Math.min(intervalMinMillis, roundMinMillis);
      delayMillis = roundMinMillis - Math.min(intervalMinMillis, previousIntervalMinMillis);
      roundEndMillis = nowMillis;
      roundMinMillis = Integer.MAX_VALUE;
      connectionCount = 0;
    }
  }

  /** Assumes that the queue has drained since the last round. */
  int getDelayMillis(long nowMillis) {
    return (int) Math.max(0, delayMillis - (nowMillis - roundEndMillis));
  }
}
