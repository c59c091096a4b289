package com.rubicell.dispatch.delivery;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends each battery its current setpoint, resends it, and renews its lease.
 *
 * <p>A fan-out runs in slices, between which the node thread handles other input. So a barrier
 * report never waits behind a fan-out, and setpoints that are superseded meanwhile are never sent.
 */
final class SetpointSender {
  /** Bounds the rows visited in a slice when the sink does not end it, as with hubs. */
  private static final int MAX_SLICE_ROW_COUNT = 1000;

  /**
   * A battery gets one more setpoint in flight for each such part of its round trip. On a short
   * link, waiting for the answer costs little and lets a burst collapse into its last setpoint.
   */
  private static final int PIPELINE_INTERVAL_MILLIS = 20;

  private static final int MAX_ATTEMPT_COUNT = 6;

  /** The fractional part of the golden ratio in 1/65536. Its multiples are evenly spread. */
  private static final long GOLDEN_FRACTION = 40_503;

  private static final int PREFETCH_ROW_COUNT = 32;
  private static final long CONGESTION_POLL_NANOS = 250_000;

  /**
   * After this many consecutive expired setpoints, a resend waits for the battery's next status.
   */
  private static final int MAX_IMMEDIATE_RESEND_COUNT = 4;

  private final Environment environment;
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private final BatterySink sink;
  private final List<GatewayRegion> regions;
  private final BarrierReporter barrierReporter;
  private final MutableSetpoint setpoint = new MutableSetpoint();
  private final SessionQueue queuedSessions = new SessionQueue();
  private final FanOutPacer pacer = new FanOutPacer();
  private final ReceiveDelay receiveDelay = new ReceiveDelay();
  private final CongestionControl congestion = new CongestionControl();
  private final long holdTimeoutMillis;
  private @Nullable BatterySession lastRecipient;
  private boolean isSliceScheduled;
  private boolean isSliceFull;
  private boolean isQueueTurn;
  boolean deferring, hasMarker, inSlice;
  private boolean maySendAhead;
  private long sentCount;
  private long appliedCount;
  private long expiredCount;

  SetpointSender(
      Environment environment,
      ClusterSettings settings,
      GatewayClock clock,
      BatterySink sink,
      List<GatewayRegion> regions,
      BarrierReporter barrierReporter) {
    this.environment = environment;
    this.settings = settings;
    this.clock = clock;
    this.sink = sink;
    this.regions = regions;
    this.barrierReporter = barrierReporter;
    this.holdTimeoutMillis = TimeUnit.SECONDS.toMillis(settings.holdTimeoutSeconds());
  }

  DeliveryStatistics getStatistics() {
    return new DeliveryStatistics(sentCount, appliedCount, expiredCount);
  }

  /** Notes that new setpoints have arrived, so that more are likely to follow. */
  void recordInstruction() {
    pacer.recordInstruction(clock.getNowMillis());
  }

  /** Continues sending after new setpoints or a new grant. */
  void resumeSending() {
    if (!queuedSessions.isEmpty() || findDueRegion() != null) {
      scheduleSlice(0);
    }
  }

  /** Sends what a battery that has just reported is missing: a probe, its setpoint or a renewal. */
  void serveSession(BatterySession session, long nowMillis) {
    BatteryLink link = session.link;
    congestion.recordStatus(nowMillis);
    // A gateway without a grant stays silent, so that its batteries time out and move to another.
    if (link.needsProbe()
        && session.probeSentMillis == BatterySession.NO_TIME
        && clock.canSend(nowMillis)) {
      session.probeSentMillis = nowMillis;
      session.probeUptimeMillis = Math.max(0, link.toUptimeMillis(nowMillis));
      sink.sendRenewal(
          session,
          new LeaseRenewal(
              link.getBootId(),
              settings.epoch(),
              LeaseRenewal.PROBE_INDEX,
              session.probeUptimeMillis),
          true);
      scheduleSlice(0);
    }
    SetpointBatch batch = session.region.findCurrentBatch();
    if (batch == null || session.appliedIndex != batch.key.setpointIndex()) {
      revokeSupersededLease(session);
      queueIfUnsent(session);
    } else if (nowMillis - session.leaseMillis >= holdTimeoutMillis / 4
        && clock.canSend(nowMillis)) {
      sink.sendRenewal(
          session,
          new LeaseRenewal(
              link.getBootId(), settings.epoch(), session.appliedIndex, extendLease(session)),
          false);
    }
  }

