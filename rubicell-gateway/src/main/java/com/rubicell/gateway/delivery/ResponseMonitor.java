package com.rubicell.gateway.delivery;

import static com.rubicell.dispatch.delivery.message.RegionOutput.GAIN_SCALE;
import static com.rubicell.dispatch.delivery.message.RegionOutput.MAX_ORDINARY_GAIN;
import static com.rubicell.dispatch.delivery.message.RegionOutput.MIN_ORDINARY_GAIN;

import com.rubicell.dispatch.fleet.OwnUseTable;

/**
 * Predicts the output at which one battery will settle under its present command. The model is a
 * dead time and a gain, or an output that is fixed. A released battery's command is its home power.
 * The model changes only when readings rule it out for every command to which they may be a
 * response. See journal/control-loop.md.
 */
final class ResponseMonitor extends FailureDetector {
  /** The command of a battery that follows no setpoint. */
  static final int RELEASED = Integer.MIN_VALUE;

  /** The longest dead time of a healthy battery. */
  static final int MAX_DEAD_TIME_SECONDS = 45;

  /** Covers the phase of a command within its second, and the age of a reading. */
  private static final int TOLERANCE_SECONDS = 2;

  static final int MAX_RESPONSE_SECONDS = MAX_DEAD_TIME_SECONDS + 2 * TOLERANCE_SECONDS;

  /** Inverters deliver nothing of a smaller setpoint. */
  static final int MIN_WATTS = 100;

  /** Nearly all batteries have begun to respond by this time. */
  private static final int USUAL_RESPONSE_SECONDS = 12;

  /** A meter with steps may take this many readings to show that a ramp goes on. */
  private static final int STEP_METER_RUN_LENGTH = 6;

  /** A late battery counts as fixed if it is one of at least this many witnesses. */
  private static final int MEASURED_WITNESS_COUNT = 2;

  /** The same for one whose response time is unknown, and may be the longest. */
  private static final int UNMEASURED_WITNESS_COUNT = 10;

  /** An output below this share of its command shows a limit, and no ordinary loss. */
  private static final int LIMITED_GAIN = GAIN_SCALE * 85 / 100;

  /** The magnitude of a gain's bounds before any reading. */
  private static final int UNBOUNDED_GAIN = 1_000 * GAIN_SCALE;

  /** A limit is reported for this long after its last evidence, which ends with a release. */
  private static final int LIMIT_REPORT_SECONDS = 120;

  private static final int NO_WATTS = Integer.MIN_VALUE;

  boolean isHeld;
  int commandWatts;

  /** The output when the battery was last released and at rest. */
  int homeWatts;

  boolean hasHomePower;

  /** The present output, without the steps of the meter. */
  int outputWatts;

  /** The range of the commands to which the battery may still be responding. */
  int minCommandWatts;

  int maxCommandWatts;

  /** The bounds of the output divided by the setpoint. */
  int minGain = -UNBOUNDED_GAIN;

  int maxGain = UNBOUNDED_GAIN;

  /** The time from a command to the start of the battery's response, or its upper bound. */
  private int responseSeconds = MAX_RESPONSE_SECONDS;

  private boolean isResponseMeasured;

  /** Whether the last response began far later than most do. */
  private boolean isSlow;

  /** Whether {@link #homeWatts} is known, or all readings at rest have been 0 J. */
  private boolean hasHomeEvidence;

  /** The readings at rest before {@link #hasHomePower}, and their sum. */
  private byte firstHomeReadingCount;

  private int firstHomeJoules;

  private long lastSecond;
  private long readingMillis;

  /** The range of the commands since {@link #rangeSecond}, which will replace the present one. */
  private int nextMinWatts;

  private int nextMaxWatts;
  private long rangeSecond;
  private long changeSecond = -MAX_RESPONSE_SECONDS;

  /** Whether the range was one command at the previous reading. */
  private boolean wasSettled = true;

  /** Whether the range is only a guess at the commands that another gateway has sent. */
  private boolean hasArrivalRange;

