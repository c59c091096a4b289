package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.RegionOutput;

/** Sums the {@link ResponseMonitor}s of one region, for the leader's control loop. */
final class OutputTotals {
  private long uninstructedWatts;

  private long releasedWatts;

  private int heldCount;
  private long displacedWatts;
  private int unknownCount;
  private long knownWatts;
  private int knownCount;

  private long unresponsiveCommandWatts;
  private long unresponsiveOutputWatts;

  private long commandWatts;
  private long responseWatts;
  private long minCommandWatts;
  private long maxCommandWatts;
  private long overdueWatts;
  private int lateCount;
  private int coarseMeterCount;
  private long responseJoules;

  /** Adds a battery whose readings are missing, or may follow another gateway's setpoint. */
  void addUnmeteredBattery(boolean isHeld) {
    heldCount += isHeld ? 1 : 0;
    unknownCount += isHeld ? 1 : 0;
  }

  /** {@code isInstructed} says whether the battery's latest reading names an instruction. */
  void addBattery(ResponseMonitor monitor, boolean isInstructed) {
    uninstructedWatts += isInstructed ? 0 : monitor.outputWatts;
    if (monitor.isIgnoringCommands()) {
      heldCount += monitor.isHeld ? 1 : 0;
      releasedWatts += monitor.outputWatts;
      return;
    }
    boolean isKnown = monitor.hasHomePower();
    knownWatts += monitor.homeWatts;
    knownCount += isKnown ? 1 : 0;
    boolean isAtRest = monitor.isAtRest();
    if (monitor.isHeld || (!isAtRest && !isKnown)) {
      heldCount++;
      displacedWatts += monitor.homeWatts;
      unknownCount += isKnown ? 0 : 1;
    } else if (!isAtRest) {
      releasedWatts += monitor.homeWatts;
    }
    if (isAtRest) {
      releasedWatts += monitor.outputWatts;
    } else if (monitor.hasPowerInRange() || monitor.isUnresponsive()) {
      addResponse(monitor);
    }
  }

  private void addResponse(ResponseMonitor monitor) {
    long rangeWatts = (long) monitor.maxCommandWatts - monitor.minCommandWatts;
    if (monitor.isUnresponsive()) {
      unresponsiveCommandWatts += monitor.meanCommandWatts;
      unresponsiveOutputWatts += monitor.outputWatts;
      overdueWatts += monitor.mayStillRespond() ? rangeWatts : 0;
      lateCount += monitor.mayStillRespond() ? 1 : 0;
      return;
    }
    coarseMeterCount += monitor.hasCoarseMeter() ? 1 : 0;
    commandWatts += monitor.meanCommandWatts;
    responseWatts += monitor.outputWatts;
    if (monitor.isOverdue()) {
      minCommandWatts += monitor.meanCommandWatts;
      maxCommandWatts += monitor.meanCommandWatts;
      if (rangeWatts > 0 && !monitor.isNearCommand()) {
        overdueWatts += rangeWatts;
        lateCount++;
      }
    } else {
      minCommandWatts += monitor.minCommandWatts;
      maxCommandWatts += monitor.maxCommandWatts;
      lateCount += monitor.isSlow() ? 1 : 0;
      responseJoules += rangeWatts * monitor.getMaxResponseSeconds();
    }
  }

  RegionOutput createOutput(long deliveredWatts) {
    return new RegionOutput(
        deliveredWatts,
        uninstructedWatts,
        new RegionOutput.Homes(
            releasedWatts, heldCount, displacedWatts, unknownCount, knownWatts, knownCount),
        new RegionOutput.Unresponsive(unresponsiveCommandWatts, unresponsiveOutputWatts),
        new RegionOutput.Response(
            commandWatts,
            responseWatts,
            minCommandWatts,
            maxCommandWatts,
            overdueWatts,
            lateCount,
            coarseMeterCount,
            responseJoules));
  }
}
