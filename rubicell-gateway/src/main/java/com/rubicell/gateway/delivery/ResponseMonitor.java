package com.rubicell.gateway.delivery;

/**
 * Learns from one battery's readings how much of its setpoint it delivers.
 *
 * <p>An inverter responds late and ramps, so a reading is evidence only once the battery has had
 * its time and its output has stopped rising. Until then the last evidence stands. The leader's
 * trim therefore never reacts to a response that is still to come, whatever the delay. A battery
 * that never has that time is judged by a {@link ResponseWindow}. See journal/control-loop.md.
 */
final class ResponseMonitor {
  /** The longest dead time and ramp of a healthy battery. */
  static final int MAX_RESPONSE_SECONDS = 45;

  /** Nearly all batteries have begun to respond by this time. */
  private static final int USUAL_RESPONSE_SECONDS = 6;

  /**
   * Covers the phase of a setpoint within its second, at the measurement of a delay and at its use.
   */
  private static final int DELAY_TOLERANCE_SECONDS = 2;

  /** Inverters deliver nothing of a smaller setpoint. */
  private static final int MIN_WATTS = 100;

  /**
   * An ordinary inverter delivers at least 92%. A larger loss is a limit, which lower power
   * escapes.
   */
  static final int ORDINARY_RATIO = 942;

  /** A failure is reported for this long after its last evidence, which covers a failover. */
  private static final int FAILURE_REPORT_SECONDS = 5;

  static final int RATIO_SCALE = 1024;
  private static final long NO_STEP = Long.MIN_VALUE;

  private final ResponseWindow window = new ResponseWindow();
  private final RecentPeak recentPeak = new RecentPeak();
  private final SaturationDetector exportSaturation = new SaturationDetector();
  private final SaturationDetector importSaturation = new SaturationDetector();
  private long lastSecond;
  private int outputWatts;
  private int commandWatts;
  private long commandSecond;

  /** The second and the output at which the last command after a settled one was given. */
  private long stepSecond = NO_STEP;

  private int stepWatts;
  private int delaySeconds = MAX_RESPONSE_SECONDS;
  private boolean isSettled = true;
  private boolean isInterrupted;
  private int unsettledSeconds;
  private int belowLimitSeconds;

  /** Whether the battery had settled to the previous command. */
  private boolean wasSettled = true;

  // The last evidence, as magnitudes.
  private int ratio = RATIO_SCALE;
  private int provenWatts;
  private boolean isProvisional;

  /** For how long the battery has delivered nothing in the direction of its command. */
  private int failedSeconds;

  private boolean hasEarlierFailure;
  private int failedSign;
  private long failedSecond;

  /** Returns whether a reading shows no output. An idle inverter still draws a few watts. */
  static boolean isStandby(int joules) {
    return Math.abs((long) joules) < MIN_WATTS;
  }

  static long computeRatio(long delivered, long commanded) {
    return (delivered * RATIO_SCALE + commanded / 2) / commanded;
  }

  /**
   * Records a live reading.
   *
   * @param setpointWatts the power that the battery was following in that second
   * @param sentSecond when that setpoint was sent
   */
  void recordReading(long second, int joules, int setpointWatts, long sentSecond, long nowMillis) {
    if (second == lastSecond) {
      return;
    }
    window.recordCommand(setpointWatts, nowMillis);
    exportSaturation.recordReading(Math.max(0, joules), Math.max(0, setpointWatts));
    importSaturation.recordReading(Math.max(0, -joules), Math.max(0, -setpointWatts));
    boolean isFalling = Math.abs((long) joules) < Math.abs((long) outputWatts);
    recordResponse(second, joules, setpointWatts, sentSecond);
    recentPeak.advanceTo(
        second, Math.min(delaySeconds, USUAL_RESPONSE_SECONDS) + DELAY_TOLERANCE_SECONDS);
    recentPeak.recordSetpoint(setpointWatts);
    unsettledSeconds = isSettled ? 0 : unsettledSeconds + 1;
    if (window.recordReading(second, joules, isSettled)) {
      if (window.hasOrdinaryRatio(setpointWatts)) {
        replaceEvidence(window.getRatio());
      } else if (ratio >= ORDINARY_RATIO) {
        replaceEvidence(RATIO_SCALE);
      }
    }
    if (ratio < ORDINARY_RATIO
        && !isSettled
        && disprovesLoss(joules, window.getPeakCommandWatts())) {
      replaceEvidence(RATIO_SCALE);
    }
    // On a falling ramp, the output is never as high as a recent peak would allow.
    belowLimitSeconds = isFollowingBelowLimit(joules, setpointWatts) ? belowLimitSeconds + 1 : 0;
    // A battery that does not settle renews no evidence, so its loss is tested against fewer
    // setpoints. A falling output may still be the ramp from an older one.
    if (unsettledSeconds > delaySeconds + DELAY_TOLERANCE_SECONDS && !isFalling) {
      window.recordRecentPeak(joules, recentPeak.getWatts());
      if (disprovesLoss(joules, recentPeak.getWatts())) {
        replaceEvidence(RATIO_SCALE);
      }
    }
  }

