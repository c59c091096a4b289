package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.model.dispatch.PowerLimits;

/**
 * Finds the range of commands to which one battery may still be responding, and whether it has
 * stopped following them. A released battery's command is its home power. It judges no loss: the
 * leader does that from the region's sums. See journal/control-loop.md.
 */
final class ResponseMonitor {
  /** The command of a battery that follows no setpoint. */
  static final int RELEASED = Integer.MIN_VALUE;

  /** The longest dead time of a healthy battery. */
  static final int MAX_DEAD_TIME_SECONDS = 45;

  /** Covers the phase of a command within its second, and the age of a reading. */
  private static final int TOLERANCE_SECONDS = 2;

  private static final int MAX_RESPONSE_SECONDS = MAX_DEAD_TIME_SECONDS + 2 * TOLERANCE_SECONDS;

  /** Nearly all batteries have begun to respond by this time. */
  private static final int USUAL_RESPONSE_SECONDS = 12;

  /** Inverters deliver nothing of a smaller setpoint. */
  private static final int MIN_WATTS = 100;

  /** A meter may count in steps of up to 10 Wh. This adds a tenth for an inverter's loss. */
  private static final int MAX_METER_STEP_JOULES = 40_000;

  /** A failure is reported for this long after its last evidence, which covers a failover. */
  private static final int FAILURE_REPORT_SECONDS = 5;

  /** An output below this share of its command shows a limit, and no ordinary loss. */
  private static final int LIMITED_PERCENT = 85;

  /** A limit is reported for this long after its last evidence, which ends with a release. */
  private static final int LIMIT_REPORT_SECONDS = 120;

  /** After a longer time without a reading, the commands in it are not averaged. */
  private static final int MAX_READING_INTERVAL_MILLIS = 3_000;

  /** The home power of a meter that counts in steps is the mean of about this many readings. */
  private static final int HOME_READING_COUNT = 32;

  boolean isHeld;
  int commandWatts;

  /** The output when the battery was last released and at rest. */
  int homeWatts;

  /** The mean command since the previous reading, and the output in the latest one. */
  int meanCommandWatts;

  int outputWatts;

  /** The range of the commands to which the battery may still be responding. */
  int minCommandWatts;

  int maxCommandWatts;

  /** The time from a command to the end of the battery's response, or its upper bound. */
  private int responseSeconds = MAX_RESPONSE_SECONDS;

  private boolean isResponseMeasured;

  private int homeReadingCount;

  /** Whether the previous reading was one of the home power. */
  private boolean wasServingHome;

  private long commandMillis;
  private long commandMillijoules;
  private long readingMillis;

  /** The range of the commands since {@link #rangeSecond}, which will replace the present one. */
  private int nextMinWatts;

  private int nextMaxWatts;
  private long rangeSecond;

  private long lastSecond;
  private int lastJoules;
  private int lastCommandWatts;
  private int steadyReadingCount;

  /** Whether the output is still at {@link #stepWatts}, where it was before a large change. */
  private boolean isAwaitingResponse;

  private int stepWatts;
  private long stepSecond;

  /** Whether the range was one command at the previous reading, and before the step. */
  private boolean wasSettled = true;

  private boolean isStepIsolated;

  /** By how much the energy since the step exceeds what no response would give. */
  private long movedJoules;

  /** What has been counted for readings of 0 J, and the limit of that: the last other reading. */
  private int creditedJoules;

  private int maxCreditJoules;

  /** The mean of the output minus the command, over about 4 readings. */
  private int meanErrorWatts;

  private int limitedReadingCount;
  private long limitWatts;
  private long limitedUntilSecond;

  private boolean hasOutputReading;
  private boolean hasFineMeter;

  /** The consecutive readings that contradict their commands, and the energy of those. */
  private int failedSeconds;

  private long failedJoules;
  private boolean hasEarlierFailure;
  private boolean ignoresCommands;
  private byte failedLimits;
  private long failedSecond;

