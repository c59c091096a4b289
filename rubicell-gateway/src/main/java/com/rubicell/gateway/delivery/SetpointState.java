package com.rubicell.gateway.delivery;

import static com.rubicell.gateway.delivery.SessionTiming.ANSWER_TIMEOUT_MILLIS;
import static com.rubicell.gateway.delivery.SessionTiming.NO_TIME;

import com.rubicell.model.battery.ConfirmationResult;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * The state machine of what one battery follows, during one session in one region. Its {@code
 * record} methods are the only transitions. docs/delivery.md has their table.
 */
final class SetpointState {
  enum Phase {
    /** The battery may follow anything: it has just attached, or lost its last setpoint. */
    UNKNOWN,
    /** It has confirmed a release, or its readings name no instruction. */
    IDLE,
    /** It has not confirmed the last setpoint, and an answer is outstanding. */
    SENT,
    /** It has refused the last setpoint, which it should follow. */
    REFUSED,
    /** It has confirmed the last setpoint. */
    FOLLOWING,
    /** It follows the last setpoint if it has honoured a continuation, which has no answer. */
    CONTINUED
  }

  final SentSetpoint sent = new SentSetpoint();

  /** The grant time on which the battery's lease is based. */
  long leaseMillis;

  /** The battery's uptime at which the last lease that it was sent ends. */
  long leaseEndUptimeMillis;

  private final GatewayRegion region;
  private final ConnectionWindow window;
  private final int row;
  private final int offset;
  private final EarlierSetpoints earlier = new EarlierSetpoints();

  /** The newest of the sent setpoints that are not yet answered. */
  private int firstAttempt = Attempts.NONE;

  private int attemptCount;

  /** Whether the battery has refused the last setpoint, whose lease would not have ended yet. */
  private boolean isRefused;

  /**
   * The last entry for which the battery got all that it needs, or 0 if it must be served again.
   */
  private long servedIndex;

  /** The last setpoint that the battery applied, or 0 if it is not known to follow one. */
  private long appliedIndex;

  /** The setpoint from which continuations have led to {@link #appliedIndex}. */
  private long confirmedIndex;

  /** The last entry for which the battery may need something, although it is idle. */
  private long pendingIndex;

  /** When the oldest continuation whose outcome is unknown was sent. */
  private long continuationMillis = NO_TIME;

  SetpointState(GatewayRegion region, int row, ConnectionWindow window) {
    this.region = region;
    this.window = window;
    this.row = row;
    offset = region.table.offsets[row];
  }

  Phase getPhase() {
    if (hasAppliedLastSent()) {
      return continuationMillis == NO_TIME ? Phase.FOLLOWING : Phase.CONTINUED;
    }
    if (attemptCount > 0) {
      return Phase.SENT;
    }
    if (isRefused && sent.getSetpointIndex() == region.getLatestIndex()) {
      return Phase.REFUSED;
    }
    return isIdle() ? Phase.IDLE : Phase.UNKNOWN;
  }

  /**
   * Returns the power that the battery should have at a journal time, or {@link
   * ResponseMonitor#RELEASED}.
   */
  int computeCommand(long timeMillis) {
    return isCommanded() || getPhase() == Phase.REFUSED
        ? sent.computeCommand(timeMillis)
        : ResponseMonitor.RELEASED;
  }

  boolean isIdle() {
    return region.table.hasFlag(row, SessionTable.IDLE);
  }

  /** Returns whether the battery is idle, and its region's fan-out takes care of the last entry. */
  boolean needsNothing() {
    return pendingIndex < region.getLatestIndex() && isIdle() && !needsRevocation();
  }

  /** Makes each status check the region's last entry again, while the battery is idle. */
  void recordPendingEntry() {
    pendingIndex = region.getLatestIndex();
  }

  /** See {@link SessionPrefetcher}. */
  long prefetchLists() {
    return earlier.prefetchValues() + region.attempts.getSetpointIndex(firstAttempt);
  }

