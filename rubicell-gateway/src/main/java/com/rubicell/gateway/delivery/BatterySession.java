package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.BatteryLease;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** One battery's attachment to a gateway. */
public final class BatterySession {
  /** A sent setpoint that is not yet answered. A session reuses these objects. */
  static final class Attempt {
    long setpointIndex;
    long applyByUptimeMillis;
    long deadlineMillis;
    long sentMillis;
    private @Nullable Attempt next;
  }

  static final long NO_TIME = -1;

  /** A battery that has sent no status for this long is offline. */
  private static final int SILENCE_TIMEOUT_MILLIS = 5000;

  static final int STATUS_INTERVAL_MILLIS = 1000;

  /**
   * A status is overdue once it is later than one TCP retransmission on the longest link explains.
   */
  private static final int STATUS_DELAY_MILLIS = 400;

  /** A battery sends a reading each second, at most a second after that second ends. */
  private static final int READING_DELAY_MILLIS = 2000;

  /** A new battery may hold somewhat more than its rated capacity. */
  private static final int MAX_CHARGE_PERCENT = 125;

  final BatteryLink link = new BatteryLink();
  final ResponseMonitor monitor;
  final IdentityMonitor identity;
  final @Nullable WriteGroup group;

  // These change only in moveTo.
  GatewayRegion region;
  int offset;
  int row;
  SentSetpoint sent = new SentSetpoint();
  UnverifiedContinuations continuations;

  boolean isAttached = true;
  boolean isQueued;

  public long statusMillis = NO_TIME;
  long firstStatusMillis = NO_TIME;

  /** The first status since the battery was last offline. */
  long onlineMillis;

  int stateOfChargeWattHours;
  int meteredWatts;
  boolean acceptsContinuations;

  /** The readings that have exceeded the rating since the last valid one. */
  long excessiveReadingCount;

  /** The instruction that the latest reading names, or 0. */
  long readingInstructionIndex;

  /**
   * The last entry for which the battery got all that it needs, or 0 if it must be served again.
   */
  long servedIndex;

  /** The last setpoint that the battery applied, or 0 if it is not known to follow one. */
  long appliedIndex;

  /**
   * The setpoints that were revoked or continued. Neither command has an answer, and either may be
   * lost, so the battery may still follow one.
   */
  final LongSet replacedIndexes = new LongArraySet();

  /** The setpoint from which continuations have led to {@link #appliedIndex}. */
  private long confirmedIndex;

  /** The setpoints after {@link #appliedIndex} that the battery may follow without an answer. */
  private @Nullable LongSet unconfirmedIndexes;

  /** The grant time on which the battery's lease is based. */
  long leaseMillis;

  long probeSentMillis = NO_TIME;
  long probeUptimeMillis;

  private BatteryEnrolment enrolment;
  private final int handle;
  private final Attempt firstAttempt = new Attempt();
  private int attemptCount;
  private int statusIntervalMillis;

  // These are values of statusMillis, because a battery without a status is offline anyway.
  private long onTimeUntilMillis;
  private long skewedUntilMillis;

  private byte declaredLimits;
  private long expectedStatusMillis;

  private long readingMillis = NO_TIME;

  BatterySession(
      BatteryEnrolment enrolment, int handle, GatewayRegion region, @Nullable WriteGroup group) {
    this.group = group;
    this.enrolment = enrolment;
    this.handle = handle;
    this.region = region;
    this.offset = enrolment.regionOffset();
    this.row = region.table.internOffset(offset);
    this.monitor = enrolment.isRetired() ? new ResponseMonitor() : region.table.monitors[row];
    this.continuations = new UnverifiedContinuations(region, offset);
    this.identity = region.table.identities[row];
  }

  public BatteryEnrolment getEnrolment() {
    return enrolment;
  }

  /** Returns false, without a change, if the session cannot continue under {@code changed}. */
  boolean updateEnrolment(BatteryEnrolment changed) {
    if (changed.regionIndex() != enrolment.regionIndex()
        || changed.regionOffset() != offset
        || changed.isRetired() != enrolment.isRetired()
        || !changed.hubId().equals(enrolment.hubId())) {
      return false;
    }
    enrolment = changed;
    return true;
  }

  /**
   * Returns whether only the battery's position changes. A silent battery's session ends instead,
   * so that its next one repeats the revocation of the former region's setpoints.
   */
  boolean canMoveTo(BatteryEnrolment changed, long nowMillis) {
    return isAttached
        && statusMillis != NO_TIME
        && !region.isStatusOverdue(row, nowMillis)
        && !changed.isRetired()
        && changed.hubId().equals(enrolment.hubId())
        && (changed.regionIndex() != region.regionIndex || changed.regionOffset() != offset);
  }