  /** Returns whether a reading shows no output. An idle inverter still draws a few watts. */
  static boolean isStandby(int joules) {
    return Math.abs((long) joules) < MIN_WATTS;
  }

  /**
   * Records the power that the battery should have from {@code timeMillis} on, or {@link
   * #RELEASED}.
   */
  void recordCommand(int command, long timeMillis) {
    isHeld = command != RELEASED;
    int watts = isHeld ? command : getHomeCommand();
    commandMillijoules += commandWatts * (timeMillis - commandMillis);
    commandMillis = timeMillis;
    if (watts == commandWatts) {
      return;
    }
    if (minCommandWatts == maxCommandWatts) {
      startRange(watts, lastSecond + 1);
    }
    if (Integer.signum(watts) != Integer.signum(commandWatts)) {
      creditedJoules = 0;
      maxCreditJoules = 0;
      if (!continuesStep(commandWatts, watts)) {
        failedSeconds = 0;
        failedJoules = 0;
      }
    }
    commandWatts = watts;
    minCommandWatts = Math.min(minCommandWatts, watts);
    maxCommandWatts = Math.max(maxCommandWatts, watts);
    nextMinWatts = Math.min(nextMinWatts, watts);
    nextMaxWatts = Math.max(nextMaxWatts, watts);
  }

  /** Notes that a reading follows a setpoint that is no longer known, and so shows no home. */
  void recordUnknownCommand(long second, int joules) {
    if (!isStandby(joules)) {
      minCommandWatts = Math.min(minCommandWatts, joules);
      maxCommandWatts = Math.max(maxCommandWatts, joules);
      startRange(commandWatts, second);
    }
  }

  /** Records a live reading, and the command that is in force. */
  void recordReading(long second, int joules, int command, long nowMillis) {
    if (second == lastSecond) {
      return;
    }
    long previousErrorWatts = (long) outputWatts - lastCommandWatts;
    lastSecond = second - 1;
    // A change that was not sent is a profile's, and holds for this reading's second.
    recordCommand(command, commandMillis);
    recordCommand(command, nowMillis);
    lastSecond = second;
    int watts = commandWatts;
    long intervalMillis = nowMillis - readingMillis;
    meanCommandWatts =
        minCommandWatts == maxCommandWatts
                || intervalMillis <= 0
                || intervalMillis > MAX_READING_INTERVAL_MILLIS
            ? watts
            : Math.clamp(commandMillijoules / intervalMillis, minCommandWatts, maxCommandWatts);
    commandMillijoules = 0;
    readingMillis = nowMillis;

    if (watts != lastCommandWatts) {
      beginChange(watts);
    }
    // A home may ask for any power, so only a battery that idles can be seen to ignore a release.
    isAwaitingResponse &= isHeld || (hasHomePower() && watts == 0);
    recordFailure(joules);
    if (isAwaitingResponse) {
      measureDeadTime(joules);
    }
    outputWatts = spreadMeterStep(joules);
    meanErrorWatts += (int) (((long) outputWatts - watts - meanErrorWatts) / 4);
    if (minCommandWatts != maxCommandWatts && !isAwaitingResponse) {
      narrowRange(previousErrorWatts);
    }
    steadyReadingCount =
        Math.abs((long) joules - lastJoules) < MIN_WATTS ? Math.min(2, steadyReadingCount + 1) : 0;
    lastJoules = joules;
    recordLimit(joules);
    wasSettled = minCommandWatts == maxCommandWatts;
    wasServingHome = !isHeld && wasSettled;
    if (wasServingHome) {
      recordHomeReading(joules);
    }
    lastCommandWatts = commandWatts;
  }

  /**
   * Notes that the battery began a session with a setpoint of which it delivered nothing. Half of
   * its time may have passed on another gateway.
   */
  void recordEarlierFailure() {
    hasEarlierFailure = true;
    if (hasFailed()) {
      failedLimits = PowerLimits.createFailed(Integer.signum(lastCommandWatts));
      failedSecond = Long.MAX_VALUE;
    }
  }

