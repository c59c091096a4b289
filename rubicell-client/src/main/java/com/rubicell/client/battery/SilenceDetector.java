package com.rubicell.client.battery;

/**
 * Finds a gateway that has stopped, before the response timeout does. A gateway that answers a
 * PINGREQ is running, and whatever delays its PUBACKs may affect all gateways. A healthy connection
 * needs no extra packet. See journal/site-loss.md.
 */
final class SilenceDetector {
  /** A gateway may batch PUBACKs for 3 s, and the rest covers jitter. */
  private static final int MAX_SILENCE_MILLIS = 3250;

  /** A hub's PUBACKs are never batched. One follows each report, and may miss one upload. */
  private static final int MAX_HUB_SILENCE_MILLIS = 1600;

  /** Half of the keep-alive, for a connection on which no message awaits an answer. */
  private static final int MAX_IDLE_MILLIS = 10_000;

  /** Covers a round trip of 200 ms with two retransmissions. */
  private static final int PING_TIMEOUT_MILLIS = 1000;

  private long sinceMillis;
  private boolean hasPinged;

  void recordInput(long nowMillis) {
    sinceMillis = nowMillis;
    hasPinged = false;
  }

  void recordPing(long nowMillis) {
    sinceMillis = nowMillis;
    hasPinged = true;
  }

  boolean hasPinged() {
    return hasPinged;
  }

  /** Returns the time of the last input, or of the PINGREQ that has had none since. */
  long getSinceMillis() {
    return sinceMillis;
  }

  /** Returns when a PINGREQ is due or, after one, when its answer is overdue. */
  long computeDeadlineMillis(long roundTripMillis, boolean expectsResponse, boolean isHub) {
    int responseMillis = isHub ? MAX_HUB_SILENCE_MILLIS : MAX_SILENCE_MILLIS;
    int silenceMillis = expectsResponse ? responseMillis : MAX_IDLE_MILLIS;
    return sinceMillis
        + (hasPinged ? Math.max(PING_TIMEOUT_MILLIS, 2 * roundTripMillis) : silenceMillis);
  }
}