  /** Adds the battery's unsent setpoint to a write that is about to be made anyway. */
  void sendAhead(BatterySession session) {
    if (maySendAhead && isWaiting(session)) {
      long nowMillis = clock.getNowMillis();
      if (clock.canSend(nowMillis) && sendCurrent(session, nowMillis)) {
        congestion.recordSent(1, nowMillis);
      }
    }
  }

  void handleConfirmation(
      BatterySession session,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    long nowMillis = clock.getNowMillis();
    if (setpointIndex == LeaseRenewal.PROBE_INDEX) {
      if (session.probeSentMillis != BatterySession.NO_TIME
          && deadlineUptimeMillis == session.probeUptimeMillis) {
        session.link.recordRoundTrip(
            nowMillis - session.probeSentMillis,
            receiveDelay.getDelayMillis(nowMillis),
            clock.getInputLagMillis(),
            nowMillis,
            settings.deliveryWindowMillis());
        session.probeSentMillis = BatterySession.NO_TIME;
      }
      return;
    }
    BatterySession.Attempt attempt = session.findAttempt(setpointIndex, deadlineUptimeMillis);
    if (attempt != null) {
      completeAttempt(session, attempt, result, nowMillis);
    } else if (result == ConfirmationResult.EXPIRED && setpointIndex == session.appliedIndex) {
      // The battery refused a renewal, because its lease had expired.
      session.appliedIndex = 0;
      session.link.recordOutcome(false);
      session.monitor.includePower(0);
    } else {
      return;
    }
    if (result == ConfirmationResult.EXPIRED && session.sentIndex == setpointIndex) {
      session.sentIndex = 0;
    }
    revokeSupersededLease(session);
    if (session.link.getFailureCount() <= MAX_IMMEDIATE_RESEND_COUNT) {
      queueIfUnsent(session);
    }
  }

  /**
   * Starts to compare the battery's readings with its setpoint, if it has applied the current one.
   */
  void startObservation(BatterySession session, long journalTimeMillis) {
    SetpointBatch batch = session.region.findCurrentBatch();
    if (batch == null || session.appliedIndex != batch.key.setpointIndex()) {
      return;
    }
    int row = batch.findRow(session);
    if (row >= 0) {
      batch.copyProfile(row, setpoint);
      session.monitor.startObservation(
          DeliveryMonitor.computeGuaranteedWatts(setpoint, journalTimeMillis - batch.startMillis),
          journalTimeMillis);
    }
  }

  /** Returns whether the battery may be idle because its lease was not renewed in time. */
  boolean mayLeaseHaveExpired(BatterySession session) {
    return session.statusMillis - session.leaseMillis >= holdTimeoutMillis * 2 / 3;
  }

  private void completeAttempt(
      BatterySession session,
      BatterySession.Attempt attempt,
      ConfirmationResult result,
      long nowMillis) {
    SetpointBatch batch = session.region.getBatch(attempt.setpointIndex);
    batch.recordConfirmed(
        session.offset, attempt.deadlineMillis, result == ConfirmationResult.APPLIED);
    boolean late = attempt.deferred && result == ConfirmationResult.APPLIED;
    if (!late)
      session.link.recordRoundTrip(
          nowMillis - attempt.sentMillis,
          result == ConfirmationResult.EXPIRED ? 0 : receiveDelay.getDelayMillis(nowMillis),
          clock.getInputLagMillis(),
          nowMillis,
          settings.deliveryWindowMillis());
    session.link.recordOutcome(result != ConfirmationResult.EXPIRED);
    long excessMillis = nowMillis - attempt.sentMillis - session.link.getMinRoundTripMillis();
    if (!late)
      congestion.recordAnswer(result == ConfirmationResult.EXPIRED, excessMillis, nowMillis);
    if (result == ConfirmationResult.APPLIED) {
      appliedCount++;
      if (!late) receiveDelay.recordSample(excessMillis, nowMillis);
      session.appliedIndex = Math.max(session.appliedIndex, attempt.setpointIndex);
    } else if (result == ConfirmationResult.EXPIRED) {
      expiredCount++;
    }
    session.removeAttempt(attempt);
    if (session.region.isSuperseded(batch)) {
      barrierReporter.scheduleCheck();
    }
  }

