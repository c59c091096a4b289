package com.rubicell.model.dispatch;

import java.util.List;

/**
 * Puts battery {@code batteryIndexes[i]} in the network zone {@code zoneIds.get(i)} at once, or in
 * none if that is empty. It has no effect on settlement.
 */
public record ZoneChange(String caller, int[] batteryIndexes, List<String> zoneIds)
    implements DispatchEntry {
  public ZoneChange {
    Fields.requireEqual("zoneIds.size", zoneIds.size(), batteryIndexes.length);
    zoneIds.forEach(zoneId -> Fields.requireIdentifierOrEmpty("zone_id", zoneId));
  }
}
