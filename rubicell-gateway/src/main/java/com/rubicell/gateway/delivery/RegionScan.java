package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.BitSet;
import java.util.Objects;

/** Examines a gateway's sessions in one region, and publishes the resulting roster and totals. */
final class RegionScan {
  /** A setpoint or probe that is not answered in this time is unconfirmed, and is sent again. */
  private static final int ANSWER_TIMEOUT_MILLIS = 2000;

  final GatewayRegion region;

  private final GatewayClock clock;
  private final int windowMillis;
  private final ReportSender reportSender;

  // The full scan in progress.
  private int nextOffset;
  private ScanTotals partialTotals = new ScanTotals();

  RegionScan(
      GatewayRegion region, GatewayClock clock, int windowMillis, ReportSender reportSender) {
    this.region = region;
    this.reportSender = reportSender;
    this.clock = clock;
    this.windowMillis = windowMillis;
  }

  /**
   * Continues a scan of all sessions, and returns how many it examined. Fewer than {@code maxCount}
   * means that the scan is complete.
   */
  int continueFullScan(int maxCount) {
    long nowMillis = clock.getNowMillis();
    for (int count = 0; count < maxCount; count++) {
      int offset = region.getAttachedOffsets().nextSetBit(nextOffset);
      nextOffset = offset + 1;
      if (offset < 0) {
        partialTotals.publishTo(reportSender, region.regionIndex);
        partialTotals = new ScanTotals();
        return count;
      }
      BatterySession session = examineSession(offset, nowMillis);
      long inputMillis = nowMillis - clock.getInputLagMillis();
      if (session.isReporting(inputMillis)) {
        partialTotals.addSession(session, inputMillis, clock.getJournalTimeMillis(nowMillis));
      }
    }
    return maxCount;
  }

  /**
   * Publishes the roster. It examines only batteries that were absent or offline: in a reconnect
   * storm every roster changes in every tick, and each session costs several cache misses.
   */
  void updateRoster() {
    long nowMillis = clock.getNowMillis();
    BitSet rosterOffsets = region.getRosterOffsets();
    int[] offsets = new int[rosterOffsets.cardinality()];
    byte[] states = new byte[offsets.length];
    for (int row = 0, offset = -1; row < offsets.length; row++) {
      offset = rosterOffsets.nextSetBit(offset + 1);
      if (region.stateByOffset[offset] == RegionAvailability.OFFLINE) {
        examineSession(offset, nowMillis);
      }
      offsets[row] = offset;
      states[row] = region.stateByOffset[offset];
    }
    reportSender.setRoster(
        region.regionIndex, new OffsetValues(offsets, states), region.hasNewBattery);
    region.hasRosterChanged = false;
    region.hasNewBattery = false;
  }

  private BatterySession examineSession(int offset, long nowMillis) {
    BatterySession session = Objects.requireNonNull(region.findSession(offset));
    long inputMillis = nowMillis - clock.getInputLagMillis();
    long limitMillis =
        nowMillis
            - session.link.computeInputLagMillis(clock.getInputLagMillis())
            - ANSWER_TIMEOUT_MILLIS
            - windowMillis;
    int attemptCount = session.getAttemptCount();
    session.abandonAttempts(limitMillis);
    if (session.continuations.hasTimedOut(inputMillis)) {
      session.abandonContinuations();
    }
    boolean isProbeUnanswered =
        session.probeSentMillis != BatterySession.NO_TIME && session.probeSentMillis < limitMillis;
    if (isProbeUnanswered) {
      session.probeSentMillis = BatterySession.NO_TIME;
    }
    if (isProbeUnanswered || session.getAttemptCount() < attemptCount) {
      session.link.recordAnswer(
          BatteryLink.Answer.EXPIRED, nowMillis - limitMillis, 0, nowMillis, windowMillis);
    }
    region.stateByOffset[offset] = computeState(session, inputMillis);
    return session;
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
    return roundTripMillis > clock.getRecentWindowMillis()
            || region.isStatusOverdue(session.offset, inputMillis)
        ? RegionAvailability.markDeprioritized(state)
        : state;
  }
}