  /** Returns the directions in which the battery has proved not to follow, as power limits. */
  byte getFailedLimits() {
    return lastSecond - failedSecond < FAILURE_REPORT_SECONDS ? failedLimits : PowerLimits.NONE;
  }

  /** Returns whether a battery of unknown response time has had the time that most need. */
  boolean isOverdue() {
    return !isResponseMeasured
        && !isAwaitingResponse
        && lastSecond - stepSecond >= USUAL_RESPONSE_SECONDS;
  }

  /** Returns whether the output differs from the command by no more than an ordinary loss. */
  boolean isNearCommand() {
    return Math.abs((long) meanErrorWatts)
        <= Math.abs((long) commandWatts) / 8
            + (hasFineMeter ? 0 : RegionOutput.JOULES_PER_WATT_HOUR / 6);
  }

  /** Returns whether the output has not moved in the time that most batteries need. */
  boolean isUnresponsive() {
    long elapsedSeconds = lastSecond - stepSecond;
    return isAwaitingResponse
        && elapsedSeconds >= USUAL_RESPONSE_SECONDS
        && (hasFineMeter
            || elapsedSeconds * Math.abs((long) commandWatts - stepWatts) >= MAX_METER_STEP_JOULES);
  }

  /** Returns false once an unresponsive battery is far later than it has ever been. */
  boolean mayStillRespond() {
    return lastSecond - stepSecond
        < Math.min(responseSeconds + USUAL_RESPONSE_SECONDS, MAX_RESPONSE_SECONDS);
  }

  /** Returns whether the battery is known to need more time than most. */
  boolean isSlow() {
    return isResponseMeasured && responseSeconds > 2 * USUAL_RESPONSE_SECONDS;
  }

  /** Returns whether the battery has failed, so that its output is no response to a command. */
  boolean isIgnoringCommands() {
    return (isHeld && commandWatts != 0) ? hasFailed() : ignoresCommands;
  }

  /** Returns whether the battery has finished its response to a release, or to 0 W. */
  boolean isAtRest() {
    return (!isHeld || commandWatts == 0) && minCommandWatts == maxCommandWatts;
  }

  /** Returns false if it only changes between its home power and 0 W, or to an unknown power. */
  boolean hasPowerInRange() {
    if (!isHeld && !hasHomePower()) {
      return false;
    }
    return (isHeld && commandWatts != 0)
        || minCommandWatts < Math.min(0, homeWatts)
        || maxCommandWatts > Math.max(0, homeWatts);
  }

  /** Returns whether the battery has recently delivered far less than any of its commands. */
  boolean isLimited() {
    return lastSecond < limitedUntilSecond;
  }

  boolean hasHomePower() {
    return homeReadingCount > 0;
  }

  /** Returns whether every reading has been a whole number of watt-hours. */
  boolean hasCoarseMeter() {
    return hasOutputReading && !hasFineMeter;
  }

  int getMaxResponseSeconds() {
    return isAwaitingResponse
        ? Math.clamp(
            lastSecond - stepSecond + TOLERANCE_SECONDS, responseSeconds, MAX_RESPONSE_SECONDS)
        : responseSeconds;
  }

  private void recordLimit(int joules) {
    long sign = Integer.signum(commandWatts);
    long leastWatts = sign * (sign > 0 ? minCommandWatts : maxCommandWatts);
    boolean isShort =
        isHeld
            && hasFineMeter
            && leastWatts >= MIN_WATTS
            && 100 * sign * joules < LIMITED_PERCENT * leastWatts;
    limitedReadingCount = isShort ? limitedReadingCount + 1 : 0;
    if (limitedReadingCount > TOLERANCE_SECONDS) {
      limitedUntilSecond = lastSecond + LIMIT_REPORT_SECONDS;
      limitWatts = Math.abs((long) joules);
    } else if (isHeld
        && !isShort
        && LIMITED_PERCENT * sign * joules > 100 * Math.max(MIN_WATTS, limitWatts)) {
      limitedUntilSecond = 0;
    }
  }

