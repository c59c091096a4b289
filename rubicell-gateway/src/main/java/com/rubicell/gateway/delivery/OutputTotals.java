package com.rubicell.gateway.delivery;

import static com.rubicell.dispatch.delivery.message.RegionOutput.GAIN_SCALE;

import com.rubicell.dispatch.delivery.message.RecentBatteries;
import com.rubicell.dispatch.delivery.message.RegionOutput;

/** Sums the predictions of one region's {@link ResponseMonitor}s, for the leader's control loop. */
final class OutputTotals {
  /** An ordinary gain that is less certain than this has no weight. */
  private static final int MAX_GAIN_ERROR = GAIN_SCALE / 20;

  private long uninstructedWatts;
  private long commandWatts;
  private long failedCommandWatts;

  private long releasedWatts;
  private int heldCount;
  private int unknownCount;
  private long knownWatts;
  private int knownCount;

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

  /** Adds a battery whose readings are missing, or may follow another gateway's setpoint. */
  int addUnmeteredBattery(boolean isHeld) {
    heldCount += isHeld ? 1 : 0;
    return isHeld ? RecentBatteries.HELD : 0;
  }

  /**
   * Returns the battery's value in {@link RecentBatteries#releasedWatts}. {@code isInstructed} says
   * whether its latest reading names an instruction.
   */
  int addBattery(ResponseMonitor monitor, boolean isInstructed) {
    uninstructedWatts += isInstructed ? 0 : monitor.outputWatts;
    if (monitor.isIgnoringCommands()) {
      // The split that follows the report of a failure does not hold the battery.
      heldCount += monitor.isHeld && !monitor.hasFailed() ? 1 : 0;
      releasedWatts += monitor.getSteadyWatts();
      failedCommandWatts += monitor.isHeld ? Math.abs((long) monitor.commandWatts) : 0;
      return monitor.getSteadyWatts();
    }
    boolean isKnown = monitor.hasHomePower;
    knownWatts += monitor.homeWatts;
    knownCount += isKnown ? 1 : 0;
    int command = monitor.isHeld ? monitor.commandWatts : 0;
    commandWatts += command;
    heldCount += monitor.isHeld ? 1 : 0;
    unknownCount += monitor.isHeld || isKnown ? 0 : 1;
    int requiredCount = monitor.countRequiredWitnesses();
    spareWitnessCount += monitor.isWitness() ? 1 - requiredCount : 0;
    if (monitor.isUnresponsive()) {
      (requiredCount == 0 ? fixed : late).addFixedOutput(command, monitor.getSteadyWatts());
    } else if (!monitor.isHeld) {
      releasedWatts += monitor.homeWatts;
    } else if (command != 0) {
      addGain(monitor);
    }
    if (monitor.isHeld) {
      return RecentBatteries.HELD;
    }
    return isKnown ? monitor.homeWatts : RecentBatteries.UNKNOWN_HOME;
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

  RegionOutput createOutput(long deliveredWatts) {
    return new RegionOutput(
        deliveredWatts,
        uninstructedWatts,
        commandWatts,
        failedCommandWatts,
        new RegionOutput.Homes(releasedWatts, heldCount, unknownCount, knownWatts, knownCount),
        new RegionOutput.Gain(weightWatts, weightedOutputWatts, weightedErrorWatts, measuredCount),
        scaled.createDeviation(),
        fixed.createDeviation(),
        late.createDeviation(),
        spareWitnessCount);
  }
}
