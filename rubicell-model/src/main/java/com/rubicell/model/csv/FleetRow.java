package com.rubicell.model.csv;

import java.util.Optional;

/**
 * One battery of a fleet file.
 *
 * @param initialChargeWattHours the state of charge at which a simulated battery starts
 * @param linkRoundTripMillis the link delay that a simulated battery adds, half in each direction
 * @param hubId the hub that connects on the battery's behalf, if any
 * @param reserveWattHours the energy that the battery keeps for its owner, if the row states it
 */
public record FleetRow(
    String batteryId,
    String regionId,
    int maxChargeWatts,
    int maxDischargeWatts,
    int capacityWattHours,
    int initialChargeWattHours,
    int linkRoundTripMillis,
    Optional<String> hubId,
    Optional<Integer> reserveWattHours) {
  public FleetRow(
      String batteryId,
      String regionId,
      int maxChargeWatts,
      int maxDischargeWatts,
      int capacityWattHours,
      int initialChargeWattHours,
      int linkRoundTripMillis,
      Optional<String> hubId) {
    this(
        batteryId,
        regionId,
        maxChargeWatts,
        maxDischargeWatts,
        capacityWattHours,
        initialChargeWattHours,
        linkRoundTripMillis,
        hubId,
        Optional.empty());
  }
}
