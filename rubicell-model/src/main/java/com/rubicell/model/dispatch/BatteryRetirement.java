package com.rubicell.model.dispatch;

/**
 * Removes batteries permanently from the start of {@code effectivePeriod}, which begins after the
 * entry's time.
 */
public record BatteryRetirement(String caller, long effectivePeriod, int[] batteryIndexes)
    implements DispatchEntry {}