  /**
   * Returns whether the output exceeds what the evidence predicts for {@code peakWatts}. The margin
   * for noise is a quarter of the loss plus 1/128 of {@code peakWatts}, and at most 1/16 of it.
   */
  private boolean disprovesLoss(int joules, long peakWatts) {
    long expectedWatts = estimateOutputWatts(peakWatts);
    long marginWatts = Math.min((peakWatts - expectedWatts) / 4 + peakWatts / 128, peakWatts / 16);
    return ratio < RATIO_SCALE
        && (long) Integer.signum(commandWatts) * joules > expectedWatts + marginWatts;
  }

  /** Returns whether the output has left the limit that it had reached, and shows no loss. */
  private boolean isFollowingBelowLimit(int joules, int setpointWatts) {
    long deliveredWatts = (long) Integer.signum(setpointWatts) * joules;
    long magnitude = Math.abs((long) setpointWatts);
    return ratio < ORDINARY_RATIO
        && magnitude >= MIN_WATTS
        && deliveredWatts < provenWatts - provenWatts / 64
        && deliveredWatts >= magnitude - magnitude / 64;
  }

  private void replaceEvidence(int newRatio) {
    ratio = newRatio;
    provenWatts = 0;
    isProvisional = false;
  }

  private void recordResponse(long second, int joules, int setpointWatts, long sentSecond) {
    int sign = Integer.signum(setpointWatts);
    long magnitude = Math.abs((long) setpointWatts);
    long deliveredWatts = (long) sign * joules;
    // A slow ramp must not keep the battery from settling.
    long toleranceWatts = sentSecond >= lastSecond ? 0 : magnitude / 32;
    if (isInterrupted || Math.abs((long) setpointWatts - commandWatts) > toleranceWatts) {
      changeCommand(setpointWatts, Math.max(second, sentSecond));
    }
    measureDelay(second, joules);
    boolean isMoving =
        Math.abs((long) joules - outputWatts) > magnitude / 128
            && Math.abs((long) joules - setpointWatts)
                < Math.abs((long) outputWatts - setpointWatts);
    lastSecond = second;
    failedSecond = Math.min(failedSecond, second);
    outputWatts = joules;
    if (magnitude == 0) {
      // The response to a short command may still be to come.
      isSettled =
          isStandby(joules)
              && (wasSettled || second - commandSecond >= delaySeconds + DELAY_TOLERANCE_SECONDS);
      return;
    }
    boolean hasOutput = 10 * deliveredWatts >= magnitude;
    failedSeconds = hasOutput || magnitude < MIN_WATTS ? 0 : failedSeconds + 1;
    hasEarlierFailure &= !hasOutput;
    if (failedSeconds >= MAX_RESPONSE_SECONDS / (hasEarlierFailure ? 2 : 1)) {
      failedSign = sign;
      failedSecond = second;
    }
    long ageSeconds = second - commandSecond;
    // An inverter may take longer to start than to change its power.
    boolean isDelayKnown = hasOutput && delaySeconds < MAX_RESPONSE_SECONDS;
    if (!isMoving) {
      isSettled |=
          ageSeconds
              >= (isDelayKnown ? delaySeconds + DELAY_TOLERANCE_SECONDS : MAX_RESPONSE_SECONDS);
      if (isSettled
          || (!isDelayKnown
              && ageSeconds >= USUAL_RESPONSE_SECONDS
              && !window.hasOrdinaryRatio(setpointWatts))) {
        // The clamp bounds the effect of wrong telemetry to the battery's own share.
        provenWatts =
            Math.clamp(deliveredWatts, 0, (int) Math.min(Integer.MAX_VALUE, magnitude * 21 / 20));
        ratio = (int) computeRatio(provenWatts, magnitude);
        isProvisional = !isSettled;
      }
    }
  }

