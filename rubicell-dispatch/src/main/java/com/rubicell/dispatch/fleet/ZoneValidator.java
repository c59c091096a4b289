package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.FleetImportPart.Row;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Checks that the rows of one import part keep each enrolled zone within one region. */
public final class ZoneValidator {
  private final Fleet fleet;
  private final Map<String, Optional<String>> regionIdByZoneId = new TreeMap<>();

  public ZoneValidator(Fleet fleet) {
    this.fleet = fleet;
  }

  /** Returns the reason why {@code row} cannot be imported, if its zone is one. */
  public Optional<String> findRowError(Row row) {
    ZoneTable zones = fleet.getZones();
    String zoneId =
        row.zoneId()
            .orElseGet(
                () -> {
                  int index = fleet.findBatteryIndex(row.batteryId());
                  return index < 0 ? "" : zones.getZoneId(index);
                });
    String spelling = zones.findSpelling(zoneId).orElse(zoneId);
    if (!spelling.equals(zoneId)) {
      return Optional.of(
          "zone_id " + zoneId + " differs only in letter case from the zone " + spelling);
    }
    return regionIdByZoneId
        .computeIfAbsent(zoneId, this::findRegionId)
        .filter(regionId -> !regionId.equals(row.regionId()))
        .map(
            regionId ->
                "zone_id "
                    + zoneId
                    + " is in the region "
                    + regionId
                    + ", but region_id was "
                    + row.regionId()
                    + "; a battery that changes region needs another zone_id or an empty one");
  }

  private Optional<String> findRegionId(String zoneId) {
    return fleet.findPlannedRegionIndex(zoneId).stream()
        .mapToObj(regionIndex -> fleet.getRegion(regionIndex).getRegionId())
        .findFirst();
  }
}
