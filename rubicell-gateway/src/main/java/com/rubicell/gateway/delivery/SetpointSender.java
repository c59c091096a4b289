package com.rubicell.gateway.delivery;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import java.util.List;

/** Decides what each battery needs in order to follow its region's current setpoints. */
final class SetpointSender {
  /** What a battery that follows its last setpoint needs for the current one. */
  private enum Command {
    NONE,
    CONTINUATION,
    SETPOINT
  }

  final FanOutScheduler scheduler;

  private final int windowMillis;
  private final GatewayClock clock;
  private final LeaseRenewer leases;
  final InFlightSetpoints inFlight;
  private final BarrierReporter barrierReporter;

  SetpointSender(
      Environment environment,
      ClusterSettings settings,
      GatewayClock clock,
      BatterySink sink,
      List<GatewayRegion> regions,
      BarrierReporter barrierReporter) {
    this.clock = clock;
    this.barrierReporter = barrierReporter;
    windowMillis = settings.deliveryWindowMillis();
    leases = new LeaseRenewer(settings, clock, sink);
    var limiter = new SendLimiter();
    inFlight = new InFlightSetpoints(settings, clock, sink, leases, barrierReporter, limiter);
    scheduler =
        new FanOutScheduler(
            environment,
            clock,
            sink,
            regions,
            limiter,
            new BurstHold(windowMillis),
            this::serveSession);
  }

  /** Sends what a battery that has just reported is missing: a probe, its setpoint or a renewal. */
  void handleStatus(BatterySession session, long uptimeMillis, long nowMillis) {
    SetpointState state = session.state;
    long journalTimeMillis = clock.getJournalTimeMillis(nowMillis);
    // Without readings, the only evidence is that a refusal would have preceded this status.
    long answerMillis = windowMillis + 2L * BatterySink.HUB_CONTINUATION_DELAY_MILLIS;
    if (state.hasContinuationBefore(nowMillis - clock.getInputLagMillis() - answerMillis)
        && !session.hasRecentReading(nowMillis)) {
      state.recordContinuationsHonoured();
    }
    if (uptimeMillis >= state.leaseEndUptimeMillis
        && journalTimeMillis < state.sent.getEndMillis()) {
      state.recordLeaseEnd();
    }
    if (leases.sendProbeIfDue(session, nowMillis)) {
      scheduler.scheduleSlice();
    }
    // A re-split stops the battery earlier, unless the leader cannot journal one.
    if (state.getAppliedIndex() != 0
        && session.isNearReserve()
        && state.sent.computeWatts(journalTimeMillis) > 0) {
      leases.revokeLeases(session);
      state.recordUnserved();
      scheduler.scheduleSlice();
    }
    if (state.needsNothing()) {
      return;
    }
    SetpointBatch batch = session.region.findCurrentBatch();
    if (batch != null && state.isFollowing(batch.times.setpointIndex())) {
      leases.renewLeaseIfDue(session, nowMillis);
      if (!state.sent.needsNewTimes(journalTimeMillis)) {
        return;
      }
      state.recordUnserved();
    }
    queueIfUnserved(session, nowMillis);
  }

  /**
   * Stops a setpoint above a lowered rating, whose readings would be refused, until a re-split or a
   * higher rating.
   */
  void enforceRating(BatterySession session) {
    SetpointState state = session.state;
    if (state.sent.exceedsRating(
        session.getEnrolment(), clock.getJournalTimeMillis(clock.getNowMillis()))) {
      state.recordAttemptsAsUnconfirmed();
      leases.revokeLeasesBelow(session, Long.MAX_VALUE);
      scheduler.scheduleSlice();
    } else if (state.getAppliedIndex() == 0 && state.sent.isHeld()) {
      // The previous rating may have stopped it.
      state.recordUnserved();
    }
  }

  void handleConfirmation(
      BatterySession session,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    long nowMillis = clock.getNowMillis();
    if (setpointIndex == LeaseRenewal.PROBE_INDEX) {
      if (session.probeSentMillis != SessionTiming.NO_TIME
          && deadlineUptimeMillis == session.probeUptimeMillis) {
        inFlight.recordRoundTrip(
            session, BatteryLink.Answer.PROBE, session.probeSentMillis, nowMillis);
        session.probeSentMillis = SessionTiming.NO_TIME;
      }
      return;
    }
    int attempt = session.state.findAttempt(setpointIndex, deadlineUptimeMillis);
    if (attempt != Attempts.NONE) {
      inFlight.completeAttempt(session, setpointIndex, attempt, result, nowMillis);
      if (session.window.isListed) {
        scheduler.scheduleSlice();
      }
    } else if (result == ConfirmationResult.EXPIRED) {
      inFlight.recordOverdueExpiry(session, deadlineUptimeMillis, nowMillis);
      if (!session.state.recordRefusal(setpointIndex)) {
        return;
      }
    } else {
      return;
    }
    if (result != ConfirmationResult.STALE && !session.link.isRefusingSetpoints()) {
      queueIfUnserved(session, nowMillis);
    }
  }

