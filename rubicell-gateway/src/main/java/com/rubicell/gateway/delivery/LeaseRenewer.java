package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.protocol.ClusterSettings;
import java.util.concurrent.TimeUnit;

/**
 * Sends the commands that start nothing, and so have no deadline: renewals, continuations, stops
 * and probes.
 */
final class LeaseRenewer {
  /** The conversion of a time to a battery's uptime errs early, by less than this. */
  private static final int RETIREMENT_MARGIN_MILLIS = 500;

  private final int windowMillis;
  private final GatewayClock clock;
  private final BatterySink sink;
  private final int epoch;
  private final long holdTimeoutMillis;

  LeaseRenewer(ClusterSettings settings, GatewayClock clock, BatterySink sink) {
    this.clock = clock;
    windowMillis = settings.deliveryWindowMillis();
    this.sink = sink;
    epoch = settings.epoch();
    holdTimeoutMillis = TimeUnit.SECONDS.toMillis(settings.holdTimeoutSeconds());
  }

  boolean isRenewalDue(BatterySession session, long nowMillis) {
    return session.state.getAppliedIndex() != 0
        && nowMillis - session.state.leaseMillis >= holdTimeoutMillis / 4;
  }

  /** Renews somewhat early if that saves a write, which costs more than all else for a status. */
  void renewLeaseIfDue(BatterySession session, long nowMillis) {
    boolean sharesWrite =
        nowMillis - session.state.leaseMillis >= holdTimeoutMillis / 6
            && sink.isWriteImminent(session);
    // Renewing an ended lease would hide its end from the statuses that still wait to be read.
    if ((sharesWrite || isRenewalDue(session, nowMillis))
        && clock.canSend(nowMillis)
        && session.link.toUptimeMillis(nowMillis) < session.state.leaseEndUptimeMillis) {
      sink.sendRenewal(
          session,
          createRenewal(session, session.state.getAppliedIndex(), extendLease(session)),
          false);
    }
  }

  /**
   * Returns whether both ends lie beyond a new lease. A late continuation then permits exactly what
   * a late renewal would; see models/continuation.pml.
   */
  boolean canContinue(BatterySession session, SetpointBatch batch) {
    long endMillis = Math.min(session.state.sent.getEndMillis(), batch.times.getEndMillis());
    return session.acceptsContinuations
        && clock.toGatewayMillis(endMillis) >= clock.getGrantMillis() + holdTimeoutMillis;
  }

  /** Returns false if the continuation filled the slice. */
  boolean sendContinuation(BatterySession session, SetpointBatch batch, long nowMillis) {
    long remainingMillis = clock.toGatewayMillis(batch.times.getEndMillis()) - nowMillis;
    var continuation =
        new Continuation(
            createRenewal(session, session.state.getAppliedIndex(), extendLease(session)),
            batch.times.setpointIndex(),
            batch.times.instructionIndex(),
            session.link.toUptimeMillis(nowMillis) + remainingMillis);
    session.state.recordContinuation(batch, nowMillis, clock.getJournalTimeMillis(nowMillis));
    return sink.sendContinuation(session, continuation);
  }

  /** Returns whether a probe was queued for the next flush. */
  boolean sendProbeIfDue(BatterySession session, long nowMillis) {
    // A gateway without a grant stays silent, so that its batteries time out and move to another.
    if (!isProbeDue(session, nowMillis)
        || session.probeSentMillis != SessionTiming.NO_TIME
        || !clock.canSend(nowMillis)) {
      return false;
    }
    session.probeSentMillis = nowMillis;
    session.probeUptimeMillis = Math.max(0, session.link.toUptimeMillis(nowMillis));
    sink.sendRenewal(
        session, createRenewal(session, LeaseRenewal.PROBE_INDEX, session.probeUptimeMillis), true);
    return true;
  }

  /** A routine probe waits for a time without input lag, and for a write that is due anyway. */
  private boolean isProbeDue(BatterySession session, long nowMillis) {
    long delayMillis = nowMillis - session.link.getProbeMillis();
    return delayMillis >= BatteryLink.MAX_PROBE_DELAY_MILLIS
        || (delayMillis >= 0
            && clock.getInputLagMillis() <= RoundTripEstimate.MARGIN_MILLIS
            && (session.link.needsMoreSamples() || sink.isWriteImminent(session)));
  }

