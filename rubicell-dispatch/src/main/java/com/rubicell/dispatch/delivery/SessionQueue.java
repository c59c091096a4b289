package com.rubicell.dispatch.delivery;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that need a setpoint outside their region's fan-out: resends, and long links that a
 * fan-out postponed. A session is in the queue at most once.
 */
final class SessionQueue {
  private static final int MAX_POSTPONEMENT_MILLIS = 200;

  private final ArrayDeque<BatterySession> dueSessions = new ArrayDeque<>();
  private final ArrayDeque<BatterySession> postponedSessions = new ArrayDeque<>();
  private long releaseMillis;

  boolean isEmpty() {
    return dueSessions.isEmpty() && postponedSessions.isEmpty();
  }

  void addSession(BatterySession session) {
    if (!session.isQueued) {
      session.isQueued = true;
      dueSessions.addLast(session);
    }
  }

  /**
   * A session loses its turn if a fence has paused its region, so the limit covers all fan-outs
   * since its last setpoint.
   */
  static boolean canPostpone(BatterySession session, long nowMillis) {
    return session.postponedMillis == BatterySession.NO_TIME
        || nowMillis - session.postponedMillis < MAX_POSTPONEMENT_MILLIS;
  }

  void postponeSession(BatterySession session, long nowMillis) {
    if (session.postponedMillis == BatterySession.NO_TIME) {
      session.postponedMillis = nowMillis;
    }
    if (postponedSessions.isEmpty()) {
      releaseMillis = nowMillis + MAX_POSTPONEMENT_MILLIS;
    }
    if (!session.isQueued) {
      session.isQueued = true;
      postponedSessions.addLast(session);
    }
  }

  /** Makes the postponed sessions due, unless they {@code mayWait} and have time left. */
  void releasePostponed(boolean mayWait, long nowMillis) {
    if (!mayWait || nowMillis >= releaseMillis) {
      dueSessions.addAll(postponedSessions);
      postponedSessions.clear();
    }
  }

  @Nullable BatterySession pollDueSession() {
    BatterySession session = dueSessions.pollFirst();
    if (session != null) {
      session.isQueued = false;
    }
    return session;
  }
}
