package com.rubicell.gateway.delivery;

import static com.rubicell.gateway.delivery.ResponseMonitor.MAX_DEAD_TIME_SECONDS;
import static com.rubicell.gateway.delivery.ResponseMonitor.MAX_RESPONSE_SECONDS;
import static com.rubicell.gateway.delivery.ResponseMonitor.MIN_WATTS;

import com.rubicell.model.dispatch.PowerLimits;

/**
 * Counts one battery's consecutive readings with almost none of the setpoint, far more than it, or
 * no response to a stop, and reports a failure once no dead time explains them.
 */
abstract class FailureDetector extends MeterFilter {
  /** The largest step of a meter, and a tenth for an inverter's loss. */
  private static final int MIN_FAILED_JOULES = MAX_STEP_JOULES * 10 / 9;

  /** A failure is reported for this long after its last evidence, which covers a failover. */
  static final int REPORT_SECONDS = 5;

  /** Whether the battery has failed, and has not followed a setpoint since. */
  boolean ignoresCommands;

  private int failedSeconds;
  private int failedJoules;

  /** The part of {@link #failedJoules} that no dead time explains. */
  private int overdueJoules;

  /** The furthest that the output has come in the setpoint's direction during this count. */
  private int progressWatts;

  /** The energy above the allowed output since the longest dead time, of a meter with steps. */
  private int excessJoules;

  private boolean hasEarlierFailure;
  private byte failedLimits;
  private byte remainingReportSeconds;

  /**
   * {@code setpointWatts} is {@link ResponseMonitor#RELEASED} or a power, and {@code isUnmoved}
   * says that the output has not followed the last change of it. The battery may take {@code
   * responseSeconds} to start.
   */
  final void countFailure(
      int joules, int previousJoules, int setpointWatts, boolean isUnmoved, int responseSeconds) {
    boolean isHeld = setpointWatts != ResponseMonitor.RELEASED;
    long magnitude = isHeld ? Math.abs((long) setpointWatts) : 0;
    long sign = isHeld ? Integer.signum(setpointWatts) : 0;
    long allowedWatts = magnitude < MIN_WATTS ? 0 : 2 * magnitude + 5 * MIN_WATTS;
    remainingReportSeconds = (byte) Math.max(0, remainingReportSeconds - 1);
    if (isUnmoved
        && stepJoules != 0
        && hasOutput
        && !hasEarlierFailure
        && (allowedWatts == 0 || (sign > 0 ? minWatts : -maxWatts) > allowedWatts)) {
      countExcess(Math.abs((long) joules) - allowedWatts);
      return;
    }
    // One high reading may be the step of a meter.
    boolean isFailing =
        magnitude < MIN_WATTS
            ? isUnmoved && !ResponseMonitor.isStandby(joules)
            : 10 * sign * joules < magnitude
                || Math.min(sign * joules, sign * previousJoules) > allowedWatts;
    if (!isFailing) {
      resetFailureCount();
      hasEarlierFailure &= !isHeld;
      ignoresCommands &= magnitude < MIN_WATTS;
      return;
    }
    if (10 * sign * joules < magnitude && hasProgressed(sign, magnitude)) {
      resetFailureCount();
    }
    failedSeconds++;
    // Only a reading of 0 J can lie between two steps of a meter.
    int missingJoules =
        joules == 0 ? (int) Math.min(MIN_FAILED_JOULES, magnitude) : MIN_FAILED_JOULES;
    failedJoules = Math.min(MIN_FAILED_JOULES, failedJoules + missingJoules);
    if (joules != 0 || failedSeconds > Math.min(responseSeconds, MAX_DEAD_TIME_SECONDS)) {
      overdueJoules = Math.min(MIN_FAILED_JOULES, overdueJoules + missingJoules);
    }
    reportIfFailed(
        sign * joules < magnitude
            ? PowerLimits.createFailed((int) sign)
            : PowerLimits.FAILED_IN_BOTH_DIRECTIONS);
  }

  /** No single reading of a meter with steps shows an output that stays too high, or its end. */
  private void countExcess(long joules) {
    if (++failedSeconds > MAX_DEAD_TIME_SECONDS) {
      excessJoules = Math.clamp(excessJoules + joules, -MAX_JOULES, MAX_JOULES);
    }
    overdueJoules = excessJoules > stepJoules * 10 / 9 ? MIN_FAILED_JOULES : 0;
    reportIfFailed(PowerLimits.FAILED_IN_BOTH_DIRECTIONS);
  }

  private void reportIfFailed(byte limits) {
    if (hasFailed()) {
      ignoresCommands = true;
      remainingReportSeconds = REPORT_SECONDS;
      failedLimits = limits;
    }
  }

  /** Returns whether an output below the setpoint has come nearer to it by a tenth of it. */
  private boolean hasProgressed(long sign, long magnitude) {
    int leastWatts = sign > 0 ? minWatts : -maxWatts;
    if (failedSeconds > 0 && leastWatts - progressWatts < Math.max(MIN_WATTS, magnitude / 10)) {
      return false;
    }
    progressWatts = sign > 0 ? maxWatts : -minWatts;
    return true;
  }

  /**
   * Notes that the battery began a session with a setpoint of the direction {@code sign}, of which
   * it delivered nothing. Half of its time may have passed on another gateway.
   */
  void recordEarlierFailure(int sign) {
    hasEarlierFailure = true;
    if (hasFailed()) {
      failedLimits = PowerLimits.createFailed(sign);
      remainingReportSeconds = REPORT_SECONDS + 1;
    }
  }

  void resetFailureCount() {
    failedSeconds = 0;
    failedJoules = 0;
    overdueJoules = 0;
    excessJoules = 0;
  }

  /** Returns the directions in which the battery has proved not to follow, as power limits. */
  byte getFailedLimits() {
    return remainingReportSeconds > 0 ? failedLimits : PowerLimits.NONE;
  }

  boolean hasFailed() {
    return hasEarlierFailure
        ? failedSeconds >= MAX_DEAD_TIME_SECONDS / 2 && failedJoules >= MIN_FAILED_JOULES
        : failedSeconds >= MAX_RESPONSE_SECONDS && overdueJoules >= MIN_FAILED_JOULES;
  }
}
