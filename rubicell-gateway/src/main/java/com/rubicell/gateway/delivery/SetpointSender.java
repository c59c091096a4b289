package com.rubicell.gateway.delivery;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what each battery needs in order to follow its region's current setpoints, and in which
 * order batteries get it.
 *
 * <p>A fan-out runs in slices, between which the node thread handles other input. So a barrier
 * report never waits behind a fan-out, and setpoints that are superseded meanwhile are never sent.
 */
final class SetpointSender {
  /** Bounds the sessions visited in a slice when the sink does not end it, as with hubs. */
  private static final int MAX_SLICE_SESSION_COUNT = 1000;

  /**
   * The clock's resolution, at which a held or rate-limited fan-out checks whether it may go on.
   */
  private static final long POLL_NANOS = 1_000_000;

  private final Environment environment;
  private final int windowMillis;
  private final GatewayClock clock;
  private final BatterySink sink;
  private final List<GatewayRegion> regions;
  private final SendLimiter limiter = new SendLimiter();
  private final BurstHold burstHold;
  private final LeaseRenewer leases;
  private final InFlightSetpoints inFlight;

  /** The sessions that need something outside their region's fan-out, mostly a resend. */
  private final ArrayDeque<BatterySession> queuedSessions = new ArrayDeque<>();

  /** The sessions whose round trip does not fit in what remains of the grant. */
  private final ArrayDeque<BatterySession> sessionsAwaitingGrant = new ArrayDeque<>();

  /** Includes each region whose queue has rows. */
  private final BitSet waitingRegionIndexes = new BitSet();

  private boolean isSliceScheduled;
  private boolean isPollScheduled;

  // The state of the slice in progress.
  private int remainingSessionCount;
  private int minLinkClass;
  private boolean isQueueTimeSlice;

  SetpointSender(
      Environment environment,
      ClusterSettings settings,
      GatewayClock clock,
      BatterySink sink,
      List<GatewayRegion> regions,
      BarrierReporter barrierReporter) {
    this.environment = environment;
    this.clock = clock;
    this.sink = sink;
    this.regions = regions;
    windowMillis = settings.deliveryWindowMillis();
    burstHold = new BurstHold(windowMillis);
    leases = new LeaseRenewer(settings, clock, sink);
    inFlight = new InFlightSetpoints(settings, clock, sink, leases, barrierReporter, limiter);
  }

  DeliveryStatistics getStatistics() {
    return inFlight.getStatistics();
  }

  void recordInstructions(int instructionCount) {
    burstHold.recordInstructions(instructionCount, clock.getNowMillis());
  }

  void addWaitingRegion(GatewayRegion region) {
    waitingRegionIndexes.set(region.regionIndex);
  }

  /** Continues sending after new setpoints or a new grant. */
  void resumeSending() {
    queuedSessions.addAll(sessionsAwaitingGrant);
    sessionsAwaitingGrant.clear();
    scheduleRemainingWork();
  }

  /** Sends what a battery that has just reported is missing: a probe, its setpoint or a renewal. */
  void handleStatus(BatterySession session, long nowMillis) {
    limiter.recordStatus(nowMillis);
    // Without readings, the only evidence is that a refusal would have preceded this status.
    if (session.continuations.isOlderThan(nowMillis - clock.getInputLagMillis() - windowMillis)
        && !session.hasRecentReading(nowMillis)) {
      session.continuations.resolveAll(/* isHonoured= */ true);
    }
    if (leases.sendProbeIfDue(session, nowMillis)) {
      scheduleSlice();
    }
    // A re-split stops the battery earlier, unless the leader cannot journal one.
    if (session.isNearReserve()
        && session.appliedIndex != 0
        && session.sent.computeWatts(clock.getJournalTimeMillis(nowMillis)) > 0) {
      leases.revokeLeases(session);
      session.servedIndex = 0;
      scheduleSlice();
    }
    SetpointBatch batch = session.region.findCurrentBatch();
    if (batch != null && session.isFollowing(batch.key.setpointIndex())) {
      leases.renewLeaseIfDue(session, nowMillis);
      if (session.sent.needsNewTimes(clock.getJournalTimeMillis(nowMillis))) {
        session.servedIndex = 0;
        queueIfUnserved(session, nowMillis);
      }
    } else {
      queueIfUnserved(session, nowMillis);
    }
  }