  long getServedIndex() {
    return servedIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  boolean hasAppliedLastSent() {
    return appliedIndex != 0 && appliedIndex == sent.getSetpointIndex();
  }

  /** Returns whether the battery holds the power that the entry gives it, under any index. */
  boolean isFollowing(long setpointIndex) {
    return appliedIndex == setpointIndex || (servedIndex == setpointIndex && hasAppliedLastSent());
  }

  /** Returns whether the battery follows a setpoint of this session, or is expected to. */
  boolean isCommanded() {
    return appliedIndex != 0 || attemptCount > 0;
  }

  boolean needsRevocation() {
    return appliedIndex != 0 || earlier.hasUnconfirmed();
  }

  /** Returns whether the battery may follow a setpoint of this session. */
  boolean mayBeRunning() {
    return isCommanded() || earlier.getCount() > 0 || sent.isHeld();
  }

  boolean hasContinuationBefore(long timeMillis) {
    return continuationMillis != NO_TIME && continuationMillis < timeMillis;
  }

  boolean hasAttemptSince(long timeMillis) {
    return attemptCount > 0 && region.attempts.getSentMillis(firstAttempt) > timeMillis;
  }

  /** Returns the attempt that a confirmation answers, or {@link Attempts#NONE}. */
  int findAttempt(long setpointIndex, long applyByUptimeMillis) {
    return region.attempts.findAttempt(firstAttempt, setpointIndex, applyByUptimeMillis);
  }

  /** Returns every setpoint of this session that the battery may follow, or be about to. */
  long[] listPossibleIndexes() {
    var indexes = new LongArraySet(4);
    earlier.copyIndexes(indexes);
    indexes.add(appliedIndex);
    indexes.add(sent.getSetpointIndex());
    forEachAttemptIndex(indexes::add);
    indexes.remove(0);
    return indexes.toLongArray();
  }

  /** Makes the sender compare the battery with the current setpoints again. */
  void recordUnserved() {
    servedIndex = 0;
  }

  /** Serves an idle battery that stays released. */
  void recordIdle(SetpointBatch batch) {
    servedIndex = batch.times.setpointIndex();
    batch.recordIdle(offset);
  }

  /** Serves a battery whose last setpoint already has the batch's power and instruction. */
  void recordRepetition(SetpointBatch batch) {
    servedIndex = batch.times.setpointIndex();
    if (continuationMillis == NO_TIME) {
      earlier.removeReplacedBelow(Long.MAX_VALUE);
      batch.recordContinued(offset);
    } else {
      batch.unverifiedRows.set(row);
    }
  }

  void recordContinuation(SetpointBatch batch, long nowMillis, long journalTimeMillis) {
    if (continuationMillis == NO_TIME) {
      earlier.removeReplacedBelow(Long.MAX_VALUE);
      continuationMillis = nowMillis;
    }
    batch.unverifiedRows.set(row);
    sent.setSetpoint(batch, row, journalTimeMillis);
    earlier.addReplaced(appliedIndex);
    servedIndex = batch.times.setpointIndex();
    appliedIndex = servedIndex;
  }

  void recordSetpoint(
      SetpointBatch batch,
      long applyByUptimeMillis,
      long deadlineMillis,
      long nowMillis,
      long journalTimeMillis) {
    servedIndex = batch.times.setpointIndex();
    sent.setSetpoint(batch, row, journalTimeMillis);
    setIdle(false);
    region.table.steadyWatts[row] = sent.getSteadyWatts();
    firstAttempt =
        region.attempts.addAttempt(
            firstAttempt,
            servedIndex,
            applyByUptimeMillis,
            nowMillis,
            deadlineMillis,
            window.addSetpoint());
    attemptCount++;
    isRefused = false;
    batch.recordSent(deadlineMillis, region.table.getLinkClass(row));
  }

  void recordAnswer(int attempt, SetpointBatch batch, ConfirmationResult result) {
    long setpointIndex = region.attempts.getSetpointIndex(attempt);
    batch.recordConfirmed(
        offset, region.attempts.getDeadlineMillis(attempt), result == ConfirmationResult.APPLIED);
    removeAttempt(attempt);
    if (result == ConfirmationResult.APPLIED) {
      // The refusal of an earlier continuation would have arrived first.
      recordContinuationsHonoured();
      appliedIndex = Math.max(appliedIndex, setpointIndex);
      confirmedIndex = Math.max(confirmedIndex, setpointIndex);
      earlier.removeAllBelow(setpointIndex + 1);
      // A battery that has confirmed its release needs no lease.
      if (hasAppliedLastSent() && !sent.isHeld()) {
        appliedIndex = 0;
        setIdle(true);
      }
    } else if (setpointIndex == sent.getSetpointIndex()) {
      servedIndex = 0;
      isRefused = true;
    }
  }

  /** Records that the battery's uptime has passed the last lease before its setpoint's end. */
  void recordLeaseEnd() {
    isRefused = false;
    if (appliedIndex != 0) {
      recordRefusal(appliedIndex);
    }
  }

  /**
   * Records that the battery refused a renewal or a continuation, and so follows something else or
   * nothing.
   *
   * @return false if that says nothing about the setpoint that it applied last
   */
  boolean recordRefusal(long setpointIndex) {
    if (setpointIndex < confirmedIndex || setpointIndex > appliedIndex) {
      return false;
    }
    resolveContinuations(/* isHonoured= */ false);
    earlier.markAllUnconfirmed();
    if (hasAppliedLastSent() || setpointIndex == sent.getSetpointIndex()) {
      servedIndex = 0;
    }
    appliedIndex = 0;
    return true;
  }

  /** Another gateway may hold the battery, so only its readings show whether it is idle. */
  void recordReading(long second, int joules, long instructionIndex, long nowMillis) {
    if (continuationMillis != NO_TIME) {
      verifyContinuations(instructionIndex, nowMillis);
    }
    earlier.removeReplacedBelow(instructionIndex);
    if (isCommanded() || second * 1000 < sent.getSentMillis() + ANSWER_TIMEOUT_MILLIS) {
      return;
    }
    if (instructionIndex == 0) {
      setIdle(true);
    } else if (isIdle() && !isExplainedByLastRelease(joules, instructionIndex)) {
      setIdle(false);
      servedIndex = 0;
    }
  }

  void recordContinuationsHonoured() {
    resolveContinuations(/* isHonoured= */ true);
  }

  /** Records the continuations as unconfirmed, so that the battery gets a setpoint instead. */
  void recordContinuationTimeout() {
    resolveContinuations(/* isHonoured= */ false);
    earlier.markAllUnconfirmed();
    if (hasAppliedLastSent()) {
      earlier.addUnconfirmed(appliedIndex);
      appliedIndex = 0;
      servedIndex = 0;
    }
  }

  /**
   * Stops waiting for answers to the setpoints sent before {@code timeMillis}.
   *
   * @return whether there were any
   */
  boolean recordAnswerTimeout(long timeMillis) {
    int previousCount = attemptCount;
    for (int attempt = firstAttempt; attempt != Attempts.NONE; ) {
      int next = region.attempts.getNext(attempt);
      if (region.attempts.getSentMillis(attempt) < timeMillis) {
        long setpointIndex = region.attempts.getSetpointIndex(attempt);
        region.getBatch(setpointIndex).recordAbandoned(offset);
        earlier.addUnconfirmed(setpointIndex);
        servedIndex = servedIndex == setpointIndex ? 0 : servedIndex;
        removeAttempt(attempt);
      }
      attempt = next;
    }
    return attemptCount < previousCount;
  }

  /** Records that no outstanding answer or evidence will arrive. */
  void recordDetachment() {
    resolveContinuations(/* isHonoured= */ false);
    recordAnswerTimeout(Long.MAX_VALUE);
  }

  void recordReboot() {
    recordDetachment();
    servedIndex = 0;
    appliedIndex = 0;
    isRefused = false;
  }

  /** Makes the next revocation include the setpoints in flight. */
  void recordAttemptsAsUnconfirmed() {
    forEachAttemptIndex(earlier::addUnconfirmed);
  }

  /**
   * Records the revocation of the applied setpoint, or else of an unconfirmed one below {@code
   * endIndex}.
   *
   * @return the index that the revocation must name, or 0 if none remains
   */
  long recordRevocation(long endIndex) {
    long setpointIndex = appliedIndex;
    if (setpointIndex == 0) {
      return earlier.replaceUnconfirmed(endIndex);
    }
    earlier.markAllUnconfirmed();
    earlier.addReplaced(setpointIndex);
    appliedIndex = 0;
    return setpointIndex;
  }

  /** Remembers that all of {@link #listPossibleIndexes} were revoked, which may be lost. */
  void recordRevocationOfAll() {
    LongStream.of(listPossibleIndexes()).forEach(earlier::addReplaced);
  }

  private void setIdle(boolean isIdle) {
    if (!isIdle) {
      region.table.clearFlags(row, SessionTable.IDLE);
      return;
    }
    if (!isIdle()) {
      recordPendingEntry();
    }
    region.table.setFlags(row, SessionTable.IDLE);
    region.table.clearFlags(row, SessionTable.ASSIGNED);
  }

  private void removeAttempt(int attempt) {
    firstAttempt = region.attempts.removeAttempt(firstAttempt, attempt);
    attemptCount--;
    window.removeSetpoint();
  }

  private void forEachAttemptIndex(LongConsumer action) {
    for (int attempt = firstAttempt;
        attempt != Attempts.NONE;
        attempt = region.attempts.getNext(attempt)) {
      action.accept(region.attempts.getSetpointIndex(attempt));
    }
  }

  /** Another gateway may have sent the battery a later re-split of the same instruction. */
  private boolean isExplainedByLastRelease(int joules, long instructionIndex) {
    return !sent.isHeld()
        && instructionIndex == sent.getInstructionIndex()
        && (ResponseMonitor.isStandby(joules)
            || sent.getSetpointIndex() == region.getLatestIndex());
  }

  /** A reading proves the continuations up to the last of its instruction. */
  private void verifyContinuations(long instructionIndex, long nowMillis) {
    boolean isProven = false;
    boolean hasLaterBatch = false;
    List<SetpointBatch> batches = region.getBatches();
    for (int position = batches.size() - 1; position >= 0; position--) {
      SetpointBatch batch = batches.get(position);
      if (batch.unverifiedRows.get(row)) {
        isProven |= batch.times.instructionIndex() == instructionIndex;
        hasLaterBatch |= !isProven;
        if (isProven) {
          batch.resolveContinuation(row, offset, /* isHonoured= */ true);
        }
      }
    }
    if (isProven) {
      continuationMillis = hasLaterBatch ? nowMillis : NO_TIME;
    }
  }

  private void resolveContinuations(boolean isHonoured) {
    if (continuationMillis != NO_TIME) {
      continuationMillis = NO_TIME;
      for (SetpointBatch batch : region.getBatches()) {
        batch.resolveContinuation(row, offset, isHonoured);
      }
    }
  }
}