  /** The journaled own use, until the output of a battery that has arrived is near it. */
  private int arrivalHomeWatts = OwnUseTable.UNKNOWN;

  /** When the battery was last released, or was last seen at a setpoint that then changed. */
  private long holdSecond;

  /** The output that did not follow a setpoint, until it moves. */
  private int unmovedWatts = NO_WATTS;

  /** The last output at a setpoint, if it was far from the home's, until it moves or settles. */
  private int releaseWatts = NO_WATTS;

  /** The number of readings from which {@link #homeWatts} was last measured. */
  private int homeRunLength;

  private byte motion = Motion.FOLLOWING;

  /** The output that an unmoved battery had at {@link #stepSecond}, when its command left it. */
  private int stepWatts;

  private long stepSecond;

  /** The energy that it has not delivered since it should have responded. */
  private int missedJoules;

  /** The first command since the output had that value, which may have been a small change. */
  private long firstChangeSecond;

  /** Whether no earlier command can move the output. */
  private boolean isStepIsolated;

  /** The output that two readings agree on, for a battery that does not follow. */
  private int steadyWatts;

  private int limitWatts;
  private long limitedUntilSecond;

  /** These are no enum, because the collector charges microseconds for each stored reference. */
  private static final class Motion {
    static final byte FOLLOWING = 0;

    /** The output has not yet moved towards a command that is far from it. */
    static final byte AWAITED = 1;

    /** It did not move in time, because the inverter is at a limit, dead or stuck. */
    static final byte FIXED = 2;
  }

  /** Returns whether a reading shows no output. An idle inverter still draws a few watts. */
  static boolean isStandby(int joules) {
    return Math.abs((long) joules) < MIN_WATTS;
  }

  /**
   * Records the power that the battery should have from {@code timeMillis} on, or {@link
   * #RELEASED}.
   */
  void recordCommand(int command, long timeMillis) {
    // Readings that are held up on the link describe seconds before this command.
    long delaySeconds =
        lastSecond == 0 ? 0 : Math.clamp((timeMillis - readingMillis) / 1000, 0, 60);
    changeCommand(command, lastSecond + 1 + delaySeconds);
  }

  /**
   * Notes that the battery may still be responding to a setpoint from another gateway. {@code
   * ownUse} is its value in the {@link OwnUseTable}.
   */
  void recordArrival(int ownUse) {
    arrivalHomeWatts = OwnUseTable.isPower(ownUse) ? ownUse : OwnUseTable.UNKNOWN;
    hasArrivalRange = true;
  }

