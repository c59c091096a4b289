package com.rubicell.gateway.delivery;

import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Loads the state of a session into the CPU's cache; see journal/gateway-cost.md. */
public final class SessionPrefetcher {
  public static final int BATCH_SESSION_COUNT = 64;

  @SuppressWarnings("unused") // The store keeps the compiler from removing the loads.
  private static long prefetchSum;

  private SessionPrefetcher() {}

  /** Loads {@code count} sessions in two passes, so that their cache misses overlap. */
  public static void prefetchSessions(
      @Nullable BatterySession[] sessions, int count, IntUnaryOperator indexSelector) {
    long sum = 0;
    for (int position = 0; position < count; position++) {
      BatterySession session = sessions[indexSelector.applyAsInt(position)];
      sum += session == null ? 0 : prefetchFields(session);
    }
    for (int position = 0; position < count; position++) {
      BatterySession session = sessions[indexSelector.applyAsInt(position)];
      sum += session == null ? 0 : prefetchParts(session);
    }
    prefetchSum = sum;
  }

  /** Reads a field of each cache line of the session's own object, and returns their sum. */
  public static long prefetchFields(BatterySession session) {
    return session.row
        + session.statusMillis
        + session.meteredWatts
        + session.getEnrolment().enrolmentSecond();
  }

  /** Reads a field of each further object that a report needs, and returns their sum. */
  public static long prefetchParts(BatterySession session) {
    SessionTable table = session.region.table;
    return session.getEnrolment().formerRatings().size()
        + session.link.getBootId()
        + session.link.getMinRoundTripMillis()
        + session.state.getServedIndex()
        + session.state.sent.getSetpointIndex()
        + session.state.prefetchParts()
        + (session.monitor.isLimited() ? 1 : 0)
        + session.monitor.outputWatts
        + session.monitor.lastJoules
        + (session.identity.hasConflict(0) ? 1 : 0)
        + table.statusDeadlinesMillis[session.row]
        + table.states[session.row]
        + (table.hasFlag(session.row, SessionTable.IDLE) ? 1 : 0);
  }
}