  /**
   * Queues a session that lacks its current setpoint, unless its region's fan-out will reach it.
   */
  void queueIfUnserved(BatterySession session, long nowMillis) {
    SetpointBatch batch = session.region.findCurrentBatch();
    if (leases.revokeSupersededLease(session)) {
      scheduler.scheduleSlice();
    }
    if (batch == null) {
      leases.requestStopIfNeeded(session, nowMillis);
      return;
    }
    if (session.isQueued || !batch.containsRow(session.row) || isServed(session, batch)) {
      return;
    }
    FanOutQueue queue = session.region.queue;
    // A deferred row can wait for as long as others change, but only while it has a lease.
    if (!queue.containsRow(session.row)
        || leases.isRenewalDue(session, nowMillis)
        || (queue.isDeferred(session.row) && !session.state.isCommanded())) {
      scheduler.queueSession(session);
    }
  }

  /** Returns whether the battery needs nothing more. An idle one that stays released is served. */
  private static boolean isServed(BatterySession session, SetpointBatch batch) {
    SetpointState state = session.state;
    if (state.getServedIndex() != batch.times.setpointIndex()
        && !batch.isHeld(session.row)
        && state.isIdle()) {
      state.recordIdle(batch);
    }
    return state.getServedIndex() == batch.times.setpointIndex();
  }

  private boolean serveSession(BatterySession session, SetpointBatch batch, long nowMillis) {
    session.state.recordPendingEntry();
    if (isServed(session, batch) || !prepareSession(session, batch, nowMillis)) {
      return false;
    }
    Command command = selectCommand(session, batch, clock.getJournalTimeMillis(nowMillis));
    return switch (session.state.getPhase()) {
      case UNKNOWN, IDLE, REFUSED -> sendSetpoint(session, batch, nowMillis);
      // The outstanding answer will probably make another setpoint unnecessary.
      case SENT -> command == Command.SETPOINT && sendSetpoint(session, batch, nowMillis);
      case FOLLOWING, CONTINUED ->
          switch (command) {
            case NONE -> {
              session.state.recordRepetition(batch);
              yield false;
            }
            case CONTINUATION -> recordSent(leases.sendContinuation(session, batch, nowMillis));
            case SETPOINT -> sendSetpoint(session, batch, nowMillis);
          };
    };
  }

  /**
   * Revokes what must stop without an answer, and returns whether the battery may be served now.
   */
  private boolean prepareSession(BatterySession session, SetpointBatch batch, long nowMillis) {
    int row = session.row;
    if (!batch.isHeld(row) && !batch.isStop && session.isAwaitingFirstReading(nowMillis)) {
      return false;
    }
    boolean isReporting = session.isReporting(nowMillis - clock.getInputLagMillis());
    // The downlink may work although no answer arrives, and a revocation cannot expire.
    if ((!isReporting
            || session.link.isSlow()
            || (batch.isStop
                && !(inFlight.hasRoom(session, nowMillis)
                    && session.window.hasRoom(clock.getInputLagMillis()))))
        && !batch.hasPower(row)
        && (!batch.isHeld(row) || session.state.sent.hasPower())) {
      session.state.recordAttemptsAsUnconfirmed();
      leases.revokeLeases(session);
    }
    if (isReporting
        && session.isNearReserve()
        && batch.computeWatts(row, clock.getJournalTimeMillis(nowMillis)) > 0) {
      leases.revokeLeases(session);
      return false;
    }
    return isReporting;
  }

  private Command selectCommand(
      BatterySession session, SetpointBatch batch, long journalTimeMillis) {
    SentSetpoint sent = session.state.sent;
    int row = session.row;
    // A profile that has fallen to 0 W gets a release, so that the battery becomes idle.
    if (batch.isHeld(row) != sent.isHeld()) {
      return Command.SETPOINT;
    }
    if (sent.isRepeatedBy(batch, row)) {
      return sent.needsNewTimes(journalTimeMillis) ? Command.SETPOINT : Command.NONE;
    }
    if (!sent.isHeld()) {
      return Command.NONE;
    }
    return sent.hasSamePower(batch, row, journalTimeMillis) && leases.canContinue(session, batch)
        ? Command.CONTINUATION
        : Command.SETPOINT;
  }

  /** Returns whether the battery could take the setpoint. */
  private boolean sendSetpoint(BatterySession session, SetpointBatch batch, long nowMillis) {
    int leastWindowMillis = session.link.getLeastWindowMillis(windowMillis);
    if (session.link.isSlow()
        || leastWindowMillis > clock.getRecentWindowMillis()
        || !(batch.isStop || inFlight.hasRoom(session, nowMillis))
        || scheduler.holdRow(session.region, session.row)) {
      return false;
    }
    if (!session.window.hasRoom(clock.getInputLagMillis())) {
      scheduler.queueUntilRoom(session);
      return false;
    }
    // A longer link is tried under any grant that leaves half of the window, as a fresh one does.
    if (!barrierReporter.requestSending(session.region, nowMillis)
        || Math.min(leastWindowMillis, windowMillis / 2)
            > clock.getGrantDeadlineMillis() - nowMillis) {
      scheduler.queueUntilNextGrant(session);
      return false;
    }
    return recordSent(inFlight.sendSetpoint(session, batch, nowMillis));
  }

  private boolean recordSent(boolean hasSliceRoom) {
    if (!hasSliceRoom) {
      scheduler.endSlice();
    }
    return true;
  }
}
