package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.PackedOffsets;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/** Examines a gateway's sessions in one region, and holds the resulting roster and totals. */
final class RegionScan {
  /** A setpoint or probe that is not answered in this time is unconfirmed, and is sent again. */
  private static final int ANSWER_TIMEOUT_MILLIS = 2000;

  final GatewayRegion region;

  byte[] offsets = PackedOffsets.encode(new BitSet());
  byte[] states = {};
  ScanTotals totals = new ScanTotals();

  /** The first reports that hold the latest roster and the latest new battery. */
  long rosterSequence;

  long newBatterySequence;

  /** The first report that holds the coverage of {@link #totals}. */
  long coverageSequence;

  private final GatewayClock clock;
  private final int windowMillis;
  private boolean hasCoverageChanged;

  // The full scan in progress.
  private int nextOffset;
  private ScanTotals partialTotals = new ScanTotals();

  RegionScan(GatewayRegion region, GatewayClock clock, int windowMillis) {
    this.region = region;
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
        region.hasRosterChanged |= !totals.hasSameLimits(partialTotals);
        hasCoverageChanged |= !totals.hasSameCoverage(partialTotals);
        totals = partialTotals;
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
   * Rebuilds the roster for the report {@code sequence}. It examines only batteries that were
   * absent or offline: in a reconnect storm every roster changes in every tick, and each session
   * costs several cache misses.
   */
  void updateRoster(long sequence) {
    long nowMillis = clock.getNowMillis();
    BitSet rosterOffsets = region.getRosterOffsets();
    byte[] newStates = new byte[rosterOffsets.cardinality()];
    int offset = -1;
    for (int row = 0; row < newStates.length; row++) {
      offset = rosterOffsets.nextSetBit(offset + 1);
      if (region.stateByOffset[offset] == RegionAvailability.OFFLINE) {
        examineSession(offset, nowMillis);
      }
      newStates[row] = region.stateByOffset[offset];
    }
    if (region.hasRosterChanged) {
      offsets = PackedOffsets.encode(rosterOffsets);
    }
    if (region.hasRosterChanged || !Arrays.equals(newStates, states)) {
      states = newStates;
      rosterSequence = sequence;
    }
    if (region.hasNewBattery) {
      newBatterySequence = sequence;
    }
    if (hasCoverageChanged) {
      coverageSequence = sequence;
    }
    hasCoverageChanged = false;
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