  /**
   * Stops a battery that follows a superseded setpoint and cannot take the latest one, because its
   * link is too slow or that one has ended. This needs no grant.
   *
   * @return whether a command was queued for the next flush
   */
  boolean revokeSupersededLease(BatterySession session) {
    if (!session.state.needsRevocation()
        || session.state.isFollowing(session.region.getLatestIndex())
        || mayAwaitSetpoint(session)) {
      return false;
    }
    revokeLeases(session);
    return true;
  }

  /** Stops the confirmed setpoint, and every superseded one that the battery has not answered. */
  void revokeLeases(BatterySession session) {
    revokeLeasesBelow(session, session.region.getLatestIndex());
  }

  /** Stops the confirmed setpoint, and the unconfirmed ones below {@code endIndex}. */
  void revokeLeasesBelow(BatterySession session, long endIndex) {
    for (long index = session.state.recordRevocation(endIndex);
        index != 0;
        index = session.state.recordRevocation(endIndex)) {
      sink.sendRenewal(session, createRenewal(session, index, 0), true);
    }
  }

  /**
   * Asks the leader for a stop if the battery may hold a lease from an earlier session, although
   * its region's setpoints have ended. A revocation would need that lease's setpoint index.
   */
  void requestStopIfNeeded(BatterySession session, long nowMillis) {
    GatewayRegion region = session.region;
    if (session.state.isIdle()
        || session.state.getServedIndex() == region.getLatestIndex()
        || session.link.isSlow()) {
      return;
    }
    long oldestLeaseMillis = nowMillis - holdTimeoutMillis;
    boolean isRecent = region.getSupersessionMillis() > oldestLeaseMillis;
    if (session.hasRecentReading(nowMillis)
        ? (isRecent || session.firstStatusMillis > oldestLeaseMillis)
            && region.mayOutlastLatestSetpoints(session.readingInstructionIndex)
        : isRecent && !session.isAwaitingFirstReading(nowMillis)) {
      region.missedIndex = region.getLatestIndex();
    }
  }

  /**
   * Returns the end of a lease under the current grant. None outlasts a journaled retirement, after
   * which no other gateway could stop the battery.
   */
  long extendLease(BatterySession session) {
    session.state.leaseMillis = clock.getGrantMillis();
    long staggerMillis =
        holdTimeoutMillis
            * DeliveryTiming.computeLeaseStagger(session.offset)
            / DeliveryTiming.LEASE_SCALE;
    long driftMillis = Math.ceilDiv(holdTimeoutMillis, DeliveryTiming.DRIFT_DIVISOR);
    long endMillis =
        session.state.leaseMillis + holdTimeoutMillis - Math.max(staggerMillis, driftMillis);
    BatteryEnrolment enrolment = session.getEnrolment();
    if (enrolment.isRetirementPending()) {
      long retirementMillis = clock.toGatewayMillis(enrolment.retirementSecond() * 1000);
      endMillis = Math.min(endMillis, retirementMillis + RETIREMENT_MARGIN_MILLIS);
    }
    session.state.leaseEndUptimeMillis = session.link.toUptimeMillis(endMillis);
    return session.state.leaseEndUptimeMillis;
  }

  /**
   * One late packet is no reason to interrupt a battery that already has the power of its next
   * setpoint.
   */
  private boolean mayAwaitSetpoint(BatterySession session) {
    SetpointBatch batch = session.region.findCurrentBatch();
    if (batch == null
        || session.link.getLeastWindowMillis(windowMillis) > clock.getRecentWindowMillis()) {
      return false;
    }
    if (!session.link.isMissingDeadlines()) {
      return true;
    }
    return batch.containsRow(session.row)
        && !session.link.isSlow()
        && session.state.sent.hasKeptPowerOf(session.state.getAppliedIndex())
        && session.state.sent.hasSamePower(
            batch, session.row, clock.getJournalTimeMillis(session.statusMillis));
  }

  private LeaseRenewal createRenewal(
      BatterySession session, long setpointIndex, long holdUntilUptimeMillis) {
    return new LeaseRenewal(session.link.getBootId(), epoch, setpointIndex, holdUntilUptimeMillis);
  }
}
