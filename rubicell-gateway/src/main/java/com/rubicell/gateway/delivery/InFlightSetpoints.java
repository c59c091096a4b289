package com.rubicell.gateway.delivery;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.protocol.ClusterSettings;

/**
 * Gives each setpoint its deadline, and counts it for the barrier until it is answered or has
 * expired.
 */
final class InFlightSetpoints {
  /**
   * A battery gets one more setpoint in flight for each such part of its round trip. On a short
   * link, waiting for the answer costs little and lets a burst collapse into its last setpoint.
   */
  private static final int PIPELINE_INTERVAL_MILLIS = 20;

  final LateAnswers lateAnswers = new LateAnswers();
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private final BatterySink sink;
  private final LeaseRenewer leases;
  private final BarrierReporter barrierReporter;
  private final SendLimiter limiter;
  private final MutableSetpoint setpoint = new MutableSetpoint();
  private final QueueDelay queueDelay = new QueueDelay();
  private int lastConnectionKey;
  private long sentCount;
  private long appliedCount;
  private long expiredCount;

  InFlightSetpoints(
      ClusterSettings settings,
      GatewayClock clock,
      BatterySink sink,
      LeaseRenewer leases,
      BarrierReporter barrierReporter,
      SendLimiter limiter) {
    this.settings = settings;
    this.clock = clock;
    this.sink = sink;
    this.leases = leases;
    this.barrierReporter = barrierReporter;
    this.limiter = limiter;
  }

  DeliveryStatistics getStatistics() {
    return new DeliveryStatistics(sentCount, appliedCount, expiredCount);
  }

  /** After an expiry, more setpoints would only lengthen the queue that may have caused it. */
  boolean hasRoom(BatterySession session, long nowMillis) {
    // The missing answers are probably in the gateway's own backlog.
    if (clock.getInputLagMillis() >= BatteryLink.BACKLOG_LAG_MILLIS
        && !session.state.hasAttemptSince(nowMillis - BatteryLink.BACKLOG_LAG_MILLIS)) {
      return true;
    }
    BatteryLink link = session.link;
    return session.state.getAttemptCount()
        <= (link.hasFailed() ? 0 : link.getMinRoundTripMillis() / PIPELINE_INTERVAL_MILLIS);
  }

  /** Returns false if the setpoint filled the slice. */
  boolean sendSetpoint(BatterySession session, SetpointBatch batch, long nowMillis) {
    int row = session.row;
    BatteryLink link = session.link;
    SetpointTimes times = batch.times;
    long deadlineMillis =
        Math.min(
            clock.getGrantDeadlineMillis(), nowMillis + computeWindowMillis(session, nowMillis));
    long previousEndMillis =
        Math.min(
            clock.toGatewayMillis(session.state.sent.getEndMillis()),
            nowMillis + session.state.leaseEndUptimeMillis - link.toUptimeMillis(nowMillis));
    session.region.totals.beginMonitorChange(session);
    if (session.state.getAppliedIndex() != 0 && previousEndMillis < nowMillis) {
      session.monitor.recordCommand(ResponseMonitor.RELEASED, previousEndMillis);
    }
    long applyByUptimeMillis = link.toUptimeMillis(deadlineMillis);
    long elapsedMillis = Math.max(0, nowMillis - clock.toGatewayMillis(times.startMillis()));
    setpoint.setSource(settings.epoch(), times.setpointIndex(), times.instructionIndex());
    long holdUntilUptimeMillis = leases.extendLease(session);
    setpoint.setTimes(
        link.getBootId(),
        link.toUptimeMillis(nowMillis) - elapsedMillis,
        applyByUptimeMillis,
        // A release lasts only as long as it must to be accepted until its deadline.
        batch.isHeld(row) ? holdUntilUptimeMillis : applyByUptimeMillis + 1);
    batch.copyProfile(row, setpoint);

    session.monitor.recordCommand(
        batch.isHeld(row) ? setpoint.interpolateWatts(elapsedMillis) : ResponseMonitor.RELEASED,
        nowMillis);
    session.state.recordSetpoint(
        batch,
        applyByUptimeMillis,
        deadlineMillis,
        nowMillis,
        clock.getJournalTimeMillis(nowMillis));
    session.region.totals.endMonitorChange(session);
    if (!session.group.isShared()) {
      limiter.recordSent(session.window.sessionCount, nowMillis);
    }
    sentCount++;
    return sink.sendSetpoint(session, setpoint);
  }

  /**
   * Input lag ages the uptime mapping, which shortens each window, and delays the expiries from
   * which a link's estimate would learn that. On a limited connection, no battery's last round trip
   * predicts its next.
   */
  private long computeWindowMillis(BatterySession session, long nowMillis) {
    int windowMillis = settings.deliveryWindowMillis();
    int maxMillis = BatteryLink.computeMaxWindowMillis(windowMillis);
    return clock.getInputLagMillis() >= BatteryLink.BACKLOG_LAG_MILLIS || session.window.isLimited()
        ? maxMillis
        : Math.min(
            maxMillis,
            session.link.computeWindowMillis(windowMillis) + queueDelay.getDelayMillis(nowMillis));
  }

