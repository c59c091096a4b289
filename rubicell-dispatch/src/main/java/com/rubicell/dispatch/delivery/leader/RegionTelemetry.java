package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.fleet.OwnUseTable;

/**
 * Live figures of one region, as gateways report them. They are not journaled.
 *
 * @param meteredWatts the sum of the latest reading of each reporting battery
 */
public record RegionTelemetry(
    int regionIndex,
    long meteredWatts,
    int reportingBatteryCount,
    RegionOutput output,
    OwnUseSums ownUse) {

  /** Returns the figures of a region of which no battery reports. */
  static RegionTelemetry createEmpty(int regionIndex, OwnUseTable ownUse) {
    return new RegionTelemetry(regionIndex, 0, 0, RegionOutput.ZERO, new OwnUseSums(ownUse));
  }

  /** Returns the output at which the reporting batteries without a setpoint will settle. */
  public long sumReleasedWatts() {
    return output.sumReleasedWatts() + ownUse.getWatts(OwnUseState.UNSETTLED);
  }

  /**
   * Returns the metered output of the batteries that follow no setpoint, plus the journaled own use
   * of the enrolled ones that do not report.
   */
  public long sumUninstructedWatts() {
    return output.uninstructedWatts() + ownUse.sumMissingWatts();
  }
}