  /** Records a live reading, and the command that is in force. */
  void recordReading(long second, int joules, int command, long nowMillis) {
    if (second == lastSecond) {
      return;
    }
    boolean isFirst = lastSecond == 0;
    if (second != lastSecond + 1) {
      endRun();
      // A clock that steps back, or a first reading, says nothing about the time that has passed.
      long shiftSeconds = second < lastSecond || isFirst ? second - lastSecond - 1 : 0;
      rangeSecond += shiftSeconds;
      changeSecond += shiftSeconds;
      holdSecond += shiftSeconds;
      stepSecond += shiftSeconds;
      firstChangeSecond += shiftSeconds;
    }
    lastSecond = second;
    readingMillis = nowMillis;
    // A change that was not sent is a profile's, and holds for this reading's second.
    changeCommand(command, second);

    int previousJoules = lastJoules;
    int previousMinWatts = minWatts;
    int previousMaxWatts = maxWatts;
    boolean hadOutput = hasOutput;
    boolean endsRun = filterReading(joules, isSettled() && wasSettled, isHeld);
    if (isFirst) {
      // The output may already be a response to the command, or be on its way to one.
      motion = Motion.FOLLOWING;
      isStepIsolated = false;
      outputWatts = findNearestWatts(predictWatts());
      // A battery that arrives with a setpoint has had most of its time at another gateway.
      updateStep(second - USUAL_RESPONSE_SECONDS + 2 * TOLERANCE_SECONDS);
      isStepIsolated = false;
      if (isHeld) {
        minCommandWatts = Math.min(commandWatts, outputWatts);
        maxCommandWatts = Math.max(commandWatts, outputWatts);
      }
    } else if (motion != Motion.FOLLOWING || (isStepIsolated && !isResponseMeasured)) {
      updateMotion(endsRun, hadOutput);
    }
    if (unmovedWatts != NO_WATTS
        && excludesWatts(unmovedWatts, computeMinStepWatts(unmovedWatts))) {
      unmovedWatts = NO_WATTS;
    }
    if (!isHeld && releaseWatts != NO_WATTS) {
      checkRelease();
    }
    if (arrivalHomeWatts != OwnUseTable.UNKNOWN
        && isPrecise()
        && !excludesWatts(arrivalHomeWatts, computeMinStepWatts(arrivalHomeWatts))) {
      arrivalHomeWatts = OwnUseTable.UNKNOWN;
    }
    if (hasArrivalRange && isSettled()) {
      maxCommandWatts += MIN_WATTS;
      startRange(second - (isHeld ? 0 : USUAL_RESPONSE_SECONDS / 2));
    }
    countFailure(joules, previousJoules, command, motion != Motion.FOLLOWING);
    wasSettled = isSettled();
    if (motion == Motion.FOLLOWING && !wasSettled) {
      narrowRange(previousJoules);
    }
    if (motion != Motion.FOLLOWING) {
      steadyWatts = correctWatts(steadyWatts);
    } else if (isHeld) {
      // Unchanged bounds under an unchanged command are no news, and this saves two divisions.
      if (maxGain == UNBOUNDED_GAIN
          || !wasSettled
          || minWatts != previousMinWatts
          || maxWatts != previousMaxWatts) {
        updateGain();
      }
    } else if (wasSettled) {
      updateHome();
    }
    outputWatts = estimateOutput();
    updateLimit();
  }

  void recordEarlierFailure() {
    recordEarlierFailure(Integer.signum(commandWatts));
  }

  /** Returns whether the battery has failed, so that its output is no response to a command. */
  boolean isIgnoringCommands() {
    return (isHeld && commandWatts != 0) ? hasFailed() : ignoresCommands;
  }

  /** Returns whether the output has not moved since the battery ignored an earlier setpoint. */
  boolean hasUnmovedOutput() {
    return unmovedWatts != NO_WATTS;
  }

  /** Returns whether the readings show an own use, or will within a few seconds. */
  boolean showsOwnUse() {
    return hasHomePower || (!isHeld && isSettled() && motion == Motion.FOLLOWING);
  }

  /** Returns whether the battery has finished its response to its command. */
  boolean isSettled() {
    return minCommandWatts == maxCommandWatts;
  }

  /** Returns whether the battery has recently delivered far less than its setpoint. */
  boolean isLimited() {
    return lastSecond < limitedUntilSecond;
  }

  /** Returns whether the output has not moved in the time that the battery should need. */
  boolean isUnresponsive() {
    if (motion != Motion.AWAITED) {
      return motion == Motion.FIXED;
    }
    // The factor allows for an inverter's loss.
    return lastSecond - stepSecond
            >= (isResponseMeasured ? responseSeconds : USUAL_RESPONSE_SECONDS)
        && Math.abs(missedJoules) >= stepJoules * 10 / 9;
  }

  /** Returns for how long the steps of the meter may hide a response. */
  private long computeHiddenSeconds() {
    // From rest, the first step shows it. The factor allows for an inverter's loss.
    return (isStandby(stepWatts) ? 1L : 2L)
        * stepJoules
        * 10
        / 9
        / Math.max(1, getStepDistanceWatts());
  }

  /**
   * Returns how many witnesses are needed to show that an unresponsive one is not merely slow, as
   * all of one vendor's may be together.
   */
  int countRequiredWitnesses() {
    if (!isUnresponsive()) {
      // A battery that is known to be slow is evidence that a late one is too.
      return isSlow ? UNMEASURED_WITNESS_COUNT : 0;
    }
    if (motion == Motion.FIXED || hasExtraordinaryGain()) {
      return 0;
    }
    return isResponseMeasured ? MEASURED_WITNESS_COUNT : UNMEASURED_WITNESS_COUNT;
  }

