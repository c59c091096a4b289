package com.rubicell.model.battery;

/**
 * The rules that a battery applies to setpoints and lease renewals during one boot.
 *
 * <p>Nothing here is persistent. After a reboot, the new random boot id makes the battery discard
 * every command that was sent earlier.
 */
public final class BatteryState {
  private final long bootId;
  private final MutableSetpoint setpoint = new MutableSetpoint();
  private long appliedUptimeMillis;
  private long stopUptimeMillis = Long.MIN_VALUE;

  public BatteryState(long bootId) {
    this.bootId = bootId;
  }

  public long getBootId() {
    return bootId;
  }

  /**
   * Follows {@code candidate} from {@code uptimeMillis} onward, unless it is expired or stale. A
   * repeat of the held setpoint is applied again, which resumes it if its lease has expired.
   */
  public ConfirmationResult applySetpoint(SetpointView candidate, long uptimeMillis) {
    long candidateStopMillis =
        Math.min(candidate.holdUntilUptimeMillis(), computeEndUptimeMillis(candidate));
    if (candidate.bootId() != bootId
        || uptimeMillis > candidate.applyByUptimeMillis()
        || uptimeMillis >= candidateStopMillis) {
      return ConfirmationResult.EXPIRED;
    }
    if (candidate.epoch() < setpoint.epoch()
        || (candidate.epoch() == setpoint.epoch()
            && candidate.setpointIndex() < setpoint.setpointIndex())) {
      return ConfirmationResult.STALE;
    }
    setpoint.copyFrom(candidate);
    appliedUptimeMillis = uptimeMillis;
    stopUptimeMillis = candidateStopMillis;
    return ConfirmationResult.APPLIED;
  }

  /**
   * Moves the end of the lease, in either direction, if {@code renewal} names the active setpoint.
   * A renewal has no deadline, so it must never resume a setpoint: a newer instruction may have
   * been acknowledged since.
   *
   * @return false if the battery must answer {@link ConfirmationResult#EXPIRED}
   */
  public boolean renewLease(LeaseRenewal renewal, long uptimeMillis) {
    if (!isFollowing(renewal, uptimeMillis)) {
      return false;
    }
    moveLeaseEnd(renewal, uptimeMillis);
    return true;
  }

  /**
   * Renews the active setpoint and gives it the indexes and the end of {@code continuation}, if its
   * remaining power is constant and its index rises.
   *
   * @return false if the battery must answer {@link ConfirmationResult#EXPIRED}
   */
  public boolean continueSetpoint(Continuation continuation, long uptimeMillis) {
    LeaseRenewal renewal = continuation.renewal();
    if (!isFollowing(renewal, uptimeMillis)
        || continuation.nextSetpointIndex() <= setpoint.setpointIndex()
        || !isConstantFrom(uptimeMillis)) {
      return false;
    }
    int watts = getPowerWatts(uptimeMillis);
    setpoint.setSource(
        renewal.epoch(), continuation.nextSetpointIndex(), continuation.instructionIndex());
    setpoint.setTimes(bootId, uptimeMillis, uptimeMillis, renewal.holdUntilUptimeMillis());
    setpoint.setPoint(0, 0, watts);
    setpoint.setPoint(
        1, Math.clamp(continuation.endUptimeMillis() - uptimeMillis, 0, Integer.MAX_VALUE), watts);
    moveLeaseEnd(renewal, uptimeMillis);
    return true;
  }

  /** Returns whether the battery follows a setpoint at {@code uptimeMillis}. */
  public boolean isActive(long uptimeMillis) {
    return uptimeMillis < stopUptimeMillis;
  }

  /** Returns the uptime at which the held setpoint ends or its lease expires. */
  public long getStopUptimeMillis() {
    return stopUptimeMillis;
  }

  /** Returns the index of the last applied setpoint, active or not; 0 before the first. */
  public long getSetpointIndex() {
    return setpoint.setpointIndex();
  }

  /** Returns the instruction that the battery follows at {@code uptimeMillis}; 0 when idle. */
  public long getInstructionIndex(long uptimeMillis) {
    return isActive(uptimeMillis) ? setpoint.instructionIndex() : 0;
  }

  /** Returns the power to deliver at {@code uptimeMillis}; positive is export. */
  public int getPowerWatts(long uptimeMillis) {
    return isActive(uptimeMillis)
        ? setpoint.interpolateWatts(uptimeMillis - setpoint.startUptimeMillis())
        : 0;
  }

  /**
   * Integrates the held setpoint over the part of an interval in which it was active. Earlier
   * setpoints are not kept, so integrate up to the present before each {@link #applySetpoint} and
   * {@link #continueSetpoint}.
   */
  public long computeEnergyMillijoules(long fromUptimeMillis, long toUptimeMillis) {
    if (!isActive(fromUptimeMillis)) {
      return 0;
    }
    long startMillis = setpoint.startUptimeMillis();
    long fromOffsetMillis = Math.max(fromUptimeMillis, appliedUptimeMillis) - startMillis;
    long toOffsetMillis = Math.min(toUptimeMillis, stopUptimeMillis) - startMillis;
    long doubledEnergy = 0;
    for (int point = 1; point < setpoint.pointCount(); point++) {
      long lowerMillis = Math.max(fromOffsetMillis, setpoint.pointOffsetMillis(point - 1));
      long upperMillis = Math.min(toOffsetMillis, setpoint.pointOffsetMillis(point));
      if (lowerMillis < upperMillis) {
        long sumWatts =
            (long) setpoint.interpolateWatts(lowerMillis) + setpoint.interpolateWatts(upperMillis);
        doubledEnergy += sumWatts * (upperMillis - lowerMillis);
      }
    }
    return doubledEnergy / 2;
  }

  private boolean isFollowing(LeaseRenewal renewal, long uptimeMillis) {
    return renewal.bootId() == bootId
        && renewal.epoch() == setpoint.epoch()
        && renewal.setpointIndex() == setpoint.setpointIndex()
        && isActive(uptimeMillis);
  }

  private void moveLeaseEnd(LeaseRenewal renewal, long uptimeMillis) {
    stopUptimeMillis =
        Math.clamp(renewal.holdUntilUptimeMillis(), uptimeMillis, computeEndUptimeMillis(setpoint));
  }

  private boolean isConstantFrom(long uptimeMillis) {
    for (int point = 1; point < setpoint.pointCount(); point++) {
      if (setpoint.startUptimeMillis() + setpoint.pointOffsetMillis(point) > uptimeMillis
          && setpoint.pointWatts(point) != setpoint.pointWatts(point - 1)) {
        return false;
      }
    }
    return true;
  }

  private static long computeEndUptimeMillis(SetpointView setpoint) {
    return setpoint.startUptimeMillis() + setpoint.pointOffsetMillis(setpoint.pointCount() - 1);
  }
}
