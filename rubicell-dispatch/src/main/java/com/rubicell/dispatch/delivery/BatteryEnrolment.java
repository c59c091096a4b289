package com.rubicell.dispatch.delivery;

/**
 * What a gateway knows about an enrolled battery.
 *
 * @param regionOffset the battery's position in its region's setpoint columns
 * @param hubId the hub that may serve the battery; empty if there is none
 */
public record BatteryEnrolment(
    int batteryIndex,
    int regionIndex,
    int regionOffset,
    int shard,
    int maxChargeWatts,
    int maxDischargeWatts,
    int capacityWattHours,
    long enrolmentSecond,
    String hubId) {}