  /**
   * Joins {@code newRegion} as a battery that has just connected, but keeps what is known of its
   * link and status. The session must have left its region, with its leases revoked.
   */
  void moveTo(BatteryEnrolment changed, GatewayRegion newRegion) {
    int statusDeadlineMillis = region.table.statusDeadlinesMillis[row];
    enrolment = changed;
    region = newRegion;
    offset = changed.regionOffset();
    row = region.table.internOffset(offset);
    sent = new SentSetpoint();
    continuations = new UnverifiedContinuations(region, offset);
    servedIndex = 0;
    appliedIndex = 0;
    confirmedIndex = 0;
    unconfirmedIndexes = null;
    region.addSession(this);
    region.table.statusDeadlinesMillis[row] = statusDeadlineMillis;
  }

  /** Returns the value that was passed to {@link GatewayDelivery#attach}. */
  public int getHandle() {
    return handle;
  }

  /** Records whether a live reading's second was near journal time. */
  public void recordReadingTime(boolean isOnTime) {
    if (isOnTime) {
      onTimeUntilMillis = statusMillis + SILENCE_TIMEOUT_MILLIS;
    } else {
      skewedUntilMillis = statusMillis + SILENCE_TIMEOUT_MILLIS;
    }
  }

  /** {@code inputMillis} is the time up to which the gateway has read its input. */
  boolean isReporting(long inputMillis) {
    return statusMillis != NO_TIME && inputMillis - statusMillis < SILENCE_TIMEOUT_MILLIS;
  }

  void recordStatus(int chargeWattHours, StatusExtension extension, long nowMillis) {
    firstStatusMillis = statusMillis == NO_TIME ? nowMillis : firstStatusMillis;
    onlineMillis = isReporting(nowMillis) ? onlineMillis : nowMillis;
    // The interval follows a longer gap at once, and a shorter one slowly.
    statusIntervalMillis =
        Math.clamp(
            Math.max(
                statusMillis == NO_TIME ? 0 : nowMillis - statusMillis,
                statusIntervalMillis * 7 / 8),
            STATUS_INTERVAL_MILLIS,
            SILENCE_TIMEOUT_MILLIS);
    // A status that shares a confirmation's packet comes early, and the next one at the usual time.
    long usualMillis =
        statusMillis == firstStatusMillis
            ? 0
            : Math.min(
                expectedStatusMillis + STATUS_INTERVAL_MILLIS * 31 / 32,
                nowMillis + 2 * STATUS_INTERVAL_MILLIS);
    expectedStatusMillis = Math.max(usualMillis, nowMillis + STATUS_INTERVAL_MILLIS);
    region.table.statusDeadlinesMillis[row] =
        (int)
            (Math.max(expectedStatusMillis, nowMillis + statusIntervalMillis)
                + STATUS_DELAY_MILLIS);
    statusMillis = nowMillis;
    stateOfChargeWattHours = chargeWattHours;
    acceptsContinuations = extension.acceptsContinuations();
    declaredLimits =
        (extension.maxChargeWatts() & extension.maxDischargeWatts()) == Integer.MAX_VALUE
            ? PowerLimits.NONE
            : PowerLimits.combineLimits(
                PowerLimits.createDeclared(
                    1, extension.maxDischargeWatts(), enrolment.maxDischargeWatts()),
                PowerLimits.createDeclared(
                    -1, extension.maxChargeWatts(), enrolment.maxChargeWatts()));
  }

  /**
   * Records a live reading. Another gateway may have held the battery or may hold it now, so only
   * its readings show whether it is idle.
   */
  void recordReading(long second, int joules, long instructionIndex, long nowMillis) {
    excessiveReadingCount = 0;
    readingInstructionIndex = instructionIndex;
    boolean isReadingInstructed = instructionIndex != 0;
    if (readingMillis == NO_TIME && isReadingInstructed && ResponseMonitor.isStandby(joules)) {
      monitor.recordEarlierFailure();
    }
    readingMillis = statusMillis;
    meteredWatts = joules;
    continuations.recordReading(instructionIndex, statusMillis);
    removeReplacedIndexesBelow(instructionIndex);
    long startMillis = second * 1000;
    if (hasKnownCommand()) {
      monitor.recordReading(
          second,
          joules,
          appliedIndex != 0 || attemptCount > 0
              ? sent.computeCommand(startMillis + 500)
              : ResponseMonitor.RELEASED,
          nowMillis);
    }
    if (appliedIndex != 0
        || attemptCount > 0
        || startMillis < sent.getSentMillis() + READING_DELAY_MILLIS) {
      return;
    }
    if (!isReadingInstructed) {
      setIdle(true);
    } else if (isIdle() && !isExplainedByLastStop(joules)) {
      setIdle(false);
      servedIndex = 0;
    }
  }