  /** Records the answer to a setpoint or a probe that left at {@code sentMillis}. */
  void recordRoundTrip(
      BatterySession session, BatteryLink.Answer answer, long sentMillis, long nowMillis) {
    BatteryLink link = session.link;
    session.window.recordRoundTrip(nowMillis - sentMillis, nowMillis);
    if (link.isMeasured() && !session.window.isLimited()) {
      int connectionKey = session.group.isShared() ? ~session.group.number : session.getHandle();
      boolean isFirstInPacket = connectionKey != lastConnectionKey;
      lastConnectionKey = connectionKey;
      queueDelay.recordAnswer(
          (int) (nowMillis - sentMillis) - link.getMinRoundTripMillis(),
          isFirstInPacket,
          nowMillis);
      int windowMillis = settings.deliveryWindowMillis();
      long linkWindowMillis = link.computeWindowMillis(windowMillis);
      if (isFirstInPacket && linkWindowMillis < BatteryLink.computeMaxWindowMillis(windowMillis)) {
        lateAnswers.recordAnswer(nowMillis - sentMillis > linkWindowMillis);
      }
    }
    link.recordAnswer(
        answer,
        nowMillis - sentMillis,
        queueDelay.getDelayMillis(nowMillis),
        link.computeInputLagMillis(clock.getInputLagMillis()),
        nowMillis,
        settings.deliveryWindowMillis());
  }

  void completeAttempt(
      BatterySession session,
      long setpointIndex,
      int attempt,
      ConfirmationResult result,
      long nowMillis) {
    SetpointBatch batch = session.region.getBatch(setpointIndex);
    boolean isExpired = result == ConfirmationResult.EXPIRED;
    long sentMillis = session.region.attempts.getSentMillis(attempt);
    long spareMillis = session.region.attempts.getDeadlineMillis(attempt) - nowMillis;
    if (isExpired && spareMillis > 0) {
      session.link.recordEarlyExpiry(spareMillis, settings.deliveryWindowMillis());
    }
    int position = session.region.attempts.getPosition(attempt);
    if (session.group.isShared() && isExpired) {
      recordExpiry(session, position, sentMillis, nowMillis);
    } else if (session.group.isShared()) {
      session.window.recordDelivery(
          position, sentMillis, nowMillis, settings.deliveryWindowMillis());
    }
    session.state.recordAnswer(attempt, batch, result);
    recordRoundTrip(
        session,
        isExpired ? BatteryLink.Answer.EXPIRED : BatteryLink.Answer.APPLIED,
        sentMillis,
        nowMillis);
    if (!session.group.isShared()) {
      // A prompt refusal has waited in no queue.
      limiter.recordAnswer(
          isExpired && spareMillis < RoundTripEstimate.MARGIN_MILLIS,
          queueDelay.getDelayMillis(nowMillis),
          nowMillis);
    }
    if (result == ConfirmationResult.APPLIED) {
      appliedCount++;
      session.link.recordAppliedSetpoint();
    } else {
      session.link.recordRefusedSetpoint(sentMillis, clock.getInputLagMillis(), nowMillis);
    }
    expiredCount += isExpired ? 1 : 0;
    if (session.region.isSuperseded(batch)) {
      barrierReporter.scheduleCheck();
    }
  }

  /** Records the expiry of a setpoint whose answer the gateway no longer waits for. */
  void recordOverdueExpiry(BatterySession session, long deadlineUptimeMillis, long nowMillis) {
    long overdueMillis = session.link.toUptimeMillis(nowMillis) - deadlineUptimeMillis;
    // The refusal of a revocation has the deadline 0, and that of a renewal a future one.
    if (session.group.isShared() && deadlineUptimeMillis > 0 && overdueMillis > 0) {
      recordExpiry(
          session, /* position= */ Integer.MAX_VALUE, nowMillis - overdueMillis, nowMillis);
    }
  }

  /**
   * One expiry indicates a late packet, and only a battery's second failure a lack of bandwidth. A
   * missing answer shows none, because the hub may have lost that battery.
   */
  private void recordExpiry(BatterySession session, int position, long sentMillis, long nowMillis) {
    session.link.isOvertaken |= session.window.isOvertaken(position, sentMillis);
    if (session.link.hasFailed() && !session.link.isOvertaken) {
      session.window.recordExpiry(
          sentMillis,
          session.link.computeInputLagMillis(clock.getInputLagMillis()),
          nowMillis,
          settings.deliveryWindowMillis());
    }
  }
}
