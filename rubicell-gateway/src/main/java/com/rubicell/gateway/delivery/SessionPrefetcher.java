package com.rubicell.gateway.delivery;

import org.jspecify.annotations.Nullable;

/** Loads the state of a session into the CPU's cache; see journal/gateway-cost.md. */
public final class SessionPrefetcher {
  public static final int BATCH_SESSION_COUNT = 64;

  @SuppressWarnings("unused") // The store keeps the compiler from removing the loads.
  private static long prefetchSum;

  private SessionPrefetcher() {}

  /** Loads what a command needs of the sessions at the first {@code count} of {@code indexes}. */
  static void prefetchForCommands(@Nullable BatterySession[] sessions, int[] indexes, int count) {
    prefetchForAnswers(sessions, indexes, count);
    long sum = 0;
    for (int position = 0; position < count; position++) {
      BatterySession session = sessions[indexes[position]];
      sum +=
          session == null
              ? 0
              : session.getEnrolment().retirementSecond()
                  + prefetchMonitor(session.monitor)
                  + session.region.table.prefetchRow(session.row);
    }
    prefetchSum = sum;
  }

  /** As {@link #prefetchForCommands}, for confirmations. */
  public static void prefetchForAnswers(
      @Nullable BatterySession[] sessions, int[] indexes, int count) {
    long sum = 0;
    for (int position = 0; position < count; position++) {
      BatterySession session = sessions[indexes[position]];
      sum +=
          session == null
              ? 0
              : session.row
                  + session.statusMillis
                  + session.link.getBootId()
                  + session.state.getServedIndex();
    }
    for (int position = 0; position < count; position++) {
      BatterySession session = sessions[indexes[position]];
      sum +=
          session == null
              ? 0
              : session.link.getMinRoundTripMillis()
                  + session.state.sent.getSetpointIndex()
                  + session.state.prefetchLists();
    }
    prefetchSum = sum;
  }

  private static long prefetchMonitor(ResponseMonitor monitor) {
    return (monitor.isLimited() ? 1L : 0L) + monitor.outputWatts + monitor.lastJoules;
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
        + session.state.prefetchLists()
        + prefetchMonitor(session.monitor)
        + (session.identity.hasConflict(0) ? 1 : 0)
        + table.statusDeadlinesMillis[session.row]
        + table.states[session.row]
        + session.region.totals.meteredWatts
        + (table.hasFlag(session.row, SessionTable.IDLE) ? 1 : 0);
  }
}