  /** Returns false if the latest reading may follow a setpoint of another gateway. */
  boolean hasKnownCommand() {
    return readingInstructionIndex == 0 || sent.getTimes().setpointIndex() != 0;
  }

  /** Another gateway may have sent the battery a later re-split of the same instruction. */
  private boolean isExplainedByLastStop(int joules) {
    return !sent.isHeld()
        && readingInstructionIndex == sent.getTimes().instructionIndex()
        && (ResponseMonitor.isStandby(joules)
            || sent.getTimes().setpointIndex() == region.getLatestIndex());
  }

  /** Returns whether a reading is about to show if this new session's battery needs a stop. */
  boolean isAwaitingFirstReading(long nowMillis) {
    return readingMillis == NO_TIME
        && sent.getTimes().setpointIndex() == 0
        && nowMillis - firstStatusMillis < READING_DELAY_MILLIS;
  }

  boolean hasRecentReading(long inputMillis) {
    return readingMillis != NO_TIME && inputMillis - readingMillis < SILENCE_TIMEOUT_MILLIS;
  }

  boolean isIdle() {
    return region.table.idleRows.get(row);
  }

  void setIdle(boolean isIdle) {
    region.table.idleRows.set(row, isIdle);
    if (isIdle) {
      region.table.assignedRows.clear(row);
    }
  }

  void recordApplied(long setpointIndex) {
    // The refusal of an earlier continuation would have arrived first.
    continuations.resolveAll(/* isHonoured= */ true);
    appliedIndex = Math.max(appliedIndex, setpointIndex);
    removeReplacedIndexesBelow(setpointIndex);
    confirmedIndex = Math.max(confirmedIndex, setpointIndex);
    drainUnconfirmedIndexes(setpointIndex + 1);
    // A battery that has confirmed its release needs no lease.
    if (hasAppliedLastSent() && !sent.isHeld()) {
      appliedIndex = 0;
      setIdle(true);
    }
  }

  void recordUnconfirmed(long setpointIndex) {
    if (unconfirmedIndexes == null) {
      unconfirmedIndexes = new LongArraySet();
    }
    unconfirmedIndexes.add(setpointIndex);
  }

  /** Counts the setpoints in flight among those that the battery may follow. */
  void recordAttemptsAsUnconfirmed() {
    for (Attempt attempt = firstAttempt; attempt != null; attempt = attempt.next) {
      if (attempt.setpointIndex != 0) {
        recordUnconfirmed(attempt.setpointIndex);
      }
    }
  }

  /** Counts the revoked and continued setpoints among those that the battery may follow. */
  void recordReplacedAsUnconfirmed() {
    replacedIndexes.forEach((long index) -> recordUnconfirmed(index));
  }

  private void removeReplacedIndexesBelow(long endIndex) {
    if (!replacedIndexes.isEmpty()) {
      replacedIndexes.removeIf((long index) -> index < endIndex);
    }
  }

  boolean mayHoldLease() {
    return appliedIndex != 0 || unconfirmedIndexes != null;
  }

  /** Returns whether the battery may deliver power under a setpoint of this session. */
  boolean mayBeRunning() {
    return mayHoldLease() || !replacedIndexes.isEmpty() || sent.isHeld() || attemptCount > 0;
  }

  /** Returns every setpoint of this session that the battery may follow, or be about to. */
  BatteryLease describeLease() {
    var indexes = new LongArraySet(replacedIndexes);
    indexes.add(appliedIndex);
    indexes.add(sent.getTimes().setpointIndex());
    if (unconfirmedIndexes != null) {
      indexes.addAll(unconfirmedIndexes);
    }
    for (Attempt attempt = firstAttempt; attempt != null; attempt = attempt.next) {
      indexes.add(attempt.setpointIndex);
    }
    indexes.remove(0L);
    return new BatteryLease(
        enrolment.batteryIndex(), region.regionIndex, link.getBootId(), indexes.toLongArray());
  }

  /** Removes and returns the unconfirmed setpoints below {@code endIndex}. */
  long[] drainUnconfirmedIndexes(long endIndex) {
    if (unconfirmedIndexes == null) {
      return LongArrays.EMPTY_ARRAY;
    }
    long[] indexes = unconfirmedIndexes.longStream().filter(index -> index < endIndex).toArray();
    unconfirmedIndexes.removeIf((long index) -> index < endIndex);
    if (unconfirmedIndexes.isEmpty()) {
      unconfirmedIndexes = null;
    }
    return indexes;
  }

  /** Returns whether a refusal of {@code setpointIndex} disproves {@link #appliedIndex}. */
  boolean dependsOn(long setpointIndex) {
    return setpointIndex >= confirmedIndex && setpointIndex <= appliedIndex;
  }

