package com.rubicell.gateway.delivery;

/**
 * Finds the power at which one battery's output in one direction stays below its setpoints. Unlike
 * a loss, this needs no settled setpoint.
 */
final class SaturationDetector {
  /** The saturated readings that give a limit. Nearly all batteries respond in fewer seconds. */
  private static final int USUAL_READING_COUNT = 8;

  /** A battery within its limit cannot disprove it, so the limit expires after this time. */
  private static final int LIMIT_LIFETIME_SECONDS = 1800;

  /** Two outputs count as equal if they differ by at most 1/32. */
  private static final int NOISE_DIVISOR = 32;

  private int requiredCount = USUAL_READING_COUNT;
  private int previousWatts;

  /** The latest output that was constant below its setpoint, and has not been exceeded since. */
  private int candidateWatts;

  private int saturatedCount;
  private int limitWatts;
  private int remainingSeconds;

  /** Records one second. Both parameters are magnitudes, and 0 for the opposite direction. */
  void recordReading(int outputWatts, int setpointWatts) {
    if (limitWatts > 0 && isAbove(outputWatts, limitWatts)) {
      // The battery may be late, and would otherwise get a false limit after every step.
      requiredCount = ResponseMonitor.MAX_RESPONSE_SECONDS;
      limitWatts = 0;
    } else if (limitWatts > 0 && --remainingSeconds == 0) {
      requiredCount = USUAL_READING_COUNT;
      limitWatts = 0;
      saturatedCount = 0;
    }
    if (isAbove(outputWatts, candidateWatts)) {
      candidateWatts = 0;
    }
    boolean isSaturated =
        !ResponseMonitor.isStandby(outputWatts)
            && 10L * outputWatts < 9L * setpointWatts
            && (isNear(outputWatts, previousWatts) || isNear(outputWatts, candidateWatts));
    previousWatts = outputWatts;
    if (!isSaturated) {
      return;
    }
    if (!isNear(outputWatts, candidateWatts)) {
      candidateWatts = outputWatts;
      saturatedCount = 0;
    }
    saturatedCount = Math.min(saturatedCount + 1, requiredCount);
    if (saturatedCount == requiredCount) {
      limitWatts = candidateWatts;
      remainingSeconds = LIMIT_LIFETIME_SECONDS;
    }
  }

  /** Returns the magnitude of the limit, or 0 if none is known. */
  int getLimitWatts() {
    return limitWatts;
  }

  private static boolean isAbove(int watts, int referenceWatts) {
    return watts - referenceWatts > referenceWatts / NOISE_DIVISOR;
  }

  private static boolean isNear(int watts, int referenceWatts) {
    return Math.abs(watts - referenceWatts) <= referenceWatts / NOISE_DIVISOR;
  }
}