  /**
   * Stops a setpoint above a lowered rating, whose readings would be refused, until a re-split or a
   * higher rating.
   */
  void enforceRating(BatterySession session) {
    if (session.sent.exceedsRating(
        session.getEnrolment(), clock.getJournalTimeMillis(clock.getNowMillis()))) {
      session.recordAttemptsAsUnconfirmed();
      leases.revokeLeasesBelow(session, Long.MAX_VALUE);
      scheduleSlice();
    } else if (session.appliedIndex == 0 && session.sent.isHeld()) {
      // The previous rating may have stopped it.
      session.servedIndex = 0;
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
        session.link.recordAnswer(
            BatteryLink.Answer.PROBE,
            nowMillis - session.probeSentMillis,
            session.link.computeInputLagMillis(clock.getInputLagMillis()),
            nowMillis,
            windowMillis);
        session.probeSentMillis = BatterySession.NO_TIME;
      }
      return;
    }
    BatterySession.Attempt attempt = session.findAttempt(setpointIndex, deadlineUptimeMillis);
    if (attempt != null) {
      inFlight.completeAttempt(session, attempt, result, nowMillis);
    } else if (result == ConfirmationResult.EXPIRED && session.dependsOn(setpointIndex)) {
      // The battery refused a renewal or a continuation, so it follows something else or nothing.
      session.continuations.resolveAll(/* isHonoured= */ false);
      session.recordReplacedAsUnconfirmed();
      if (session.hasAppliedLastSent()) {
        session.servedIndex = 0;
      }
      session.appliedIndex = 0;
    } else {
      return;
    }
    if (result == ConfirmationResult.EXPIRED
        && setpointIndex == session.sent.getTimes().setpointIndex()) {
      session.servedIndex = 0;
    }
    if (!session.link.isRefusingSetpoints()) {
      queueIfUnserved(session, nowMillis);
    }
  }

  /**
   * Queues a session that lacks its current setpoint, unless its region's fan-out will reach it.
   */
  void queueIfUnserved(BatterySession session, long nowMillis) {
    if (leases.revokeSupersededLease(session)) {
      scheduleSlice();
    }
    SetpointBatch batch = session.region.findCurrentBatch();
    if (batch == null) {
      leases.requestStopIfNeeded(session, nowMillis);
      return;
    }
    if (session.servedIndex == batch.key.setpointIndex() || session.isQueued) {
      return;
    }
    int row = session.row;
    FanOutQueue queue = session.region.queue;
    // A deferred row can wait for as long as others change, but only while it has a lease.
    if (batch.containsRow(row)
        && !markIfIdle(session, batch, row)
        && (!queue.containsRow(row)
            || leases.isRenewalDue(session, nowMillis)
            || (queue.isDeferred(row)
                && session.appliedIndex == 0
                && session.getAttemptCount() == 0))) {
      session.isQueued = true;
      queuedSessions.addLast(session);
      scheduleSlice();
    }
  }

  private void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      environment.schedule(0, this::sendSlice);
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      environment.schedule(
          POLL_NANOS,
          () -> {
            isPollScheduled = false;
            scheduleSlice();
          });
    }
  }

  private void scheduleRemainingWork() {
    if (!queuedSessions.isEmpty() || findNextRegion() != null) {
      scheduleSlice();
    } else if (hasUnpausedRows()) {
      schedulePoll();
    }
  }

  private void sendSlice() {
    isSliceScheduled = false;
    long nowMillis = clock.getNowMillis();
    if (limiter.mustWait(nowMillis)) {
      schedulePoll();
    } else if (clock.canSend(nowMillis)) {
      fillSlice(nowMillis);
      scheduleRemainingWork();
    }
    sink.flush();
  }

  private void fillSlice(long nowMillis) {
    remainingSessionCount = MAX_SLICE_SESSION_COUNT;
    minLinkClass = burstHold.computeMinLinkClass(nowMillis);
    for (int index = findWaitingRegion(0); index >= 0; index = findWaitingRegion(index + 1)) {
      regions.get(index).queue.releaseHeldRows(minLinkClass, nowMillis);
    }
    // Otherwise resends that keep expiring would hold up regions that have had no time slice.
    isQueueTimeSlice = !isQueueTimeSlice || findNextRegion() == null;
    while (isQueueTimeSlice && remainingSessionCount > 0 && !queuedSessions.isEmpty()) {
      serveQueuedSession(queuedSessions.removeFirst(), nowMillis);
    }
    for (GatewayRegion region = findNextRegion();
        region != null && remainingSessionCount > 0;
        region = findNextRegion()) {
      serveRegion(region, nowMillis);
    }
  }

  /** Returns the region that is due first, preferring those in which a battery's power changes. */
  private @Nullable GatewayRegion findNextRegion() {
    GatewayRegion region = findEarliestRegion(/* isDeferred= */ false);
    return region != null ? region : findEarliestRegion(/* isDeferred= */ true);
  }

  private @Nullable GatewayRegion findEarliestRegion(boolean isDeferred) {
    GatewayRegion earliest = null;
    for (int index = findWaitingRegion(0); index >= 0; index = findWaitingRegion(index + 1)) {
      GatewayRegion region = regions.get(index);
      if (region.queue.hasRows(isDeferred)
          && !region.pause.isPaused()
          && (earliest == null || region.queue.getDueMillis() < earliest.queue.getDueMillis())) {
        earliest = region;
      }
    }
    return earliest;
  }

  /** Returns the first index from {@code fromIndex} on of a region whose queue has rows, or -1. */
  private int findWaitingRegion(int fromIndex) {
    int index = waitingRegionIndexes.nextSetBit(fromIndex);
    while (index >= 0 && regions.get(index).queue.isEmpty()) {
      waitingRegionIndexes.clear(index);
      index = waitingRegionIndexes.nextSetBit(index);
    }
    return index;
  }

  private boolean hasUnpausedRows() {
    int index = findWaitingRegion(0);
    while (index >= 0 && regions.get(index).pause.isPaused()) {
      index = findWaitingRegion(index + 1);
    }
    return index >= 0;
  }

  private void serveQueuedSession(BatterySession session, long nowMillis) {
    session.isQueued = false;
    SetpointBatch batch = session.region.findCurrentBatch();
    // The entry that ends a pause starts another fan-out.
    if (batch != null && session.isAttached && !session.region.pause.isPaused()) {
      session.region.queue.startResendWait(nowMillis);
      if (batch.containsRow(session.row) && serveSession(session, batch, nowMillis)) {
        serveGroup(session.group, nowMillis);
      }
    }
  }

  private void serveRegion(GatewayRegion region, long nowMillis) {
    boolean isDeferred = !region.queue.hasRows(/* isDeferred= */ false);
    while (remainingSessionCount > 0 && region.queue.hasRows(isDeferred)) {
      int row = region.queue.pollRow(isDeferred);
      if (isDeferred || !holdRow(region, row, nowMillis)) {
        if (serveRow(region, row, nowMillis)) {
          region.queue.recordTimeSlice();
        }
        serveGroup(region.table.groups[row], nowMillis);
      }
    }
  }

  /** Serves ahead of their regions' time slices the queued batteries that share a write. */
  private void serveGroup(@Nullable WriteGroup group, long nowMillis) {
    if (group == null) {
      return;
    }
    BitSet positions = group.queuedPositions;
    for (int position = positions.nextSetBit(0);
        position >= 0;
        position = positions.nextSetBit(position + 1)) {
      GatewayRegion region = group.getRegion(position);
      int row = group.getRow(position);
      if (!region.queue.containsRow(row)) {
        positions.clear(position);
      } else if (!region.pause.isPaused()
          && (region.queue.isDeferred(row) || !holdRow(region, row, nowMillis))) {
        positions.clear(position);
        region.queue.removeRow(row);
        serveRow(region, row, nowMillis);
      }
    }
  }

  /** Returns whether the row now waits for the end of a burst. */
  private boolean holdRow(GatewayRegion region, int row, long nowMillis) {
    int linkClass = region.table.getLinkClass(row);
    if (linkClass >= minLinkClass
        || Objects.requireNonNull(region.findCurrentBatch()).isStop
        || !region.queue.holdRow(row, linkClass, nowMillis)) {
      return false;
    }
    region.table.markInGroup(row);
    addWaitingRegion(region);
    return true;
  }

  private boolean serveRow(GatewayRegion region, int row, long nowMillis) {
    BatterySession session = region.table.sessions[row];
    return session != null
        && serveSession(session, Objects.requireNonNull(region.findCurrentBatch()), nowMillis);
  }

  /** Returns whether a setpoint or a continuation was sent. */
  private boolean serveSession(BatterySession session, SetpointBatch batch, long nowMillis) {
    int row = session.row;
    remainingSessionCount--;
    if (session.servedIndex == batch.key.setpointIndex()
        || markIfIdle(session, batch, row)
        || (!batch.isHeld(row) && !batch.isStop && session.isAwaitingFirstReading(nowMillis))) {
      return false;
    }
    boolean isReporting = session.isReporting(nowMillis - clock.getInputLagMillis());
    // The downlink may work although no answer arrives, and a revocation cannot expire.
    if (!batch.hasPower(row)
        && (!batch.isHeld(row) || session.sent.hasPower())
        && (!isReporting
            || session.link.isSlow()
            || (batch.isStop && !inFlight.hasRoom(session, nowMillis)))) {
      session.recordAttemptsAsUnconfirmed();
      leases.revokeLeases(session);
    }
    if (!isReporting) {
      return false;
    }
    if (session.isNearReserve()
        && batch.computeWatts(row, clock.getJournalTimeMillis(nowMillis)) > 0) {
      leases.revokeLeases(session);
      return false;
    }
    boolean isRepeated = session.sent.isRepeatedBy(batch, row);
    // A profile that has fallen to 0 W gets a stop, so that the battery becomes idle.
    if (batch.isHeld(row) == session.sent.isHeld()
        && (isRepeated
            || session.sent.hasSamePower(batch, row, clock.getJournalTimeMillis(nowMillis)))) {
      boolean needsSetpoint =
          isRepeated
              ? session.sent.needsNewTimes(clock.getJournalTimeMillis(nowMillis))
              : session.sent.isHeld() && !leases.canContinue(session, batch);
      if (!session.hasAppliedLastSent()) {
        // Its answer will probably make another setpoint unnecessary.
        if (!needsSetpoint && session.getAttemptCount() > 0) {
          return false;
        }
      } else if (!needsSetpoint) {
        session.servedIndex = batch.key.setpointIndex();
        if (session.continuations.isEmpty()) {
          session.replacedIndexes.clear();
        }
        if (isRepeated && session.continuations.isEmpty()) {
          batch.recordContinued(session.offset);
        } else {
          session.continuations.addBatch(batch, nowMillis);
        }
        if (!isRepeated && !leases.sendContinuation(session, batch, row, nowMillis)) {
          remainingSessionCount = 0;
        }
        return !isRepeated;
      }
    }
    return sendSetpoint(session, batch, row, nowMillis);
  }

  /** Returns whether the battery could take the setpoint. */
  private boolean sendSetpoint(
      BatterySession session, SetpointBatch batch, int row, long nowMillis) {
    if (session.link.isSlow()
        || session.link.getLeastWindowMillis(windowMillis) > clock.getRecentWindowMillis()
        || !(batch.isStop || inFlight.hasRoom(session, nowMillis))) {
      return false;
    }
    if (holdRow(session.region, row, nowMillis)) {
      return false;
    }
    // A longer link is tried under any grant that leaves half of the window, as a fresh one does.
    if (Math.min(session.link.getLeastWindowMillis(windowMillis), windowMillis / 2)
        > clock.getGrantDeadlineMillis() - nowMillis) {
      if (!session.isQueued) {
        session.isQueued = true;
        sessionsAwaitingGrant.addLast(session);
      }
      return false;
    }
    session.servedIndex = batch.key.setpointIndex();
    if (!inFlight.sendSetpoint(session, batch, row, nowMillis)) {
      remainingSessionCount = 0;
    }
    return true;
  }

  /** Returns whether the battery is idle and stays so, in which case it needs nothing. */
  private static boolean markIfIdle(BatterySession session, SetpointBatch batch, int row) {
    if (!session.isIdle() || batch.isHeld(row)) {
      return false;
    }
    session.servedIndex = batch.key.setpointIndex();
    batch.recordIdle(session.offset);
    return true;
  }
}
