package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Objects;

/**
 * Applies each session's timeouts, updates its availability and adds it to its region's totals,
 * once in each interval of those totals. It does so when the battery reports, because the session
 * is then in the CPU's cache. Only batteries that have not reported are visited at the interval's
 * end.
 */
final class SessionExaminer {
  private final GatewayClock clock;
  private final int windowMillis;

  SessionExaminer(GatewayClock clock, int windowMillis) {
    this.clock = clock;
    this.windowMillis = windowMillis;
  }

  void examineIfDue(BatterySession session, long nowMillis) {
    if (!session.region.table.hasFlag(session.row, SessionTable.EXAMINED)) {
      session.region.table.setFlags(session.row, SessionTable.EXAMINED);
      updateState(session, nowMillis);
      long inputMillis = nowMillis - clock.getInputLagMillis();
      if (session.isReporting(inputMillis)) {
        session.region.totals.addSession(
            session, inputMillis, clock.getJournalTimeMillis(nowMillis));
      }
    }
  }

  /**
   * Examines the sessions that the region's totals lack, and returns their number. Fewer than
   * {@code maxCount} means that the totals are complete.
   */
  int examineRemainingSessions(GatewayRegion region, int maxCount) {
    long nowMillis = clock.getNowMillis();
    region.totals.isCompleting = true;
    SessionTable table = region.table;
    int count = 0;
    for (int row = 0; row < table.getRowCount() && count < maxCount; row++) {
      if (table.hasFlag(row, SessionTable.SUSPENDED)) {
        region.withdrawIfSilent(row, nowMillis);
      } else if (table.getFlags(row, SessionTable.EXAMINED | SessionTable.ATTACHED)
          == SessionTable.ATTACHED) {
        examineIfDue(Objects.requireNonNull(table.findSession(row)), nowMillis);
        count++;
      }
    }
    return count;
  }

  /** Returns the region's states. It first examines the batteries that were absent or offline. */
  OffsetValues createRoster(GatewayRegion region) {
    long nowMillis = clock.getNowMillis();
    SessionTable table = region.table;
    int[] rows = table.sortRowsByOffset(region.getRosterRows()::get);
    byte[] states = new byte[rows.length];
    for (int index = 0; index < rows.length; index++) {
      if (table.states[rows[index]] == RegionAvailability.OFFLINE) {
        updateState(Objects.requireNonNull(table.findSession(rows[index])), nowMillis);
      }
      states[index] = table.states[rows[index]];
    }
    return new OffsetValues(table.selectOffsets(rows), states);
  }

  private void updateState(BatterySession session, long nowMillis) {
    long inputMillis = nowMillis - clock.getInputLagMillis();
    long limitMillis =
        nowMillis
            - session.link.computeInputLagMillis(clock.getInputLagMillis())
            - SessionTiming.ANSWER_TIMEOUT_MILLIS
            - windowMillis;
    boolean isSetpointUnanswered = session.state.recordAnswerTimeout(limitMillis);
    if (isSetpointUnanswered) {
      session.link.recordRefusedSetpoint(limitMillis, clock.getInputLagMillis(), nowMillis);
    }
    if (session.state.hasContinuationBefore(inputMillis - DeliveryTiming.DEPRIORITIZATION_MILLIS)) {
      session.state.recordContinuationTimeout();
    }
    boolean isProbeUnanswered =
        session.probeSentMillis != SessionTiming.NO_TIME && session.probeSentMillis < limitMillis;
    if (isProbeUnanswered) {
      session.probeSentMillis = SessionTiming.NO_TIME;
    }
    if (isProbeUnanswered || isSetpointUnanswered) {
      session.link.recordAnswer(
          BatteryLink.Answer.EXPIRED, nowMillis - limitMillis, 0, 0, nowMillis, windowMillis);
    }
    session.region.table.states[session.row] = computeState(session, inputMillis);
  }

  /**
   * Returns whether the battery's first own use has yet to be passed to the {@link ReportSender}.
   * One that follows a setpoint from before own use was journaled cannot be measured.
   */
  private static boolean isAwaitingOwnUse(BatterySession session) {
    SessionTable table = session.region.table;
    if (!table.hasFlag(session.row, SessionTable.AWAITS_OWN_USE)) {
      return false;
    }
    if (session.readingInstructionIndex != 0) {
      table.clearFlags(session.row, SessionTable.AWAITS_OWN_USE);
      return false;
    }
    session.startMeasurement();
    return true;
  }

  /** Late grants cost only the links that no longer fit in what remains of their window. */
  private byte computeState(BatterySession session, long inputMillis) {
    // Its readings would be refused as before_enrolment.
    if (clock.hasReceivedGrant()
        && session.getEnrolment().enrolmentSecond() > clock.getGrantJournalTimeMillis() / 1000) {
      return RegionAvailability.OFFLINE;
    }
    byte state = session.computeAvailability(inputMillis);
    int roundTripMillis = session.link.getLeastWindowMillis(windowMillis);
    if (RegionAvailability.isAvailable(state) && roundTripMillis > clock.getLastingWindowMillis()) {
      return RegionAvailability.SLOW_LINK;
    }
    if (RegionAvailability.isAvailable(state) && isAwaitingOwnUse(session)) {
      return RegionAvailability.OFFLINE;
    }
    return roundTripMillis > clock.getRecentWindowMillis()
            || session.region.isStatusOverdue(session.row, inputMillis)
        ? RegionAvailability.markDeprioritized(state)
        : state;
  }
}
