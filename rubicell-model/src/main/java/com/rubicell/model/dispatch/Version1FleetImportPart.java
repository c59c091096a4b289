package com.rubicell.model.dispatch;

import java.util.List;
import java.util.Optional;

/** A {@link FleetImportPart} as version 1 journaled it, without reserves. */
public record Version1FleetImportPart(
    String caller,
    long importId,
    int partIndex,
    int partCount,
    Optional<Long> enrolledFromSecond,
    boolean allowChanges,
    List<Row> rows)
    implements DispatchEntry {
  /** One battery as the administrator described it. */
  public record Row(String batteryId, String regionId, BatteryRating rating) {}

  public FleetImportPart convertPart() {
    return new FleetImportPart(
        caller,
        importId,
        partIndex,
        partCount,
        enrolledFromSecond,
        allowChanges,
        rows.stream()
            .map(row -> new FleetImportPart.Row(row.batteryId(), row.regionId(), row.rating()))
            .toList());
  }
}