  /**
   * Stops a battery that follows a superseded setpoint and cannot take the latest one, because its
   * link is too slow or that one has ended. Stopping starts nothing, so it needs neither a deadline
   * nor a grant.
   */
  private void revokeSupersededLease(BatterySession session) {
    if ((session.link.isMissingDeadlines() || session.region.findCurrentBatch() == null)
        && session.appliedIndex != 0
        && session.appliedIndex < session.region.getLatestIndex()) {
      sink.sendRenewal(
          session,
          new LeaseRenewal(session.link.getBootId(), settings.epoch(), session.appliedIndex, 0),
          true);
      session.appliedIndex = 0;
      session.monitor.includePower(0);
      scheduleSlice(0);
    }
  }

  private void queueIfUnsent(BatterySession session) {
    SetpointBatch batch = session.region.findCurrentBatch();
    if (batch == null
        || session.sentIndex == batch.key.setpointIndex()
        || session.isQueued
        || session.link.isSlow()) {
      return;
    }
    int row = batch.findRow(session);
    if (row < 0) {
      return;
    }
    batch.sentRows.clear(row);
    if (Math.floorMod(row - session.region.cursorRow, batch.getBatteryCount())
        >= session.region.remainingRowCount) {
      queuedSessions.addSession(session);
      scheduleSlice(0);
    }
  }

