package com.rubicell.dispatch.delivery;

import com.rubicell.model.dispatch.RegionAvailability;
import org.jspecify.annotations.Nullable;

/** One battery's attachment to a gateway. */
public final class BatterySession {
  /** A sent setpoint that is not yet answered. A session reuses these objects. */
  static final class Attempt {
    long setpointIndex;
    long applyByUptimeMillis;
    long deadlineMillis;
    long sentMillis;
    boolean deferred;
    private @Nullable Attempt next;
  }

  static final long NO_TIME = -1;

  /** A battery that has sent no status for this long is offline. */
  private static final int SILENCE_TIMEOUT_MILLIS = 5000;

  final BatteryLink link = new BatteryLink();
  final DeliveryMonitor monitor = new DeliveryMonitor();
  final GatewayRegion region;
  final int offset;
  final int capacityWattHours;
  boolean isAttached = true;
  boolean isQueued;

  /** When a fan-out first postponed this session after its last setpoint was sent. */
  long postponedMillis = NO_TIME;

  long statusMillis = NO_TIME;
  int stateOfChargeWattHours;
  int meteredWatts;

  /** The battery's row in an earlier batch. It changes only with the gateway's roster. */
  int lastRow;

  /** The last setpoint sent, or 0 if it must be sent again. */
  long sentIndex;

  /** The last setpoint that the battery applied, or 0 if it is not known to follow one. */
  long appliedIndex;

  /** The grant time on which the battery's lease is based. */
  long leaseMillis;

  long probeSentMillis = NO_TIME;
  long probeUptimeMillis;

  private final BatteryEnrolment enrolment;
  private final int handle;
  private final Attempt firstAttempt = new Attempt();
  private int attemptCount;
  int deferredCount;
  boolean nextDeferred;

  BatterySession(BatteryEnrolment enrolment, int handle, GatewayRegion region) {
    this.enrolment = enrolment;
    this.handle = handle;
    this.region = region;
    this.offset = enrolment.regionOffset();
    this.capacityWattHours = enrolment.capacityWattHours();
  }

  public BatteryEnrolment getEnrolment() {
    return enrolment;
  }

  /** Returns the value that was passed to {@link GatewayDelivery#attach}. */
  public int getHandle() {
    return handle;
  }

  /** {@code inputMillis} is the time up to which the gateway has read its input. */
  boolean isReporting(long inputMillis) {
    return statusMillis != NO_TIME && inputMillis - statusMillis < SILENCE_TIMEOUT_MILLIS;
  }

  byte computeAvailability(long inputMillis, long journalTimeMillis) {
    if (!isReporting(inputMillis)) {
      return RegionAvailability.OFFLINE;
    }
    if (link.isSlow()) {
      return RegionAvailability.SLOW_LINK;
    }
    if (monitor.isExcluded(journalTimeMillis)) {
      return RegionAvailability.NOT_DELIVERING;
    }
    long level =
        (long) RegionAvailability.CHARGE_LEVEL_COUNT
            * stateOfChargeWattHours
            / Math.max(1, capacityWattHours);
    return (byte)
        (RegionAvailability.AVAILABLE
            + Math.clamp(level, 0, RegionAvailability.CHARGE_LEVEL_COUNT - 1));
  }

  /** Reads a field of each object that sending a setpoint uses, to bring it into the cache. */
  long readParts() {
    return link.getBootId()
        + link.getFailureCount()
        + firstAttempt.setpointIndex
        + (monitor.isObserving() ? 1 : 0);
  }

  int getAttemptCount() {
    return attemptCount;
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
    attempt.deferred = nextDeferred;
    if (nextDeferred) deferredCount++;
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
    if (attempt.deferred) deferredCount--;
  }

  /** Stops waiting for answers to the setpoints sent before {@code timeMillis}. */
  void abandonAttempts(long timeMillis) {
    for (Attempt attempt = firstAttempt;
        attempt != null && attemptCount > 0;
        attempt = attempt.next) {
      if (attempt.setpointIndex != 0 && attempt.sentMillis < timeMillis) {
        region.getBatch(attempt.setpointIndex).recordAbandoned(offset);
        if (sentIndex == attempt.setpointIndex) {
          sentIndex = 0;
        }
        removeAttempt(attempt);
      }
    }
  }
}