  private int getHomeCommand() {
    return isStandby(homeWatts) ? 0 : homeWatts;
  }

  private void recordHomeReading(int joules) {
    homeReadingCount = Math.min(homeReadingCount + 1, HOME_READING_COUNT);
    // Rounding away from the old value lets the mean reach 0 W.
    long changeWatts = (long) joules - homeWatts;
    homeWatts +=
        (int)
            (Long.signum(changeWatts)
                * Math.ceilDiv(Math.abs(changeWatts), hasFineMeter ? 1 : homeReadingCount));
    commandWatts = getHomeCommand();
    minCommandWatts = commandWatts;
    maxCommandWatts = commandWatts;
  }

  private void beginChange(int watts) {
    boolean hasNewSign = Integer.signum(watts) != Integer.signum(lastCommandWatts);
    // An inverter may take longer to start than to change its power. Asked for more, it may
    // be at a limit, and never move.
    boolean leavesHome = wasServingHome && lastCommandWatts != 0;
    if (!isAwaitingResponse
        && (leavesHome
            || (steadyReadingCount == 2
                && (hasNewSign || isReduction(watts) || !isResponseMeasured)))) {
      isAwaitingResponse = true;
      stepWatts = leavesHome ? homeWatts : lastJoules;
      movedJoules = 0;
      stepSecond = lastSecond;
      isStepIsolated = wasSettled;
    } else if (!isAwaitingResponse || (hasNewSign && !continuesStep(lastCommandWatts, watts))) {
      stepSecond = lastSecond;
      isStepIsolated = false;
    }
  }

  /** Returns whether the output exceeds a command, mostly because the command has fallen. */
  private boolean isReduction(int watts) {
    long sign = Integer.signum(watts);
    long excessWatts = sign * ((long) lastJoules - watts);
    return excessWatts > 0 && 2 * sign * ((long) lastCommandWatts - watts) >= excessWatts;
  }

  /** Returns whether both commands ask an output that has not moved to move the same way. */
  private boolean continuesStep(int previousWatts, int watts) {
    return isAwaitingResponse
        && Integer.compare(previousWatts, stepWatts) == Integer.compare(watts, stepWatts);
  }

  private void measureDeadTime(int joules) {
    long requiredWatts = (long) commandWatts - stepWatts;
    long movedWatts = Long.signum(requiredWatts) * ((long) joules - stepWatts);
    int elapsedSeconds = Math.clamp(lastSecond - stepSecond, 0, MAX_RESPONSE_SECONDS);
    movedJoules += movedWatts - Math.max(MIN_WATTS, Math.abs(requiredWatts) / 8);
    int noiseJoules = hasFineMeter || isStandby(stepWatts) ? 0 : RegionOutput.JOULES_PER_WATT_HOUR;
    if (movedJoules >= noiseJoules
        && Math.abs(requiredWatts) * 2 * TOLERANCE_SECONDS < noiseJoules) {
      // The meter took too long to show so small a move.
      isAwaitingResponse = false;
    } else if (movedJoules >= noiseJoules) {
      // Any other move may answer an older command, or be a step of the meter.
      boolean mayShorten = isStepIsolated && (!isResponseMeasured || isStandby(stepWatts));
      responseSeconds =
          Math.clamp(
              elapsedSeconds + TOLERANCE_SECONDS,
              mayShorten ? 0 : responseSeconds,
              MAX_RESPONSE_SECONDS);
      isResponseMeasured |= isStepIsolated;
      isAwaitingResponse = false;
    } else {
      movedJoules = Math.max(0, movedJoules);
      // A move the other way answers an older command.
      isAwaitingResponse =
          Math.abs(requiredWatts) >= 2 * MIN_WATTS
              && (!hasFineMeter || isStepIsolated || movedWatts > -2 * MIN_WATTS)
              && !hasFailed();
    }
  }

