package com.rubicell.loadtest.fleet;

/**
 * The state of a simulated fleet.
 *
 * @param unacknowledgedReadingCount distinct readings that are neither acknowledged nor refused
 */
public record FleetStatus(int connectedBatteryCount, long unacknowledgedReadingCount) {}