  /**
   * Returns whether the battery has been asked to respond lately, and so shows how fast that is.
   */
  boolean isWitness() {
    if (motion != Motion.FOLLOWING) {
      // The steps of a meter may hide that a first response is late.
      return isResponseMeasured || isUnresponsive();
    }
    // A release may end the wait for a response, without showing any.
    boolean hasNotMoved = isStepIsolated && !isResponseMeasured;
    return !hasNotMoved && (isHeld || lastSecond - changeSecond < MAX_RESPONSE_SECONDS);
  }

  int getSteadyWatts() {
    return motion == Motion.FOLLOWING ? outputWatts : steadyWatts;
  }

  /** Returns whether the readings rule out every gain that an ordinary inverter has. */
  boolean hasExtraordinaryGain() {
    return maxGain < MIN_ORDINARY_GAIN || minGain > MAX_ORDINARY_GAIN;
  }

  /** Returns the output at which the battery will settle if it follows its command. */
  long predictWatts() {
    return isHeld ? (long) commandWatts * estimateGain() / GAIN_SCALE : homeWatts;
  }

  /** The gain is 1 if possible. The further that is outside the bounds, the nearer their middle. */
  int estimateGain() {
    int halfWidth = (maxGain - minGain) / 2;
    if (maxGain < GAIN_SCALE) {
      return maxGain - Math.min(halfWidth, GAIN_SCALE - maxGain);
    }
    return minGain > GAIN_SCALE ? minGain + Math.min(halfWidth, minGain - GAIN_SCALE) : GAIN_SCALE;
  }

  private int estimateOutput() {
    if (motion == Motion.FOLLOWING) {
      return findNearestWatts(predictWatts());
    }
    // The steps of a meter may hide a response, which is assumed until they rule it out.
    boolean mayBeHidden =
        stepJoules != 0
            && hasOutput
            && (isResponseMeasured || isStandby(stepWatts))
            && lastSecond - stepSecond >= Math.min(responseSeconds, USUAL_RESPONSE_SECONDS / 2)
            && Math.abs(missedJoules) < stepJoules
            && motion == Motion.AWAITED;
    return mayBeHidden
        ? Math.clamp(predictWatts(), -MAX_JOULES, MAX_JOULES)
        : findNearestWatts(steadyWatts);
  }

  private void changeCommand(int command, long second) {
    boolean wasHeld = isHeld;
    isHeld = command != RELEASED;
    int watts = isHeld ? command : isStandby(homeWatts) ? 0 : homeWatts;
    if (watts == commandWatts && isHeld == wasHeld) {
      return;
    }
    if (!wasHeld) {
      holdSecond = second;
      releaseWatts = NO_WATTS;
    } else if (!excludesWatts(commandWatts, getMinStepWatts())) {
      // The second at 0 W with which a cease begins is then too short to be ignored.
      holdSecond = second;
      boolean mustMove = hasHomePower && excludesWatts(homeWatts, computeMinStepWatts(homeWatts));
      releaseWatts = mustMove ? getSteadyWatts() : NO_WATTS;
    } else if (second - holdSecond >= USUAL_RESPONSE_SECONDS) {
      unmovedWatts = getSteadyWatts();
    }
    int previousWatts = commandWatts;
    commandWatts = watts;
    changeSecond = second;
    if (Integer.signum(watts) != Integer.signum(previousWatts)
        && (motion == Motion.FOLLOWING
            || Integer.compare(previousWatts, stepWatts) != Integer.compare(watts, stepWatts))) {
      resetFailureCount();
    }
    discardEscapedLoss(previousWatts);
    updateStep(second);
    if (isSettled()) {
      startRange(second);
    }
    minCommandWatts = Math.min(minCommandWatts, watts);
    maxCommandWatts = Math.max(maxCommandWatts, watts);
    nextMinWatts = Math.min(nextMinWatts, watts);
    nextMaxWatts = Math.max(nextMaxWatts, watts);
    // An unknown home asks for some power, so the readings of a hold at 0 W must not describe it.
    if (!isHeld && !hasHomePower) {
      maxCommandWatts = Math.max(maxCommandWatts, MIN_WATTS);
    }
  }

