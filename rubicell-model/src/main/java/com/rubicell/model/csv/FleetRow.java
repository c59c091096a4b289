package com.rubicell.model.csv;

import java.util.Optional;

/**
 * One battery of a fleet file.
 *
 * @param initialChargeWattHours the state of charge at which a simulated battery starts
 * @param linkRoundTripMillis the link delay that a simulated battery adds, half in each direction
 * @param hubId the hub that connects on the battery's behalf, if any
 */
public record FleetRow(
    String batteryId,
    String regionId,
    int maxChargeWatts,
    int maxDischargeWatts,
    int capacityWattHours,
    int initialChargeWattHours,
    int linkRoundTripMillis,
    Optional<String> hubId) {}
