package com.rubicell.gateway.delivery;

import static com.rubicell.dispatch.delivery.message.RegionOutput.GAIN_SCALE;

import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.delivery.message.RegionOutput;

/** Sums the predictions of one region's {@link ResponseMonitor}s, for the leader's control loop. */
final class OutputTotals {
  /** An ordinary gain that is less certain than this has no weight. */
  private static final int MAX_GAIN_ERROR = GAIN_SCALE / 20;

  private long unmovedWatts;
  private long commandWatts;
  private long failedCommandWatts;

  private long weightWatts;
  private long weightedOutputWatts;
  private long weightedErrorWatts;
  private int measuredCount;

  private final DeviationTotals scaled = new DeviationTotals();
  private final DeviationTotals fixed = new DeviationTotals();
  private final DeviationTotals late = new DeviationTotals();
  private int spareWitnessCount;

  private static final class DeviationTotals {
    private long commandWatts;
    private long outputWatts;
    private long stuckWatts;
    private int batteryCount;

    /** An output that a lower command would not remove is stuck. */
    void addFixedOutput(int command, int output) {
      batteryCount++;
      commandWatts += command;
      if ((long) command * output > 0 && Math.abs((long) output) < Math.abs((long) command)) {
        outputWatts += output;
      } else {
        stuckWatts += output;
      }
    }

    RegionOutput.Deviation createDeviation() {
      return new RegionOutput.Deviation(commandWatts, outputWatts, stuckWatts, batteryCount);
    }
  }

  /** Returns the battery's {@link OwnUseState}. */
  static byte getOwnUseState(ResponseMonitor monitor) {
    if (monitor.isHeld) {
      // The split that follows the report of a failure does not hold the battery.
      return monitor.hasFailed() ? OwnUseState.MEASURED : OwnUseState.HELD;
    }
    return monitor.hasHomePower || monitor.isIgnoringCommands() || monitor.isUnresponsive()
        ? OwnUseState.MEASURED
        : OwnUseState.UNSETTLED;
  }

  /** Returns the battery's part of {@link RegionOutput#homeWatts}. */
  static int getHomeWatts(ResponseMonitor monitor) {
    if (monitor.isIgnoringCommands()) {
      return monitor.getSteadyWatts();
    }
    return monitor.isHeld || monitor.isUnresponsive() ? 0 : monitor.homeWatts;
  }

  void addBattery(ResponseMonitor monitor) {
    if (monitor.isIgnoringCommands() || monitor.hasUnmovedOutput()) {
      unmovedWatts += getHomeWatts(monitor);
    }
    if (monitor.isIgnoringCommands()) {
      failedCommandWatts += monitor.isHeld ? Math.abs((long) monitor.commandWatts) : 0;
      return;
    }
    int command = monitor.isHeld ? monitor.commandWatts : 0;
    commandWatts += command;
    int requiredCount = monitor.countRequiredWitnesses();
    spareWitnessCount += monitor.isWitness() ? 1 - requiredCount : 0;
    if (monitor.isUnresponsive()) {
      (requiredCount == 0 ? fixed : late).addFixedOutput(command, monitor.getSteadyWatts());
    } else if (command != 0) {
      addGain(monitor);
    }
  }

  private void addGain(ResponseMonitor monitor) {
    int command = monitor.commandWatts;
    int gainError = (monitor.maxGain - monitor.minGain) / 2;
    if (monitor.hasExtraordinaryGain()) {
      int gain = monitor.estimateGain();
      if (gain < RegionOutput.MIN_GAIN || gain > RegionOutput.MAX_GAIN) {
        fixed.addFixedOutput(command, monitor.outputWatts);
      } else {
        scaled.batteryCount++;
        scaled.commandWatts += command;
        scaled.outputWatts += monitor.predictWatts();
      }
    } else if (gainError < MAX_GAIN_ERROR) {
      long weight = Math.abs((long) command) * (MAX_GAIN_ERROR - gainError) / MAX_GAIN_ERROR;
      weightWatts += weight;
      weightedOutputWatts += (weight * (monitor.minGain + gainError) + GAIN_SCALE / 2) / GAIN_SCALE;
      weightedErrorWatts += weight * gainError / GAIN_SCALE + 1;
      measuredCount++;
    }
  }

  RegionOutput createOutput(long deliveredWatts, long uninstructedWatts, long homeWatts) {
    return new RegionOutput(
        deliveredWatts,
        uninstructedWatts,
        homeWatts,
        unmovedWatts,
        commandWatts,
        failedCommandWatts,
        new RegionOutput.Gain(weightWatts, weightedOutputWatts, weightedErrorWatts, measuredCount),
        scaled.createDeviation(),
        fixed.createDeviation(),
        late.createDeviation(),
        spareWitnessCount);
  }
}
