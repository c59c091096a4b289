package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.RegionOutput;

/**
 * Live figures of one region, as gateways report them. They are not journaled.
 *
 * @param meteredWatts the sum of the latest reading of each reporting battery
 */
public record RegionTelemetry(
    int regionIndex, long meteredWatts, int reportingBatteryCount, RegionOutput output) {}
