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
    // One high reading may be the step of a meter.
    boolean isFailing =
        magnitude < MIN_WATTS
            ? isUnmoved && !ResponseMonitor.isStandby(joules)
            : 10 * sign * joules < magnitude
                || Math.min(sign * joules, sign * previousJoules) > 2 * magnitude + 5 * MIN_WATTS;
    remainingReportSeconds = (byte) Math.max(0, remainingReportSeconds - 1);
    if (!isFailing) {
      resetFailureCount();
      hasEarlierFailure &= !isHeld;
      ignoresCommands &= magnitude < MIN_WATTS;
      return;
    }
    failedSeconds++;
    // Only a reading of 0 J can lie between two steps of a meter.
    failedJoules =
        joules == 0
            ? (int) Math.min(MIN_FAILED_JOULES, failedJoules + magnitude)
            : MIN_FAILED_JOULES;
    if (hasFailed()) {
      ignoresCommands = true;
      remainingReportSeconds = REPORT_SECONDS;
      failedLimits =
          sign * joules < magnitude
              ? PowerLimits.createFailed((int) sign)
              : PowerLimits.FAILED_IN_BOTH_DIRECTIONS;
    }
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
  }

  /** Returns the directions in which the battery has proved not to follow, as power limits. */
  byte getFailedLimits() {
    return remainingReportSeconds > 0 ? failedLimits : PowerLimits.NONE;
  }

  boolean hasFailed() {
    return failedSeconds >= (hasEarlierFailure ? MAX_DEAD_TIME_SECONDS / 2 : MAX_RESPONSE_SECONDS)
        && failedJoules >= MIN_FAILED_JOULES;
  }
}
