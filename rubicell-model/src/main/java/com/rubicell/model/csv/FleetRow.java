package com.rubicell.model.csv;

import java.util.Optional;

/**
 * One battery of a fleet file.
 *
 * @param initialChargeWattHours the state of charge at which a simulated battery starts
 * @param linkRoundTripMillis the link delay that a simulated battery adds, half in each direction
 * @param hubId the hub that connects on the battery's behalf, if any
 * @param reserveWattHours the energy that the battery keeps for its owner, if the row states it
 * @param zoneId the network zone if the file has that column; an empty id is none
 * @param householdId the owner's pseudonym if the file has that column; an empty id is none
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
    Optional<Integer> reserveWattHours,
    Optional<String> zoneId,
    Optional<String> householdId) {
  public FleetRow withZoneAndHousehold(
      Optional<String> newZoneId, Optional<String> newHouseholdId) {
    return new FleetRow(
        batteryId,
        regionId,
        maxChargeWatts,
        maxDischargeWatts,
        capacityWattHours,
        initialChargeWattHours,
        linkRoundTripMillis,
        hubId,
        reserveWattHours,
        newZoneId,
        newHouseholdId);
  }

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
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }
}
