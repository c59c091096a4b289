package com.rubicell.model.dispatch;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Limits the setpoints of a zone or of batteries for a time. A zone's power limit applies to the
 * sum of its setpoints. Every other value applies to each battery.
 *
 * @param zoneId empty if the restriction names batteries
 * @param startMillis empty for a restriction that starts when it is added
 */
public record Restriction(
    String restrictionId,
    String zoneId,
    List<String> batteryIds,
    Optional<Long> startMillis,
    long endMillis,
    Optional<Integer> maxExportWatts,
    Optional<Integer> maxImportWatts,
    Optional<Integer> reserveWattHours) {
  public Restriction {
    Fields.requireIdentifier("restriction_id", restrictionId);
    Fields.requireIdentifierOrEmpty("zone_id", zoneId);
    batteryIds.forEach(batteryId -> Fields.requireIdentifier("battery_ids", batteryId));
    if (zoneId.isEmpty() == batteryIds.isEmpty()) {
      throw new IllegalArgumentException(
          "exactly one of zone_id and battery_ids must have a value, but "
              + (zoneId.isEmpty() ? "neither has" : "both have"));
    }
    Fields.requireRange("start_at", startMillis.orElse(0L), 0, Instruction.MAX_TIME_MILLIS);
    Fields.requireRange("end_at", endMillis, 1, Instruction.MAX_TIME_MILLIS);
    if (endMillis <= startMillis.orElse(0L)) {
      throw new IllegalArgumentException(
          "end_at must be after start_at "
              + Instant.ofEpochMilli(startMillis.orElseThrow())
              + ", but was "
              + Instant.ofEpochMilli(endMillis));
    }
    if (maxExportWatts.isEmpty() && maxImportWatts.isEmpty() && reserveWattHours.isEmpty()) {
      throw new IllegalArgumentException(
          "at least one of max_export_w, max_import_w and reserve_wh must have a value");
    }
    Fields.requireRange("max_export_w", maxExportWatts.orElse(0), 0, BatteryRating.MAX_VALUE);
    Fields.requireRange("max_import_w", maxImportWatts.orElse(0), 0, BatteryRating.MAX_VALUE);
    Fields.requireRange("reserve_wh", reserveWattHours.orElse(0), 0, BatteryRating.MAX_VALUE);
  }

  /** Returns this restriction, with {@code timeMillis} as its start if it has none. */
  public Restriction withDefaultStart(long timeMillis) {
    return startMillis.isPresent() || timeMillis >= endMillis
        ? this
        : new Restriction(
            restrictionId,
            zoneId,
            batteryIds,
            Optional.of(timeMillis),
            endMillis,
            maxExportWatts,
            maxImportWatts,
            reserveWattHours);
  }

  /** Returns whether both limits are 0 W, which releases the batteries. */
  public boolean isOptOut() {
    return maxExportWatts.orElse(1) == 0 && maxImportWatts.orElse(1) == 0;
  }

  public boolean hasPowerLimit() {
    return maxExportWatts.isPresent() || maxImportWatts.isPresent();
  }
}
