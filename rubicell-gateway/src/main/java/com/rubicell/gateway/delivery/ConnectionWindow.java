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

  private int inFlightCount;

  /** The most in flight since the last timely answer. A late answer may follow its timeout. */
  private int peakInFlightCount;

  private int size = Integer.MAX_VALUE;

  /** The most that have arrived together in the target time, which undoes a needless reduction. */
  private int provenSize;

  private int minRoundTripMillis = Short.MAX_VALUE;
  private long agingMillis;

  private long reductionMillis = SessionTiming.NO_TIME;

  // The last sent of the setpoints that have arrived in time.
  private long deliveredSentMillis = SessionTiming.NO_TIME;
  private int deliveredPosition;

  /** In a gateway's backlog, the answers that would make room have probably arrived already. */
  boolean hasRoom(long gatewayLagMillis) {
    return inFlightCount < size || gatewayLagMillis >= BatteryLink.BACKLOG_LAG_MILLIS;
  }

  /** Returns whether the connection's queue, and not its distance, decides its round trips. */
  boolean isLimited() {
    return size < sessionCount;
  }

  /** Returns the setpoint's position, which is the number in flight with it. */
  int addSetpoint() {
    peakInFlightCount = Math.max(peakInFlightCount, ++inFlightCount);
    return inFlightCount;
  }

  void removeSetpoint() {
    inFlightCount--;
  }

  void recordRoundTrip(long roundTripMillis, long nowMillis) {
    if (nowMillis - agingMillis >= AGING_INTERVAL_MILLIS) {
      agingMillis = nowMillis;
      minRoundTripMillis++;
    }
    minRoundTripMillis = (int) Math.min(minRoundTripMillis, roundTripMillis);
  }

  /** Returns whether a later setpoint has arrived in time, so that no queue delayed this one. */
  boolean isOvertaken(int position, long sentMillis) {
    return sentMillis < deliveredSentMillis
        || (sentMillis == deliveredSentMillis && position < deliveredPosition);
  }

  /** Records a setpoint that arrived in time. */
  void recordDelivery(int position, long sentMillis, long nowMillis, int windowMillis) {
    if (!isOvertaken(position, sentMillis)) {
      deliveredSentMillis = sentMillis;
      deliveredPosition = position;
    }
    peakInFlightCount = inFlightCount;
    // A short queue is measured too coarsely to predict a long one.
    boolean fillsWindow = position > size / 2;
    if (!fillsWindow && position <= provenSize) {
      return;
    }
    int newSize = computeSize(position, nowMillis - sentMillis, windowMillis);
    if (fillsWindow) {
      if (newSize >= MAX_GROWTH_FACTOR * position && provenSize > newSize) {
        newSize = provenSize;
        provenSize = 0;
      }
      size = Math.max(size, newSize);
    }
    provenSize = Math.max(provenSize, Math.min(position, newSize));
  }

  /** {@code inputLagMillis} of the time since {@code sentMillis} may be the gateway's own. */
  void recordExpiry(long sentMillis, long inputLagMillis, long nowMillis, int windowMillis) {
    int newSize =
        Math.max(
            MIN_SIZE,
            computeSize(peakInFlightCount, nowMillis - sentMillis - inputLagMillis, windowMillis));
    // The setpoints that left before a reduction say nothing about the new size.
    if (sentMillis > reductionMillis && newSize < peakInFlightCount) {
      size = Math.min(size, newSize);
      reductionMillis = nowMillis;
      peakInFlightCount = 0;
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
    long queueMillis = roundTripMillis - minRoundTripMillis;
    return queueMillis * MAX_GROWTH_FACTOR <= targetMillis
        ? MAX_GROWTH_FACTOR * setpointCount
        : (int) ((long) setpointCount * targetMillis / queueMillis);
  }
}
