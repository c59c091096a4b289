package com.rubicell.model.dispatch;

import java.util.List;

/**
 * Puts battery {@code batteryIndexes[i]} in region {@code regionIndexes[i]} from the start of
 * {@code effectivePeriod}, which begins after the entry's time.
 *
 * @param newRegionIds regions that take the next region indexes at once, in order
 */
public record BatteryMove(
    String caller,
    long effectivePeriod,
    List<String> newRegionIds,
    int[] batteryIndexes,
    int[] regionIndexes)
    implements DispatchEntry {
  public BatteryMove {
    newRegionIds.forEach(regionId -> Fields.requireIdentifier("region_id", regionId));
    Fields.requireEqual("regionIndexes.length", regionIndexes.length, batteryIndexes.length);
  }
}