  /**
   * Records a new setpoint, which may reverse the direction and restore it between two readings.
   */
  void recordSetpoint(int setpointWatts, long nowMillis) {
    window.recordCommand(setpointWatts, nowMillis);
    recentPeak.recordSetpoint(setpointWatts);
    isInterrupted |= setpointWatts != commandWatts;
    if (Integer.signum(setpointWatts) != Integer.signum(commandWatts)) {
      failedSeconds = 0;
    }
  }

  /** Treats the next reading as the first of a command, because its second may be partial. */
  void recordInterruption() {
    isInterrupted = true;
  }

  /**
   * Notes that the battery began a session with a setpoint of which it delivered nothing. Half of
   * its time may have passed on another gateway.
   */
  void recordEarlierFailure() {
    hasEarlierFailure = true;
    if (failedSeconds >= MAX_RESPONSE_SECONDS / 2) {
      failedSign = Integer.signum(commandWatts);
      failedSecond = Long.MAX_VALUE;
    }
  }

  /**
   * Returns the magnitude by which the battery is expected to miss a setpoint once it has settled.
   */
  long estimateLossWatts(int setpointWatts) {
    // The evidence stays, because a late battery with a real loss also meets falling setpoints.
    if (belowLimitSeconds >= USUAL_RESPONSE_SECONDS) {
      return 0;
    }
    if (Integer.signum(setpointWatts) != Integer.signum(commandWatts) && ratio < ORDINARY_RATIO) {
      return 0;
    }
    long magnitude = Math.abs((long) setpointWatts);
    return magnitude - estimateOutputWatts(magnitude);
  }

  private long estimateOutputWatts(long magnitude) {
    return Math.clamp(
        provenWatts,
        magnitude * ratio / RATIO_SCALE,
        magnitude * Math.max(ratio, ORDINARY_RATIO) / RATIO_SCALE);
  }

  /** Returns the magnitude at which the output saturates in the direction of {@code sign}, or 0. */
  int getLearnedLimitWatts(int sign) {
    return (sign > 0 ? exportSaturation : importSaturation).getLimitWatts();
  }

  /** Returns whether the loss may still be a late response. */
  boolean isProvisional() {
    return isProvisional;
  }

  /** Returns the sign of the direction in which the battery has proved to deliver nothing, or 0. */
  int getFailedSign() {
    return lastSecond - failedSecond < FAILURE_REPORT_SECONDS ? failedSign : 0;
  }

  private void changeCommand(int setpointWatts, long second) {
    if (isSettled) {
      stepSecond = second;
      stepWatts = outputWatts;
    }
    if (Integer.signum(setpointWatts) != Integer.signum(commandWatts)) {
      ratio = ratio < ORDINARY_RATIO ? RATIO_SCALE : ratio;
      provenWatts = 0;
      failedSeconds = 0;
    }
    commandWatts = setpointWatts;
    commandSecond = second;
    wasSettled = isSettled;
    isSettled = false;
    isInterrupted = false;
  }

  private void measureDelay(long second, int joules) {
    long requiredWatts = (long) commandWatts - stepWatts;
    long movedWatts = Long.signum(requiredWatts) * ((long) joules - stepWatts);
    if (stepSecond != NO_STEP && movedWatts >= Math.max(MIN_WATTS, Math.abs(requiredWatts) / 8)) {
      delaySeconds = Math.clamp(second - stepSecond, 0, MAX_RESPONSE_SECONDS);
      stepSecond = NO_STEP;
    } else if (isSettled) {
      stepSecond = NO_STEP;
    }
  }
}