  /** A home may have come to use about the setpoint, but hardly as exactly as a stuck inverter. */
  private void checkRelease() {
    int magnitude = Math.abs(releaseWatts);
    if (isStandby(releaseWatts) || excludesWatts(releaseWatts, magnitude / 32)) {
      releaseWatts = NO_WATTS;
    } else if (isSettled() && maxWatts - minWatts <= magnitude / 8) {
      unmovedWatts = releaseWatts;
      releaseWatts = NO_WATTS;
    }
  }

  /** A large loss may be a limit, which a command below the output, or against it, escapes. */
  private void discardEscapedLoss(int previousWatts) {
    long sign = Integer.signum(previousWatts);
    long deliveredWatts = sign * getSteadyWatts();
    boolean escapes = !isHeld || sign * commandWatts <= Math.max(0, deliveredWatts);
    if (escapes && hasExtraordinaryGain() && (maxGain < 1 || sign * commandWatts <= 0)) {
      discardGain();
    }
    if (escapes && deliveredWatts > -MIN_WATTS && deliveredWatts < sign * previousWatts) {
      motion = Motion.FOLLOWING;
    }
  }

  /** Starts or ends the wait for a response. The range must not yet have the new command. */
  private void updateStep(long second) {
    if (motion == Motion.FIXED) {
      return;
    }
    if (motion == Motion.FOLLOWING) {
      // Small changes add up to a step, until one has shown the response time.
      if (isResponseMeasured || isSettled() || !isStepIsolated) {
        stepWatts = outputWatts;
        isStepIsolated = isSettled();
        firstChangeSecond = second;
      }
      steadyWatts = outputWatts;
      stepSecond = second;
      missedJoules = 0;
    }
    // Only a battery that idles can be seen to ignore a release, and a meter's step can hide a
    // home.
    boolean isOutputKnown =
        isHeld
            || (hasHomeEvidence
                && commandWatts == 0
                && (long) Math.max(1, homeRunLength) * Math.abs(stepWatts) >= stepJoules * 10 / 9);
    motion =
        isOutputKnown && getStepDistanceWatts() >= getMinStepWatts()
            ? Motion.AWAITED
            : Motion.FOLLOWING;
  }

  private long getStepDistanceWatts() {
    return Math.abs(predictWatts() - stepWatts);
  }

  /** A smaller difference between a command and the output may be an ordinary loss. */
  private long getMinStepWatts() {
    return computeMinStepWatts(commandWatts);
  }

  private static long computeMinStepWatts(int watts) {
    return Math.max(2 * MIN_WATTS, Math.abs((long) watts) / 8);
  }

