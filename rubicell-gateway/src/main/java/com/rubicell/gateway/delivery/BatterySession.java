package com.rubicell.gateway.delivery;

import static com.rubicell.gateway.delivery.SessionTiming.ANSWER_TIMEOUT_MILLIS;
import static com.rubicell.gateway.delivery.SessionTiming.NO_TIME;
import static com.rubicell.gateway.delivery.SessionTiming.SILENCE_TIMEOUT_MILLIS;
import static com.rubicell.gateway.delivery.SessionTiming.STATUS_DELAY_MILLIS;
import static com.rubicell.gateway.delivery.SessionTiming.STATUS_INTERVAL_MILLIS;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.BatteryLease;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;

/** One battery's attachment to a gateway. */
public final class BatterySession {
  /** A new battery may hold somewhat more than its rated capacity. */
  private static final int MAX_CHARGE_PERCENT = 125;

  // These change only in moveTo.
  GatewayRegion region;
  int offset;
  int row;
  SetpointState state;

  final BatteryLink link = new BatteryLink();
  final ResponseMonitor monitor;
  final IdentityMonitor identity;
  final WriteGroup group;

  /** All batteries with a connection of their own share one, which has no limit. */
  final ConnectionWindow window;

  /** The index in {@link #group}. */
  final int position;

  boolean isAttached = true;
  boolean isQueued;

  public long statusMillis = NO_TIME;
  long firstStatusMillis = NO_TIME;

  /** The first status since the battery was last offline. */
  long onlineMillis;

  int stateOfChargeWattHours;
  int meteredWatts;

  /** The low 32 bits of the second that the latest reading describes. */
  int readingSecond;

  boolean acceptsContinuations;

  /** The readings that have exceeded the rating since the last valid one. */
  long excessiveReadingCount;

  /** The instruction that the latest reading names, or 0. */
  long readingInstructionIndex;

  long probeSentMillis = NO_TIME;
  long probeUptimeMillis;

  private BatteryEnrolment enrolment;
  private final int handle;
  private int statusIntervalMillis;

  // These are values of statusMillis, because a battery without a status is offline anyway.
  private long onTimeUntilMillis;
  private long skewedUntilMillis;

  /** The low 32 bits of the last timely reading's second, and the least delay of one since. */
  private int onTimeSecond;

  private int queueDelaySeconds;

  /** The last status before {@link #startMeasurement}. */
  private long measurableMillis = NO_TIME;

  private byte declaredLimits;
  private long expectedStatusMillis;

  long readingMillis = NO_TIME;

  BatterySession(
      BatteryEnrolment enrolment,
      int handle,
      GatewayRegion region,
      WriteGroup group,
      ConnectionWindow window) {
    this.group = group;
    this.window = window;
    this.enrolment = enrolment;
    this.handle = handle;
    this.region = region;
    this.offset = enrolment.regionOffset();
    this.row = region.table.internOffset(offset);
    SessionTable.Evidence evidence = region.table.getEvidence(row);
    this.monitor = evidence.monitor();
    this.state = new SetpointState(region, row, window);
    this.identity = evidence.identity();
    position = group.addMember(this);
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
    state = new SetpointState(region, row, window);
    region.addSession(this);
    region.table.statusDeadlinesMillis[row] = statusDeadlineMillis;
  }

  /** Returns the value that was passed to {@link GatewayDelivery#attach}. */
  public int getHandle() {
    return handle;
  }

  /**
   * Records whether a live reading's second was near journal time. Late ones that continue a timely
   * series, and keep gaining on journal time, come from a queue and show no wrong clock.
   */
  public void recordReadingTime(long second, long journalSecond, boolean isOnTime) {
    int delaySeconds = Math.clamp(journalSecond - second, -1, Integer.MAX_VALUE);
    if (isOnTime) {
      onTimeUntilMillis = statusMillis + SILENCE_TIMEOUT_MILLIS;
      onTimeSecond = (int) second;
      queueDelaySeconds = Integer.MAX_VALUE;
      return;
    }
    boolean mayBeQueued = onTimeSecond != 0 && (int) second - onTimeSecond > 0 && delaySeconds > 0;
    if (!mayBeQueued) {
      onTimeSecond = 0;
    } else if (delaySeconds < queueDelaySeconds) {
      queueDelaySeconds = delaySeconds;
      onTimeUntilMillis = statusMillis + SILENCE_TIMEOUT_MILLIS;
    }
    skewedUntilMillis = statusMillis + SILENCE_TIMEOUT_MILLIS;
  }

