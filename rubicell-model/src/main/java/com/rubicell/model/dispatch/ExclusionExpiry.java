package com.rubicell.model.dispatch;

/**
 * Ends the batteries' present exclusion at {@code untilMillis}, unless another {@link
 * BatteryExclusion} names them first.
 */
public record ExclusionExpiry(long untilMillis, int[] batteryIndexes) implements DispatchEntry {}
