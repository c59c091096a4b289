package com.rubicell.dispatch.delivery;

import com.rubicell.model.battery.SetpointView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Keeps a fan-out from running ahead of its receivers, or of a bottleneck on the way to them.
 *
 * <p>A setpoint that waits in a receiver's queue is in flight, so it delays the barrier and may
 * expire. One that waits in the gateway does neither. The last setpoint of each slice serves as a
 * marker, and the fan-out waits while too many markers are overdue. Long links are paced only after
 * setpoints have expired, because their jitter alone does not indicate a shared queue.
 *
 * <p>The limit is strict only while instructions are arriving. Afterwards it tolerates a receiver's
 * short stall, but no more, because the next instruction waits for the whole queue. See
 * journal/setpoint-pacing.md.
 */
final class FanOutPacer {
  private static final int MAX_OVERDUE_COUNT = 3;
  private static final int MAX_SHORT_ROUND_TRIP_MILLIS = 5;
  private static final int LONG_LINK_TOLERANCE_MILLIS = 18;

  /** After a longer round trip, a short link gets the ordinary window. */
  private static final int MAX_STALL_MILLIS = 100;

  /**
   * What a short link's window adds to its round trip while instructions arrive, and afterwards.
   */
  private static final int BURST_MARGIN_MILLIS = 12;

  private static final int QUIET_MARGIN_MILLIS = 32;
  private static final int QUIET_RESEND_MARGIN_MILLIS = 45;

  /** A marker counts for at most this long, so that unreachable batteries cannot stop a fan-out. */
  private static final int MARKER_TIMEOUT_MILLIS = 20;

  /**
   * It counts longer once a later one is answered, because one slow receiver among many gets few
   * markers.
   */
  private static final int OVERTAKEN_MARKER_TIMEOUT_MILLIS = 50;

  /** This long after the last instruction, a marker may be {@link #QUIET_TOLERANCE_MILLIS} late. */
  private static final int QUIET_INTERVAL_MILLIS = 30;

  private static final int QUIET_TOLERANCE_MILLIS = 10;

  /** A fan-out that is this late keeps a minimum rate, so that slow answers cannot hold it up. */
  private static final int LATE_MILLIS = 500;

  /**
   * That rate reaches all of the gateway's batteries in this time. Receivers send statuses at the
   * same rate, so it does not flood them.
   */
  private static final int MAX_PASS_MILLIS = 1000;

  /** The score stays high only while nine in ten established links are short. */
  private static final int LONG_LINK_PENALTY = 9;

  private static final int MAX_SHORT_LINK_SCORE = 1024;

  private record Marker(
      BatterySession session, long setpointIndex, long applyByUptimeMillis, long dueMillis) {
    boolean isAnswered() {
      return session.findAttempt(setpointIndex, applyByUptimeMillis) == null;
    }
  }

  private final List<Marker> markers = new ArrayList<>();
  private long instructionMillis;
  private long nextSliceMillis;
  private long answeredDueMillis;

  /**
   * Whether a marker has timed out with no answer to a later one, so that the shorter margins would
   * only cause expiries.
   */
  private boolean isStalled;

  /** Rises with each setpoint on an established short link, and falls with each on a long one. */
  private int shortLinkScore;

  void recordInstruction(long nowMillis) {
    instructionMillis = nowMillis;
  }

  /**
   * Returns the longest window for a setpoint on {@code link}. Pacing leaves few setpoints in a
   * stalled receiver's queue, so resending them costs less than a barrier that waits for them.
   */
  long computeMaxWindowMillis(BatteryLink link, long nowMillis) {
    if (link.isEstablished()) {
      shortLinkScore =
          Math.clamp(
              shortLinkScore + (isShort(link) ? 1 : -LONG_LINK_PENALTY), 0, MAX_SHORT_LINK_SCORE);
    }
    if (!isShort(link)
        || (!isPresumedShort(link) && link.getLastRoundTripMillis() > MAX_STALL_MILLIS)) {
      return Long.MAX_VALUE;
    }
    long quietMarginMillis =
        isStalled || link.getFailureCount() > 0
            ? QUIET_RESEND_MARGIN_MILLIS
            : false ? 20 : QUIET_MARGIN_MILLIS;
    long marginMillis = isStalled || isQuiet(nowMillis) ? quietMarginMillis : BURST_MARGIN_MILLIS;
    // One expiry indicates a stall, and only a second one a slower link.
    return Math.max(
            estimateMinRoundTripMillis(link) + marginMillis,
            isPresumedShort(link) ? 0 : link.getRoundTripMillis() * 3L / 2)
        << Math.max(0, link.getFailureCount() - 1);
  }