  boolean hasAppliedLastSent() {
    return appliedIndex != 0 && appliedIndex == sent.getTimes().setpointIndex();
  }

  /** Returns whether the battery holds the power that the entry gives it, under any index. */
  boolean isFollowing(long setpointIndex) {
    return appliedIndex == setpointIndex || (servedIndex == setpointIndex && hasAppliedLastSent());
  }

  byte getPowerLimits() {
    return excessiveReadingCount >= ResponseMonitor.MAX_DEAD_TIME_SECONDS
        ? PowerLimits.FAILED_IN_BOTH_DIRECTIONS
        : PowerLimits.combineLimits(declaredLimits, monitor.getFailedLimits());
  }

  byte computeAvailability(long inputMillis) {
    if (!isReporting(inputMillis)) {
      return RegionAvailability.OFFLINE;
    }
    if (identity.hasConflict(statusMillis)) {
      return RegionAvailability.IDENTITY_CONFLICT;
    }
    if (statusMillis < skewedUntilMillis && statusMillis >= onTimeUntilMillis) {
      return RegionAvailability.CLOCK_SKEW;
    }
    if (link.isSlow()) {
      return RegionAvailability.SLOW_LINK;
    }

    long ratedWattHours = (long) enrolment.capacityWattHours() + enrolment.reserveWattHours();
    if (100L * stateOfChargeWattHours > MAX_CHARGE_PERCENT * ratedWattHours) {
      return RegionAvailability.NOT_DELIVERING;
    }
    long level =
        RegionAvailability.CHARGE_LEVEL_COUNT
            * getUsableWattHours()
            / Math.max(1, enrolment.capacityWattHours());
    return RegionAvailability.createState(
        link.getLinkClass(), Math.clamp(level, 0, RegionAvailability.CHARGE_LEVEL_COUNT - 1));
  }

  /** Returns whether under half of the lowest charge level remains above the owner's reserve. */
  boolean isNearReserve() {
    return enrolment.reserveWattHours() > 0
        && getUsableWattHours() * 2 * RegionAvailability.CHARGE_LEVEL_COUNT
            < enrolment.capacityWattHours();
  }

  long getUsableWattHours() {
    return (long) stateOfChargeWattHours - enrolment.reserveWattHours();
  }

  int getAttemptCount() {
    return attemptCount;
  }

  boolean hasAttemptSince(long timeMillis) {
    for (Attempt attempt = firstAttempt; attempt != null; attempt = attempt.next) {
      if (attempt.setpointIndex != 0 && attempt.sentMillis > timeMillis) {
        return true;
      }
    }
    return false;
  }

  void addAttempt(
      long setpointIndex, long applyByUptimeMillis, long deadlineMillis, long nowMillis) {
    Attempt attempt = firstAttempt;
    while (attempt.setpointIndex != 0) {
      if (attempt.next == null) {
        attempt.next = new Attempt();
      }
      attempt = attempt.next;
    }
    attempt.setpointIndex = setpointIndex;
    attempt.applyByUptimeMillis = applyByUptimeMillis;
    attempt.deadlineMillis = deadlineMillis;
    attempt.sentMillis = nowMillis;
    attemptCount++;
  }

  @Nullable Attempt findAttempt(long setpointIndex, long applyByUptimeMillis) {
    for (Attempt attempt = firstAttempt; attempt != null; attempt = attempt.next) {
      if (attempt.setpointIndex == setpointIndex
          && attempt.applyByUptimeMillis == applyByUptimeMillis) {
        return attempt;
      }
    }
    return null;
  }

  void removeAttempt(Attempt attempt) {
    attempt.setpointIndex = 0;
    attemptCount--;
  }

  /** Records the continuations as unconfirmed, so that the battery gets a setpoint instead. */
  void abandonContinuations() {
    continuations.resolveAll(/* isHonoured= */ false);
    recordReplacedAsUnconfirmed();
    if (hasAppliedLastSent()) {
      recordUnconfirmed(appliedIndex);
      appliedIndex = 0;
      servedIndex = 0;
    }
  }

  /** Stops waiting for answers to the setpoints sent before {@code timeMillis}. */
  void abandonAttempts(long timeMillis) {
    for (Attempt attempt = firstAttempt;
        attempt != null && attemptCount > 0;
        attempt = attempt.next) {
      if (attempt.setpointIndex != 0 && attempt.sentMillis < timeMillis) {
        region.getBatch(attempt.setpointIndex).recordAbandoned(offset);
        recordUnconfirmed(attempt.setpointIndex);
        if (servedIndex == attempt.setpointIndex) {
          servedIndex = 0;
        }
        removeAttempt(attempt);
      }
    }
  }
}