  public boolean hasReported() {
    return statusMillis != NO_TIME;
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

  /** Tells the monitor what the battery may have done before this session. */
  private void recordFirstReading(long second, int joules, long instructionIndex) {
    SetpointBatch batch = region.findCurrentBatch();
    long levelSeconds = batch == null ? 0 : second - batch.times.startMillis() / 1000;
    if (instructionIndex != 0
        && ResponseMonitor.isStandby(joules)
        && levelSeconds >= FailureDetector.EARLIER_FAILURE_SECONDS) {
      monitor.recordEarlierFailure();
    }
    // A battery without an own use was not offered, so no other gateway has held it.
    if (instructionIndex != 0 || (batch != null && enrolment.ownUse() != OwnUseTable.UNKNOWN)) {
      // Once every response to the level has ended, an output unlike the own use is a changed home.
      boolean mayRespond =
          instructionIndex != 0 || levelSeconds < ResponseMonitor.MAX_RESPONSE_SECONDS;
      monitor.recordArrival(mayRespond ? enrolment.ownUse() : OwnUseTable.UNKNOWN);
    }
  }

  void recordReading(long second, int joules, long instructionIndex, long nowMillis) {
    region.totals.beginMonitorChange(this);
    excessiveReadingCount = 0;
    readingInstructionIndex = instructionIndex;
    if (readingMillis == NO_TIME) {
      recordFirstReading(second, joules, instructionIndex);
    }
    readingMillis = statusMillis;
    readingSecond = (int) second;
    meteredWatts = joules;
    region.table.hasHomes |= instructionIndex == 0 && !ResponseMonitor.isStandby(joules);
    // A reading that has waited in its socket may be from between a lease and the next setpoint.
    boolean precedesSetpoint =
        instructionIndex == 0
            && state.isCommanded()
            && (second + 1) * 1000 + ANSWER_TIMEOUT_MILLIS < state.sent.getSentMillis();
    if (hasKnownCommand() && !precedesSetpoint) {
      monitor.recordReading(second, joules, state.computeCommand(second * 1000 + 500), nowMillis);
    }
    region.totals.endMonitorChange(this);
    state.recordReading(second, joules, instructionIndex, statusMillis);
  }

  /** Returns false if the latest reading may follow a setpoint of another gateway. */
  boolean hasKnownCommand() {
    return readingInstructionIndex == 0 || state.sent.getSetpointIndex() != 0;
  }

  /** Returns whether a reading is about to show if this new session's battery needs a stop. */
  boolean isAwaitingFirstReading(long nowMillis) {
    return readingMillis == NO_TIME
        && state.sent.getSetpointIndex() == 0
        && nowMillis - firstStatusMillis < ANSWER_TIMEOUT_MILLIS;
  }

  /** Records that only a first own use keeps the battery from being available. */
  void startMeasurement() {
    measurableMillis = measurableMillis == NO_TIME ? statusMillis : measurableMillis;
  }

  /**
   * Returns false if statuses have come without readings since {@link #startMeasurement}, for
   * longer than a live one can take. Readings of 0 J are not awaited either in an idle region that
   * has shown no home, where the battery goes on being measured once it is available.
   */
  boolean mayShowOwnUse(long inputMillis) {
    if (measurableMillis == NO_TIME) {
      return true;
    }
    if (!hasRecentReading(inputMillis)) {
      return statusMillis - measurableMillis < ANSWER_TIMEOUT_MILLIS + SILENCE_TIMEOUT_MILLIS;
    }
    return monitor.showsOwnUse()
        && (monitor.hasOutput || region.table.hasHomes || region.findCurrentBatch() != null);
  }

  boolean hasRecentReading(long inputMillis) {
    return readingMillis != NO_TIME && inputMillis - readingMillis < SILENCE_TIMEOUT_MILLIS;
  }

  BatteryLease describeLease() {
    return new BatteryLease(
        enrolment.batteryIndex(),
        region.regionIndex,
        link.getBootId(),
        state.listPossibleIndexes());
  }

  byte getPowerLimits() {
    return excessiveReadingCount >= ResponseMonitor.MAX_DEAD_TIME_SECONDS
            || link.hasRefusedForLong(statusMillis)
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

    if (!hasPossibleCharge()) {
      return RegionAvailability.NOT_DELIVERING;
    }
    long level =
        RegionAvailability.CHARGE_LEVEL_COUNT
            * getUsableWattHours()
            / Math.max(1, enrolment.capacityWattHours());
    // A split makes its changes elsewhere, because a battery at an undeclared limit would lose
    // them.
    return RegionAvailability.createState(
        monitor.isLimited()
            ? Math.min(link.getLinkClass(), RegionAvailability.MARGINAL_LINK_CLASS)
            : link.getLinkClass(),
        Math.clamp(level, 0, RegionAvailability.CHARGE_LEVEL_COUNT - 1));
  }

  boolean hasPossibleCharge() {
    long ratedWattHours = (long) enrolment.capacityWattHours() + enrolment.reserveWattHours();
    return 100L * stateOfChargeWattHours <= MAX_CHARGE_PERCENT * ratedWattHours;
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
}
