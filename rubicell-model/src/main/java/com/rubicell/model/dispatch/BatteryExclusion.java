package com.rubicell.model.dispatch;

/** Excludes batteries from dispatch, or includes them again, at once. They are still metered. */
public record BatteryExclusion(String caller, boolean excluded, int[] batteryIndexes)
    implements DispatchEntry {}
