package com.rubicell.dispatch.delivery.message;

/** The setpoints of which a battery may follow one during the boot {@code bootId}. */
public record BatteryLease(
    int batteryIndex, int regionIndex, long bootId, long[] setpointIndexes) {}
