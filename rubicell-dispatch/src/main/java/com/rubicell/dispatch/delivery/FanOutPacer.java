package com.rubicell.dispatch.delivery;

import com.rubicell.model.battery.SetpointView;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a fan-out from running ahead of nearby receivers, such as hubs on the same network.
 *
 * <p>A setpoint that waits in a receiver's queue is in flight, so it delays the barrier and may
 * expire. One that waits in the gateway does neither. The last setpoint of each slice serves as a
 * marker, and the fan-out waits while too many markers are overdue. Long links are not paced,
 * because their jitter does not indicate a shared queue.
 *
 * <p>The limit is strict only while instructions are arriving. Afterwards it must only prevent
 * expiry, and one receiver's short stall does not hold up the others. See
 * journal/setpoint-pacing.md.
 */
final class FanOutPacer {
  private static final int MAX_OVERDUE_COUNT = 3;
  private static final int MAX_ROUND_TRIP_MILLIS = 5;

  /** A marker counts for at most this long, so that unreachable batteries cannot stop a fan-out. */
  private static final int MARKER_TIMEOUT_MILLIS = 20;

  /** This long after the last instruction, a marker may be {@link #QUIET_TOLERANCE_MILLIS} late. */
  private static final int QUIET_INTERVAL_MILLIS = 20;

  private static final int QUIET_TOLERANCE_MILLIS = 15;

  private record Marker(
      BatterySession session, long setpointIndex, long applyByUptimeMillis, long dueMillis) {
    boolean isAnswered() {
      return session.findAttempt(setpointIndex, applyByUptimeMillis) == null;
    }
  }

  private final List<Marker> markers = new ArrayList<>();
  private long instructionMillis;

  void recordInstruction(long nowMillis) {
    instructionMillis = nowMillis;
  }

  /** Records the setpoint that ended a slice. */
  void addMarker(BatterySession session, SetpointView setpoint, long nowMillis) {
    int roundTripMillis = session.link.getMinRoundTripMillis();
    if (roundTripMillis <= MAX_ROUND_TRIP_MILLIS) {
      markers.add(
          new Marker(
              session,
              setpoint.setpointIndex(),
              setpoint.applyByUptimeMillis(),
              nowMillis + roundTripMillis));
    }
  }

  boolean isCongested(long nowMillis) {
    boolean isQuiet = nowMillis - instructionMillis >= QUIET_INTERVAL_MILLIS;
    long overdueMillis = isQuiet ? nowMillis - QUIET_TOLERANCE_MILLIS : nowMillis;
    markers.removeIf(
        marker ->
            marker.isAnswered() || overdueMillis - marker.dueMillis() >= MARKER_TIMEOUT_MILLIS);
    return markers.size() >= MAX_OVERDUE_COUNT
        && markers.stream().filter(marker -> marker.dueMillis() <= overdueMillis).count()
            >= MAX_OVERDUE_COUNT;
  }
}