  private void scheduleSlice(long delayNanos) {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      environment.schedule(delayNanos, this::sendSlice);
    }
  }

  private void sendSlice() {
    isSliceScheduled = false;
    long nowMillis = clock.getNowMillis();
    GatewayRegion dueRegion = findDueRegion();
    long lateMillis = dueRegion == null ? 0 : nowMillis - dueRegion.dueMillis;
    maySendAhead = false;
    if (pacer.isCongested(nowMillis, lateMillis) || congestion.mustWait(nowMillis)) {
      scheduleSlice(CONGESTION_POLL_NANOS);
    } else if (clock.canSend(nowMillis)) {
      long previousCount = sentCount;
      deferring = true && (false || pacer.isQuiet(nowMillis));
      hasMarker = false;
      inSlice = true;
      fillSlice(nowMillis);
      inSlice = false;
      congestion.recordSent(sentCount - previousCount, nowMillis);
      pacer.recordSlice(sentCount - previousCount, countSessions(), nowMillis);
      resumeSending();
      maySendAhead = isSliceScheduled && pacer.allowsAnyOrder(nowMillis, lateMillis);
    }
    sink.flush();
  }

  private int countSessions() {
    int sessionCount = 0;
    for (GatewayRegion region : regions) {
      sessionCount += region.getSessionCount();
    }
    return sessionCount;
  }

  private void fillSlice(long nowMillis) {
    isSliceFull = false;
    lastRecipient = null;
    int rowBudget = MAX_SLICE_ROW_COUNT;
    queuedSessions.releasePostponed(
        !pacer.isQuiet(nowMillis) && findDueRegion() != null, nowMillis);
    // Otherwise resends that keep expiring would hold up regions that have had no turn.
    isQueueTurn = !isQueueTurn || findDueRegion() == null;
    for (; isQueueTurn && rowBudget > 0 && !isSliceFull; rowBudget--) {
      BatterySession session = queuedSessions.pollDueSession();
      if (session == null) {
        break;
      }
      if (sendCurrent(session, nowMillis)) {
        rowBudget -= sendCompanions(session, nowMillis);
      }
    }
    for (GatewayRegion region = findDueRegion();
        region != null && rowBudget > 0 && !isSliceFull;
        region = findDueRegion()) {
      rowBudget -= sendRows(region, rowBudget, nowMillis);
    }
    if (!deferring && lastRecipient != null && (isSliceFull || rowBudget <= 0)) {
      pacer.addMarker(lastRecipient, setpoint, nowMillis, congestion.suspectsBottleneck(nowMillis));
    }
  }

  /**
   * Sends ahead of their regions' turns the setpoints that can share the write to {@code session},
   * and returns the number of sessions visited.
   */
  private int sendCompanions(BatterySession session, long nowMillis) {
    List<@Nullable BatterySession> companions = sink.listCompanions(session);
    for (int index = 0; index < companions.size(); index++) {
      BatterySession companion = companions.get(index);
      if (companion != null && isWaiting(companion)) {
        sendCurrent(companion, nowMillis);
      }
    }
    return companions.size();
  }

  private static boolean isWaiting(BatterySession session) {
    return session.isQueued || session.region.remainingRowCount > 0;
  }

  /** Returns whether a setpoint was sent. */
  private boolean sendCurrent(BatterySession session, long nowMillis) {
    SetpointBatch batch = session.region.findCurrentBatch();
    if (batch != null
        && session.isAttached
        && !session.region.fence.isPaused()
        && session.sentIndex != batch.key.setpointIndex()) {
      int row = batch.findRow(session);
      return row >= 0 && sendSetpoint(session, batch, row, nowMillis);
    }
    return false;
  }

  private @Nullable GatewayRegion findDueRegion() {
    GatewayRegion due = null;
    for (GatewayRegion region : regions) {
      if (region.remainingRowCount > 0
          && !region.fence.isPaused()
          && (due == null || region.dueMillis < due.dueMillis)) {
        due = region;
      }
    }
    return due;
  }

  /** Returns the number of sessions visited. */
  private int sendRows(GatewayRegion region, int maxRowCount, long nowMillis) {
    SetpointBatch batch = region.findCurrentBatch();
    if (batch != null && region.isStartingFromIdle) {
      // Batteries that were enrolled together tend to share a network, which every gateway would
      // load at the same time if they all started at the same row.
      long startFraction = (environment.getNodeId().index() * GOLDEN_FRACTION) & 0xffff;
      region.cursorRow = (int) ((startFraction * batch.getBatteryCount()) >> 16);
      region.isStartingFromIdle = false;
    }
    boolean hasCompanions = isAnotherRegionDue(region);
    int rowCount = 0;
    while (batch != null
        && region.remainingRowCount > 0
        && rowCount < maxRowCount
        && !isSliceFull) {
      int row = region.cursorRow < batch.getBatteryCount() ? region.cursorRow : 0;
      region.cursorRow = row + 1;
      region.remainingRowCount--;
      if (batch.sentRows.get(row)) {
        continue;
      }
      if (rowCount++ % PREFETCH_ROW_COUNT == 0) {
        prefetchSessions(region, batch, row);
      }
      BatterySession session = region.findSession(batch.getOffset(row));
      if (session != null && mustPostpone(session, nowMillis)) {
        queuedSessions.postponeSession(session, nowMillis);
      } else if (session != null && sendSetpoint(session, batch, row, nowMillis) && hasCompanions) {
        rowCount += sendCompanions(session, nowMillis);
      }
    }
    return rowCount;
  }

  /**
   * The barrier waits for the longest link with an older setpoint in flight, so during a burst such
   * links go after all others. See journal/barrier.md.
   */
  private boolean mustPostpone(BatterySession session, long nowMillis) {
    return session.link.getMinRoundTripMillis() > settings.deliveryWindowMillis() * 2 / 5
        && !pacer.isQuiet(nowMillis)
        && SessionQueue.canPostpone(session, nowMillis);
  }

  private boolean isAnotherRegionDue(GatewayRegion region) {
    for (GatewayRegion other : regions) {
      if (other.remainingRowCount > 0 && other.regionIndex != region.regionIndex) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reads the next sessions in a loop that is short enough for the processor to overlap their cache
   * misses. See journal/setpoint-pacing.md.
   */
  private void prefetchSessions(GatewayRegion region, SetpointBatch batch, int firstRow) {
    int endRow = Math.min(firstRow + PREFETCH_ROW_COUNT, batch.getBatteryCount());
    long sum = 0;
    for (int row = firstRow; row < endRow; row++) {
      BatterySession session = region.findSession(batch.getOffset(row));
      sum += session == null ? 0 : session.sentIndex + session.getAttemptCount();
    }
    for (int row = firstRow; row < endRow; row++) {
      BatterySession session = region.findSession(batch.getOffset(row));
      sum += session == null ? 0 : session.readParts();
    }
    region.prefetchSum = sum;
  }

  /** Returns whether the battery needed the setpoint and could take it. */
  private boolean sendSetpoint(
      BatterySession session, SetpointBatch batch, int row, long nowMillis) {
    BatteryLink link = session.link;
    long setpointIndex = batch.key.setpointIndex();
    if (session.sentIndex == setpointIndex
        || !session.isReporting(nowMillis - clock.getInputLagMillis())
        || link.isSlow()
        || session.getAttemptCount() - session.deferredCount
            >= Math.min(MAX_ATTEMPT_COUNT, 1 + link.getRoundTripMillis() / PIPELINE_INTERVAL_MILLIS)
        || nowMillis >= clock.toGatewayMillis(batch.endMillis)) {
      return false;
    }
    long windowMillis =
        Math.min(
            link.computeWindowMillis(settings.deliveryWindowMillis()),
            pacer.computeMaxWindowMillis(link, nowMillis));
    long deadlineMillis = Math.min(clock.getGrantDeadlineMillis(), nowMillis + windowMillis);
    long applyByUptimeMillis = link.toUptimeMillis(deadlineMillis);
    long elapsedMillis = Math.max(0, nowMillis - clock.toGatewayMillis(batch.startMillis));
    setpoint.setSource(settings.epoch(), setpointIndex, batch.instructionIndex);
    setpoint.setTimes(
        link.getBootId(),
        link.toUptimeMillis(nowMillis) - elapsedMillis,
        applyByUptimeMillis,
        extendLease(session));
    batch.copyProfile(row, setpoint);
    if (session.monitor.isObserving()) {
      session.monitor.includePower(DeliveryMonitor.computeGuaranteedWatts(setpoint, elapsedMillis));
    }
    session.sentIndex = setpointIndex;
    boolean marker = deferring && !hasMarker;
    hasMarker = true;
    setpoint.defer =
        session.nextDeferred =
            (inSlice ? deferring && !marker : false)
                && link.isEstablished()
                && link.getFailureCount() == 0
                && !link.needsProbe()
                && session.deferredCount < 2
                && (pacer.isQuiet(nowMillis) || link.getMinRoundTripMillis() <= 5)
                && sink.listCompanions(session).isEmpty();
    if (setpoint.defer) congestion.deferredCount++;
    if (marker)
      pacer.addMarker(session, setpoint, nowMillis, congestion.suspectsBottleneck(nowMillis));
    session.postponedMillis = BatterySession.NO_TIME;
    session.addAttempt(setpointIndex, applyByUptimeMillis, deadlineMillis, nowMillis);
    batch.sentRows.set(row);
    batch.recordSent(deadlineMillis);
    sentCount++;
    lastRecipient = session;
    isSliceFull = !sink.sendSetpoint(session, setpoint);
    return true;
  }

  /**
   * Returns the end of a lease under the current grant. Leases differ by up to a fifth, so that a
   * cut-off fleet does not stop at once.
   */
  private long extendLease(BatterySession session) {
    session.leaseMillis = clock.getGrantMillis();
    long staggerMillis = holdTimeoutMillis / 5 * ((session.offset * 0x9E3779B9) >>> 22) / 1024;
    return session.link.toUptimeMillis(session.leaseMillis + holdTimeoutMillis - staggerMillis);
  }
}