  private void updateMotion(boolean endsRun, boolean hadOutput) {
    // Earlier commands may move the output by little, and a home may do so before its response.
    long distanceWatts =
        Math.max(MIN_WATTS, isStepIsolated ? getStepDistanceWatts() / 8 : Math.abs(stepWatts) / 32);
    // The first step of a meter may be that of a home which was taken for idle.
    boolean wasIdle =
        isStandby(stepWatts) && (hadOutput || (long) runLength * MIN_WATTS >= stepJoules);
    boolean hasMoved =
        excludesWatts(stepWatts, distanceWatts)
            || ((endsRun || wasIdle) && Math.abs((long) lastJoules - stepWatts) >= distanceWatts);
    if (!hasMoved) {
      if (lastSecond - stepSecond
          >= (isResponseMeasured ? responseSeconds : USUAL_RESPONSE_SECONDS / 2)) {
        missedJoules =
            Math.clamp(missedJoules + predictWatts() - lastJoules, -MAX_JOULES, MAX_JOULES);
      }
      int timeoutSeconds = Math.min(responseSeconds + USUAL_RESPONSE_SECONDS, MAX_RESPONSE_SECONDS);
      if (isUnresponsive() && lastSecond - stepSecond >= timeoutSeconds + computeHiddenSeconds()) {
        motion = Motion.FIXED;
      }
      return;
    }
    if (motion == Motion.FIXED) {
      discardGain();
      minCommandWatts = Math.min(minCommandWatts, stepWatts);
      maxCommandWatts = Math.max(maxCommandWatts, stepWatts);
      startRange(lastSecond);
    } else if (isStepIsolated || isResponseMeasured) {
      // An inverter may take longer to start than to change its power.
      boolean mayShorten = isStepIsolated && (!isResponseMeasured || isStandby(stepWatts));
      // A meter that hid the response for long would show the same again as a ramp.
      long elapsedSeconds = lastSecond - firstChangeSecond;
      long hiddenSeconds =
          Math.min(computeHiddenSeconds(), Math.max(0, elapsedSeconds - STEP_METER_RUN_LENGTH));
      responseSeconds =
          Math.clamp(
              elapsedSeconds - hiddenSeconds + TOLERANCE_SECONDS,
              mayShorten ? TOLERANCE_SECONDS : responseSeconds,
              MAX_RESPONSE_SECONDS);
      isResponseMeasured = true;
      isSlow = lastSecond - stepSecond - computeHiddenSeconds() > 2 * USUAL_RESPONSE_SECONDS;
    }
    motion = Motion.FOLLOWING;
    endRun();
  }

  private void discardGain() {
    minGain = -UNBOUNDED_GAIN;
    maxGain = UNBOUNDED_GAIN;
  }

  /** Replaces the range once the response to the commands before the next one has ended. */
  private void narrowRange(int previousJoules) {
    // A home's power is only assumed until then, and may have changed while its battery was held.
    boolean mayServeHome = !isHeld && (commandWatts != 0 || !hasHomeEvidence);
    boolean isNearRange =
        Math.max((long) maxCommandWatts - outputWatts, (long) outputWatts - minCommandWatts)
            < getMinStepWatts();
    // An output that has not yet followed a setpoint, or still follows one, says nothing of a home.
    boolean isResponsePending =
        isStepIsolated ? !isNearRange : hasArrivalRange && arrivalHomeWatts != OwnUseTable.UNKNOWN;
    int waitSeconds =
        !isResponseMeasured && (mayServeHome ? !isResponsePending : isNearRange)
            ? USUAL_RESPONSE_SECONDS
            : responseSeconds;
    // A command that has lasted half of that time will soon be the whole range.
    if (changeSecond >= rangeSecond && lastSecond - changeSecond > waitSeconds / 2) {
      startRange(changeSecond);
    }
    long elapsedSeconds = lastSecond - rangeSecond;
    if (elapsedSeconds < waitSeconds) {
      return;
    }
    // Noise must not pass for a ramp for ever, and it does not always approach the command.
    boolean isApproaching =
        Math.abs((long) lastJoules - commandWatts) < Math.abs((long) previousJoules - commandWatts);
    if ((isApproaching || elapsedSeconds < responseSeconds + MAX_RESPONSE_SECONDS)
        && isRamping(previousJoules)) {
      return;
    }
    isStepIsolated = false;
    hasArrivalRange = false;
    minCommandWatts = nextMinWatts;
    maxCommandWatts = nextMaxWatts;
    startRange(lastSecond);
    // A run may have begun during the response.
    endRun();
  }

  /** Returns whether the output may still be on its way from a command before the next range. */
  private boolean isRamping(int previousJoules) {
    // An output between two commands has settled once the run rules out a ramp up to it.
    int watts = getMiddleWatts();
    long marginWatts = getMinStepWatts() / 2;
    boolean isBelow = watts > minCommandWatts && watts < nextMinWatts - marginWatts;
    boolean isAbove = watts < maxCommandWatts && watts > nextMaxWatts + marginWatts;
    if ((isBelow || isAbove)
        && hasOutput
        && !excludesRamp(
            Math.abs((long) watts - (isBelow ? minCommandWatts : maxCommandWatts)),
            Math.max(1, lastSecond - rangeSecond - runLength / 2))) {
      return true;
    }
    if (stepJoules != 0 && hasOutput) {
      return runLength < STEP_METER_RUN_LENGTH;
    }
    long changeWatts = (long) lastJoules - previousJoules;
    boolean isMoving =
        runLength == 0 || Math.abs(changeWatts) > MIN_WATTS / 4 + Math.abs(previousJoules / 64);
    // An output that turns, or has entered the next range, has reached a later command.
    return isMoving
        && (nextMinWatts == nextMaxWatts
            || (changeWatts > 0 ? previousJoules < nextMinWatts : previousJoules > nextMaxWatts));
  }

