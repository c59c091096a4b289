package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Optional;

/**
 * Stages rows of a fleet import, without effect on the fleet or on settlement. Once the last part
 * is committed, whichever replica leads turns all rows into {@link Enrolment}, {@link
 * RatingChange}, {@link ReserveChange}, {@link BatteryMove}, {@link ZoneChange} and {@link
 * HouseholdChange} entries. An import is therefore atomic although each entry is small.
 *
 * @param allowChanges whether a row may differ from the enrolled battery with its id
 */
public record FleetImportPart(
    String caller,
    long importId,
    int partIndex,
    int partCount,
    Optional<Long> enrolledFromSecond,
    boolean allowChanges,
    List<Row> rows)
    implements DispatchEntry {
  public static final int MAX_ROW_COUNT = 2_000;
  public static final int MAX_PART_COUNT = 2_500;

  public FleetImportPart {
    Fields.requireRange("partCount", partCount, 1, MAX_PART_COUNT);
    Fields.requireRange("partIndex", partIndex, 0, partCount - 1L);
    Fields.requireRange("rows.size", rows.size(), 1, MAX_ROW_COUNT);
    enrolledFromSecond.ifPresent(
        second ->
            Fields.requireRange("enrolled_from", second, 0, Instruction.MAX_TIME_MILLIS / 1000));
  }

  /**
   * One battery as the administrator described it. Without a reserve, zone or household, it keeps
   * the one that it has. An empty id removes the zone or household.
   */
  public record Row(
      String batteryId,
      String regionId,
      BatteryRating rating,
      Optional<Integer> reserveWattHours,
      @Since(6) Optional<String> zoneId,
      @Since(6) Optional<String> householdId) {
    public Row(
        String batteryId,
        String regionId,
        BatteryRating rating,
        Optional<Integer> reserveWattHours) {
      this(batteryId, regionId, rating, reserveWattHours, Optional.empty(), Optional.empty());
    }

    public Row(String batteryId, String regionId, BatteryRating rating) {
      this(batteryId, regionId, rating, Optional.empty());
    }

    public Row {
      reserveWattHours.ifPresent(
          reserve -> Fields.requireRange("reserve_wh", reserve, 0, rating.capacityWattHours()));
      Fields.requireIdentifier("battery_id", batteryId);
      Fields.requireIdentifier("region_id", regionId);
      zoneId.ifPresent(id -> Fields.requireIdentifierOrEmpty("zone_id", id));
      householdId.ifPresent(id -> Fields.requireIdentifierOrEmpty("household_id", id));
    }
  }
}
