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

  /** The part of a failure's time that may have passed in an earlier session. */
  static final int EARLIER_FAILURE_SECONDS = 27;

  /** A failure is reported for this long after its last evidence, which covers a failover. */
  static final int REPORT_SECONDS = 5;

  /** Whether the battery has failed, and has not followed a setpoint since. */
  boolean ignoresCommands;

  private int failedSeconds;
  private int failedJoules;

  /** Whether the readings prove a failure that no dead time and no step of a meter explains. */
  private boolean isProven;

  /** The bounds of the output at the start of this count. */
  private int startMinWatts;

  private int startMaxWatts;

  /** The energy outside the allowed output since the longest dead time, of a meter with steps. */
  private int excessJoules;

  /** The consecutive readings of 0 J, and the energy that they lack since the longest dead time. */
  private int zeroSeconds;

  private int overdueJoules;

  /** The least setpoints during those readings, in the previous and the present dead time. */
  private int dueWatts;

  private int nextDueWatts;

  private boolean hasEarlierFailure;
  private byte failedLimits;
  private byte remainingReportSeconds;

  /**
   * {@code setpointWatts} is {@link ResponseMonitor#RELEASED} or a power, and {@code isUnmoved}
   * says that the output has not followed the last change of it.
   */
  final void countFailure(int joules, int previousJoules, int setpointWatts, boolean isUnmoved) {
    boolean isHeld = setpointWatts != ResponseMonitor.RELEASED;
    long magnitude = isHeld ? Math.abs((long) setpointWatts) : 0;
    long sign = isHeld ? Integer.signum(setpointWatts) : 0;
    long allowedWatts = magnitude < MIN_WATTS ? 0 : 2 * magnitude + 5 * MIN_WATTS;
    remainingReportSeconds = (byte) Math.max(0, remainingReportSeconds - 1);
    boolean hasSteps = stepJoules != 0 && hasOutput;
    // No single reading of a meter with steps shows an output that stays too high, or its end.
    boolean hasExcess =
        isUnmoved
            && hasSteps
            && !hasEarlierFailure
            && (allowedWatts == 0 || (sign > 0 ? minWatts : -maxWatts) > allowedWatts);
    // One high reading may be the step of a meter.
    boolean isFailing =
        magnitude < MIN_WATTS
            ? isUnmoved && !ResponseMonitor.isStandby(joules)
            : 10 * sign * joules < magnitude
                || Math.min(sign * joules, sign * previousJoules) > allowedWatts;
    if (!hasExcess && !isFailing) {
      resetFailureCount();
      hasEarlierFailure &= !isHeld;
      ignoresCommands &= magnitude < MIN_WATTS;
      return;
    }
    boolean isTooHigh = hasExcess || sign * joules > allowedWatts;
    if (magnitude >= MIN_WATTS && hasProgressed(isTooHigh ? -sign : sign, magnitude)) {
      resetFailureCount();
    }
    if (failedSeconds++ == 0) {
      startMinWatts = minWatts;
      startMaxWatts = maxWatts;
    }
    if (hasExcess) {
      countExcess(Math.abs((long) joules) - allowedWatts);
      reportIfFailed(PowerLimits.FAILED_IN_BOTH_DIRECTIONS);
      return;
    }
    // Only a reading of 0 J can lie between two steps of a meter.
    int missingJoules =
        joules == 0 ? (int) Math.min(MIN_FAILED_JOULES, magnitude) : MIN_FAILED_JOULES;
    failedJoules = Math.min(MIN_FAILED_JOULES, failedJoules + missingJoules);
    if (joules == 0) {
      countZeroReading(missingJoules);
    } else {
      zeroSeconds = 0;
      if (hasSteps) {
        countExcess(Math.abs((long) joules) - (sign * joules > 0 ? allowedWatts : 0));
      } else {
        isProven |= failedSeconds > MAX_DEAD_TIME_SECONDS;
      }
    }
    reportIfFailed(
        sign * joules < magnitude
            ? PowerLimits.createFailed((int) sign)
            : PowerLimits.FAILED_IN_BOTH_DIRECTIONS);
  }

  /** The first step after the longest dead time may hold energy from before it. */
  private void countExcess(long joules) {
    if (failedSeconds > MAX_DEAD_TIME_SECONDS) {
      excessJoules = Math.clamp(excessJoules + joules, -MAX_JOULES, MAX_JOULES);
    }
    isProven = excessJoules > stepJoules * 10 / 9;
  }

  /** The battery may still follow the least of its recent setpoints. */
  private void countZeroReading(int setpointWatts) {
    if (zeroSeconds == 0) {
      overdueJoules = 0;
      nextDueWatts = 0;
    }
    if (zeroSeconds++ % MAX_DEAD_TIME_SECONDS == 0) {
      dueWatts = nextDueWatts;
      nextDueWatts = setpointWatts;
    }
    nextDueWatts = Math.min(nextDueWatts, setpointWatts);
    overdueJoules = Math.min(MIN_FAILED_JOULES, overdueJoules + Math.min(dueWatts, nextDueWatts));
    isProven |= overdueJoules >= MIN_FAILED_JOULES;
  }

  private void reportIfFailed(byte limits) {
    if (hasFailed()) {
      ignoresCommands = true;
      remainingReportSeconds = REPORT_SECONDS;
      failedLimits = limits;
    }
  }

  /** Returns whether the output has moved in {@code direction} by a tenth of the setpoint. */
  private boolean hasProgressed(long direction, long magnitude) {
    int progressWatts = direction > 0 ? minWatts - startMaxWatts : startMinWatts - maxWatts;
    return progressWatts >= Math.max(MIN_WATTS, magnitude / 10);
  }

  /**
   * Notes that the battery began a session with a setpoint of the direction {@code sign}, of which
   * it delivered nothing, at least {@link #EARLIER_FAILURE_SECONDS} after its level began.
   */
  void recordEarlierFailure(int sign) {
    if (!hasEarlierFailure) {
      // An earlier session at this gateway has counted those seconds too.
      failedSeconds = Math.max(0, failedSeconds - EARLIER_FAILURE_SECONDS);
    }
    hasEarlierFailure = true;
    if (hasFailed()) {
      failedLimits = PowerLimits.createFailed(sign);
      remainingReportSeconds = REPORT_SECONDS + 1;
    }
  }

  void resetFailureCount() {
    failedSeconds = 0;
    failedJoules = 0;
    zeroSeconds = 0;
    excessJoules = 0;
    isProven = false;
  }

  /** Returns the directions in which the battery has proved not to follow, as power limits. */
  byte getFailedLimits() {
    return remainingReportSeconds > 0 ? failedLimits : PowerLimits.NONE;
  }

  boolean hasFailed() {
    return hasEarlierFailure
        ? failedSeconds >= MAX_RESPONSE_SECONDS - EARLIER_FAILURE_SECONDS
            && failedJoules >= MIN_FAILED_JOULES
        : failedSeconds >= MAX_RESPONSE_SECONDS && isProven;
  }
}