  /** Replaces the range once the response to the commands before the next one has ended. */
  private void narrowRange(long previousErrorWatts) {
    long elapsedSeconds = lastSecond - rangeSecond;
    // A home's power is only assumed until then, and may have changed while its battery was held.
    boolean mayServeHome = !isHeld && (commandWatts != 0 || !hasHomePower());
    int waitSeconds =
        mayServeHome && !isResponseMeasured ? USUAL_RESPONSE_SECONDS : responseSeconds;
    if (elapsedSeconds >= 0 && elapsedSeconds < waitSeconds) {
      return;
    }
    long progressWatts = Math.abs(previousErrorWatts) - Math.abs((long) outputWatts - commandWatts);
    if (progressWatts > ((long) maxCommandWatts - minCommandWatts) / 64 + MIN_WATTS / 4
        && elapsedSeconds < MAX_RESPONSE_SECONDS) {
      if (nextMinWatts == nextMaxWatts) {
        responseSeconds = Math.clamp(elapsedSeconds, responseSeconds, MAX_RESPONSE_SECONDS);
      }
      return;
    }
    minCommandWatts = nextMinWatts;
    maxCommandWatts = nextMaxWatts;
    startRange(commandWatts, lastSecond);
  }

  private void startRange(int watts, long second) {
    nextMinWatts = watts;
    nextMaxWatts = watts;
    rangeSecond = second;
  }

  /**
   * A meter reads 0 J between its steps. Such seconds count as commanded, up to one step, and the
   * next reading counts for as much less. The sum stays exact.
   */
  private int spreadMeterStep(int joules) {
    if (joules != 0) {
      hasOutputReading = true;
      hasFineMeter = hasFineMeter || joules % RegionOutput.JOULES_PER_WATT_HOUR != 0;
      long watts = (long) joules - creditedJoules;
      creditedJoules = 0;
      maxCreditJoules =
          Math.clamp((long) Integer.signum(commandWatts) * joules, 0, MAX_METER_STEP_JOULES);
      return Math.clamp(watts, -Integer.MAX_VALUE, Integer.MAX_VALUE);
    }
    int previousJoules = creditedJoules;
    creditedJoules =
        Math.clamp((long) creditedJoules + commandWatts, -maxCreditJoules, maxCreditJoules);
    return creditedJoules - previousJoules;
  }

  /**
   * Counts readings with almost none of the command, far more than it, or no response to a stop.
   */
  private void recordFailure(int joules) {
    long magnitude = isHeld ? Math.abs((long) commandWatts) : 0;
    long sign = isHeld ? Integer.signum(commandWatts) : 0;
    // One high reading may be the step of a meter.
    boolean isFailing =
        magnitude < MIN_WATTS
            ? isAwaitingResponse && !isStandby(joules)
            : 10 * sign * joules < magnitude
                || Math.min(sign * joules, sign * lastJoules) > 2 * magnitude + 5 * MIN_WATTS;
    failedSecond = Math.min(failedSecond, lastSecond);
    if (!isFailing) {
      failedSeconds = 0;
      failedJoules = 0;
      hasEarlierFailure &= !isHeld;
      ignoresCommands &= magnitude < MIN_WATTS;
      return;
    }
    failedSeconds++;
    // Only a reading of 0 J can lie between two steps of a meter.
    failedJoules += joules == 0 ? magnitude : MAX_METER_STEP_JOULES;
    if (hasFailed()) {
      ignoresCommands = true;
      failedSecond = lastSecond;
      failedLimits =
          sign * joules < magnitude
              ? PowerLimits.createFailed((int) sign)
              : PowerLimits.FAILED_IN_BOTH_DIRECTIONS;
    }
  }

  private boolean hasFailed() {
    return failedSeconds >= (hasEarlierFailure ? MAX_DEAD_TIME_SECONDS / 2 : MAX_RESPONSE_SECONDS)
        && failedJoules >= MAX_METER_STEP_JOULES;
  }
}
