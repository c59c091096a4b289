package com.rubicell.gateway.delivery;

/** Loads the state of a session into the CPU's cache; see journal/gateway-cost.md. */
public final class SessionPrefetcher {
  private SessionPrefetcher() {}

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
        + session.monitor.outputWatts
        + session.monitor.lastJoules
        + (session.identity.hasConflict(0) ? 1 : 0)
        + table.statusDeadlinesMillis[session.row]
        + table.states[session.row];
  }
}
