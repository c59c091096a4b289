package com.rubicell.gateway.delivery;

import java.util.ArrayDeque;

/**
 * Limits the setpoints in flight on a connection that several batteries share, so that they do not
 * expire in its queue. There is no limit until they do. The size then follows from how long a known
 * number of setpoints took; see journal/connection-window.md.
 */
final class ConnectionWindow {
  private static final int MIN_SIZE = 4;

  /** A round trip without a measurable queue multiplies the size by this. */
  private static final int MAX_GROWTH_FACTOR = 4;

  /** The least round trip rises by 1 ms for each such time with answers, as a route may change. */
  private static final int AGING_INTERVAL_MILLIS = 250;

  /** The sessions whose setpoints wait for room, in the order of their arrival. */
  final ArrayDeque<BatterySession> waitingSessions = new ArrayDeque<>(0);

  /** Whether the {@link FanOutScheduler} lists this window. */
  boolean isListed;

  int sessionCount;
  int inFlightCount;

  private int size = Integer.MAX_VALUE;
  private int minRoundTripMillis = Short.MAX_VALUE;
  private long agingMillis;
  private long reductionMillis = SessionTiming.NO_TIME;

  /** In a gateway's backlog, the answers that would make room have probably arrived already. */
  boolean hasRoom(long gatewayLagMillis) {
    return inFlightCount < size || gatewayLagMillis >= BatteryLink.BACKLOG_LAG_MILLIS;
  }

  /** Returns whether the connection's queue, and not its distance, decides its round trips. */
  boolean isLimited() {
    return size < sessionCount;
  }

  void recordRoundTrip(long roundTripMillis, long nowMillis) {
    if (nowMillis - agingMillis >= AGING_INTERVAL_MILLIS) {
      agingMillis = nowMillis;
      minRoundTripMillis++;
    }
    minRoundTripMillis = (int) Math.min(minRoundTripMillis, roundTripMillis);
  }

  /**
   * Records a setpoint that arrived in time. {@code position} is the number in flight when it was
   * sent, itself included.
   */
  void recordDelivery(int position, long roundTripMillis, int windowMillis) {
    // A short queue is measured too coarsely to predict a long one.
    if (position > size / 2) {
      size = Math.max(size, computeSize(position, roundTripMillis, windowMillis));
    }
  }

  /**
   * Records a setpoint that expired again, or got no answer, while it still counts as in flight.
   * {@code inputLagMillis} of the time since {@code sentMillis} may be the gateway's own.
   */
  void recordLoss(long sentMillis, long inputLagMillis, long nowMillis, int windowMillis) {
    int newSize = computeSize(inFlightCount, nowMillis - sentMillis - inputLagMillis, windowMillis);
    // The setpoints that left before a reduction say nothing about the new size.
    if (sentMillis > reductionMillis && newSize < inFlightCount) {
      size = Math.min(size, Math.max(MIN_SIZE, newSize));
      reductionMillis = nowMillis;
    }
  }

  /**
   * Returns how many setpoints use half of the time that a deadline leaves for queueing, given that
   * {@code setpointCount} took {@code roundTripMillis}.
   */
  private int computeSize(int setpointCount, long roundTripMillis, int windowMillis) {
    int targetMillis =
        Math.max(
            RoundTripEstimate.MARGIN_MILLIS,
            (BatteryLink.computeMaxWindowMillis(windowMillis) - minRoundTripMillis) / 2);
    long queueMillis =
        Math.max(roundTripMillis - minRoundTripMillis, targetMillis / MAX_GROWTH_FACTOR);
    return (int) ((long) setpointCount * targetMillis / queueMillis);
  }
}