  private void startRange(long second) {
    nextMinWatts = commandWatts;
    nextMaxWatts = commandWatts;
    rangeSecond = second;
  }

  /**
   * Intersects the gain's bounds with those of the latest readings, which prevail in a conflict.
   */
  private void updateGain() {
    boolean isExport = minCommandWatts >= MIN_WATTS;
    if ((!isExport && maxCommandWatts > -MIN_WATTS)
        || (isSettled() && runLength == 0)
        || hasArrivalRange) {
      return;
    }
    long leastCommandWatts = isExport ? minCommandWatts : -(long) maxCommandWatts;
    long greatestCommandWatts = isExport ? maxCommandWatts : -(long) minCommandWatts;
    int leastWatts = isExport ? minWatts : -maxWatts;
    int greatestWatts = isExport ? maxWatts : -minWatts;
    int newMinGain =
        computeGain(leastWatts, leastWatts < 0 ? leastCommandWatts : greatestCommandWatts);
    int newMaxGain =
        computeGain(greatestWatts, greatestWatts < 0 ? greatestCommandWatts : leastCommandWatts);
    boolean hasConflict = newMinGain > maxGain || newMaxGain < minGain;
    minGain = hasConflict ? newMinGain : Math.max(minGain, newMinGain);
    maxGain = hasConflict ? newMaxGain : Math.min(maxGain, newMaxGain);
  }

  private static int computeGain(long watts, long setpointWatts) {
    return Math.clamp(GAIN_SCALE * watts / setpointWatts, -UNBOUNDED_GAIN, UNBOUNDED_GAIN);
  }

  private boolean isPrecise() {
    return stepJoules == 0 || runLength >= STEP_METER_RUN_LENGTH;
  }

  private void updateHome() {
    boolean isPrecise = isPrecise();
    if (isPrecise && stepJoules != 0) {
      homeWatts = getMiddleWatts();
    } else if (hasHomePower) {
      homeWatts = correctWatts(homeWatts);
    } else if (isPrecise) {
      homeWatts = lastJoules;
    } else {
      // A home that keeps changing by more than a step, or readings with gaps, give no long run.
      firstHomeJoules += lastJoules;
      hasHomePower = ++firstHomeReadingCount >= STEP_METER_RUN_LENGTH;
      homeWatts = hasHomePower ? firstHomeJoules / firstHomeReadingCount : homeWatts;
    }
    homeRunLength = runLength;
    hasHomePower |= isPrecise;
    hasHomeEvidence = hasHomePower || !hasOutput;
    commandWatts = isStandby(homeWatts) ? 0 : homeWatts;
    minCommandWatts = commandWatts;
    maxCommandWatts = commandWatts;
  }

  private void updateLimit() {
    if (!isHeld) {
      return;
    }
    long sign = Integer.signum(commandWatts);
    // A battery that may only be slow keeps its setpoint, or it would later respond to both.
    boolean isFixed = isResponseMeasured ? isUnresponsive() : motion == Motion.FIXED;
    if (isFixed || (maxGain < LIMITED_GAIN && sign != 0)) {
      limitedUntilSecond = lastSecond + LIMIT_REPORT_SECONDS;
      limitWatts = Math.clamp(sign * getSteadyWatts(), MIN_WATTS, Integer.MAX_VALUE);
    } else if (LIMITED_GAIN * sign * outputWatts > (long) GAIN_SCALE * limitWatts) {
      limitedUntilSecond = 0;
    }
  }
}