  /** Records a slice to {@code setpointCount} of the gateway's {@code sessionCount} batteries. */
  void recordSlice(long setpointCount, int sessionCount, long nowMillis) {
    nextSliceMillis =
        nowMillis + Math.ceilDiv(setpointCount * MAX_PASS_MILLIS, Math.max(1, sessionCount));
  }

  /** Records the setpoint that ended a slice. */
  void addMarker(
      BatterySession session, SetpointView setpoint, long nowMillis, boolean pacesLongLinks) {
    BatteryLink link = session.link;
    if (isShort(link) || (pacesLongLinks && !link.needsProbe())) {
      long dueMillis =
          nowMillis
              + estimateMinRoundTripMillis(link)
              + (isShort(link) ? 0 : LONG_LINK_TOLERANCE_MILLIS);
      markers.add(
          new Marker(session, setpoint.setpointIndex(), setpoint.applyByUptimeMillis(), dueMillis));
    }
  }

  /** {@code lateMillis} is the time since the most urgent fan-out was due. */
  boolean isCongested(long nowMillis, long lateMillis) {
    long overdueMillis = isQuiet(nowMillis) ? nowMillis - QUIET_TOLERANCE_MILLIS : nowMillis;
    removeFinishedMarkers(overdueMillis);
    return (lateMillis < LATE_MILLIS || nowMillis < nextSliceMillis)
        && markers.size() >= MAX_OVERDUE_COUNT
        && markers.stream().filter(marker -> marker.dueMillis() <= overdueMillis).count()
            >= MAX_OVERDUE_COUNT;
  }

  private void removeFinishedMarkers(long overdueMillis) {
    for (Iterator<Marker> iterator = markers.iterator(); iterator.hasNext(); ) {
      Marker marker = iterator.next();
      boolean isOvertaken = marker.dueMillis() < answeredDueMillis;
      int timeoutMillis = isOvertaken ? OVERTAKEN_MARKER_TIMEOUT_MILLIS : MARKER_TIMEOUT_MILLIS;
      if (marker.isAnswered()) {
        answeredDueMillis = Math.max(answeredDueMillis, marker.dueMillis());
        isStalled = false;
        iterator.remove();
      } else if (overdueMillis - marker.dueMillis() >= timeoutMillis) {
        isStalled |= !isOvertaken;
        iterator.remove();
      }
    }
  }

  /** Returns whether instructions have stopped arriving. */
  boolean isQuiet(long nowMillis) {
    return nowMillis - instructionMillis >= QUIET_INTERVAL_MILLIS;
  }

  /**
   * Setpoints in flight in every region would delay each instruction of a burst, so only a late
   * fan-out may then leave its order.
   */
  boolean allowsAnyOrder(long nowMillis, long lateMillis) {
    return isQuiet(nowMillis) || lateMillis >= LATE_MILLIS;
  }

  private boolean isShort(BatteryLink link) {
    return estimateMinRoundTripMillis(link) <= MAX_SHORT_ROUND_TRIP_MILLIS;
  }

  private int estimateMinRoundTripMillis(BatteryLink link) {
    return isPresumedShort(link) ? 0 : link.getMinRoundTripMillis();
  }

  /**
   * A reconnect storm inflates a new link's first round trips, so among short links it starts as
   * one. If that is wrong, its first setpoints expire and are sent again.
   */
  private boolean isPresumedShort(BatteryLink link) {
    return !link.isEstablished() && shortLinkScore > MAX_SHORT_LINK_SCORE / 2;
  }
}
