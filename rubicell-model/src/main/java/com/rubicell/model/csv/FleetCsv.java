package com.rubicell.model.csv;

import com.rubicell.model.dispatch.BatteryRating;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The fleet file format. {@code initial_soc_wh} (default: half the capacity), {@code link_rtt_ms}
 * (default: 0), {@code hub_id}, {@code reserve_wh}, {@code zone_id} and {@code household_id} are
 * optional.
 */
public final class FleetCsv {
  private static final List<String> COLUMNS =
      List.of(
          "battery_id",
          "region_id",
          "max_charge_w",
          "max_discharge_w",
          "capacity_wh",
          "initial_soc_wh",
          "link_rtt_ms",
          "hub_id",
          "reserve_wh",
          "zone_id",
          "household_id");
  public static final List<String> REQUIRED_COLUMNS = COLUMNS.subList(0, 5);
  private static final List<String> SIMULATOR_COLUMNS = List.of("initial_soc_wh", "link_rtt_ms");
  private static final int MAX_ROUND_TRIP_MILLIS = 60_000;
  private static final int MAX_ZONE_COUNT = 100_000;

  /** Titles, headers and continued values, which are no rows. */
  private static final int MAX_OTHER_LINE_COUNT = 1_000;

  /** No grid inverter is this small, and household and depot limits in kilowatts are below it. */
  private static final int MIN_RATED_WATTS = 100;

  /** With its capacity in kilowatt-hours, a battery of up to ten hours empties within this. */
  private static final int MIN_PLAUSIBLE_DURATION_SECONDS = 36;

  private final Set<String> batteryIds = new HashSet<>();
  private final Map<String, String> regionIdsByLowerCase = new HashMap<>();
  private final Map<String, Zone> zoneByLowerCaseId = new HashMap<>();

  private record Zone(String zoneId, String regionId) {}

  private FleetCsv() {}

  /** Reads a fleet file, or throws a {@link CsvException} that lists its invalid rows. */
  public static List<FleetRow> read(Path file) throws IOException {
    return CsvReader.read(file, REQUIRED_COLUMNS, new FleetCsv()::parseRow);
  }

  /** Parses a fleet file, or throws a {@link CsvException} that lists its invalid rows. */
  public static List<FleetRow> parse(String sourceName, byte[] content) {
    return CsvReader.parse(sourceName, content, REQUIRED_COLUMNS, new FleetCsv()::parseRow);
  }

  /**
   * Throws a {@link CsvException} if {@code content} has far more rows than {@code maxRowCount}. It
   * takes a small part of the time and none of the memory that parsing them would.
   */
  public static void checkLineCount(String sourceName, byte[] content, int maxRowCount) {
    int lineCount = 0;
    boolean hasValue = false;
    for (byte character : content) {
      if (character == '\n' || character == '\r') {
        hasValue = false;
      } else if (!hasValue && character >= '0' && character != ';' && character != '|') {
        hasValue = true;
        lineCount++;
      }
    }
    if (lineCount > maxRowCount + MAX_OTHER_LINE_COUNT) {
      throw new CsvException(
          sourceName
              + ": a file may have "
              + maxRowCount
              + " rows, but has "
              + lineCount
              + " lines with values; divide it");
    }
  }

  /** Returns the columns of a valid fleet file that have no effect on an import. */
  public static List<String> listIgnoredColumns(byte[] content) {
    return CsvReader.listIgnoredColumns(
        content,
        REQUIRED_COLUMNS,
        COLUMNS.stream().filter(column -> !SIMULATOR_COLUMNS.contains(column)).toList());
  }

  /** Returns whether a valid fleet file has {@code hub_id}. Without it, no hub changes. */
  public static boolean hasHubColumn(byte[] content) {
    return CsvReader.hasColumn(content, REQUIRED_COLUMNS, "hub_id");
  }

  /** Returns what an administrator should check about the {@code rows} of {@code content}. */
  public static List<String> listWarnings(List<FleetRow> rows, byte[] content) {
    return Stream.of(findUnitWarning(rows), CsvReader.findTruncationWarning(content))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Describes values that are valid for a test rig, but more likely to be in the wrong unit. */
  private static Optional<String> findUnitWarning(List<FleetRow> rows) {
    List<FleetRow> suspectRows =
        rows.stream()
            .filter(
                row ->
                    row.capacityWattHours() * 3600L
                        <= (long) row.maxDischargeWatts() * MIN_PLAUSIBLE_DURATION_SECONDS)
            .toList();
    if (suspectRows.isEmpty()) {
      return Optional.empty();
    }
    FleetRow first = suspectRows.getFirst();
    return Optional.of(
        "capacity_wh is in watt-hours, but seems to hold kilowatt-hours in "
            + suspectRows.size()
            + " of the rows; "
            + first.batteryId()
            + " has "
            + first.capacityWattHours()
            + " Wh for "
            + first.maxDischargeWatts()
            + " W");
  }

  /** Writes {@code rows} in normalized form, without the unused columns after {@code hub_id}. */
  public static void write(List<FleetRow> rows, Appendable output) {
    write(rows, /* hasHubColumn= */ true, output);
  }

  /** As {@link #write(List, Appendable)}, but omits {@code hub_id} unless {@code hasHubColumn}. */
  public static void write(List<FleetRow> rows, boolean hasHubColumn, Appendable output) {
    List<String> columns = new ArrayList<>(COLUMNS);
    if (!hasHubColumn) {
      columns.remove("hub_id");
    }
    if (rows.stream().allMatch(row -> row.reserveWattHours().isEmpty())) {
      columns.remove("reserve_wh");
    }
    if (rows.stream().allMatch(row -> row.zoneId().isEmpty())) {
      columns.remove("zone_id");
    }
    if (rows.stream().allMatch(row -> row.householdId().isEmpty())) {
      columns.remove("household_id");
    }
    CsvWriter writer = new CsvWriter(output, columns);
    for (FleetRow row : rows) {
      Object[] values = {
        row.batteryId(),
        row.regionId(),
        row.maxChargeWatts(),
        row.maxDischargeWatts(),
        row.capacityWattHours(),
        row.initialChargeWattHours(),
        row.linkRoundTripMillis(),
        row.hubId().orElse(""),
        row.reserveWattHours().map(String::valueOf).orElse(""),
        row.zoneId().orElse(""),
        row.householdId().orElse("")
      };
      writer.writeRow(columns.stream().map(column -> values[COLUMNS.indexOf(column)]).toArray());
    }
  }

  private FleetRow parseRow(CsvRow row) {
    String batteryId = row.getIdentifier("battery_id");
    if (!batteryIds.add(batteryId)) {
      throw row.createError("battery_id", "must be unique");
    }
    String spelling = row.getIdentifier("region_id");
    String regionId =
        regionIdsByLowerCase.computeIfAbsent(spelling.toLowerCase(Locale.ROOT), _ -> spelling);
    if (!regionId.equals(spelling)) {
      throw row.createError(
          "region_id", "must have the same letter case as \"" + regionId + "\" above");
    }
    int chargeWatts = row.getInt("max_charge_w", 0, BatteryRating.MAX_VALUE);
    int dischargeWatts = row.getInt("max_discharge_w", 0, BatteryRating.MAX_VALUE);
    int ratedWatts = Math.max(chargeWatts, dischargeWatts);
    if (ratedWatts > 0 && ratedWatts < MIN_RATED_WATTS) {
      throw row.createError(
          ratedWatts == chargeWatts ? "max_charge_w" : "max_discharge_w",
          "is in watts, not kilowatts, and must be 0 or at least " + MIN_RATED_WATTS);
    }
    int capacity = row.getInt("capacity_wh", 1, BatteryRating.MAX_VALUE);
    return new FleetRow(
        batteryId,
        regionId,
        chargeWatts,
        dischargeWatts,
        capacity,
        row.hasValue("initial_soc_wh") ? row.getInt("initial_soc_wh", 0, capacity) : capacity / 2,
        row.hasValue("link_rtt_ms") ? row.getInt("link_rtt_ms", 0, MAX_ROUND_TRIP_MILLIS) : 0,
        row.hasValue("hub_id") ? Optional.of(row.getIdentifier("hub_id")) : Optional.empty(),
        row.hasValue("reserve_wh")
            ? Optional.of(row.getInt("reserve_wh", 0, capacity))
            : Optional.empty(),
        parseOptionalId(row, "zone_id").map(id -> id.isEmpty() ? id : addZone(row, id, regionId)),
        parseOptionalId(row, "household_id"));
  }

  private static Optional<String> parseOptionalId(CsvRow row, String column) {
    return row.hasColumn(column)
        ? Optional.of(row.hasValue(column) ? row.getIdentifier(column) : "")
        : Optional.empty();
  }

  /** Returns the instance of {@code zoneId} that all rows of the zone share. */
  private String addZone(CsvRow row, String zoneId, String regionId) {
    Zone zone =
        zoneByLowerCaseId.computeIfAbsent(
            zoneId.toLowerCase(Locale.ROOT),
            _ -> {
              if (zoneByLowerCaseId.size() == MAX_ZONE_COUNT) {
                throw row.createError(
                    "zone_id", "must be one of at most " + MAX_ZONE_COUNT + " zones");
              }
              return new Zone(zoneId, regionId);
            });
    if (!zone.zoneId().equals(zoneId)) {
      throw row.createError(
          "zone_id", "must have the same letter case as \"" + zone.zoneId() + "\" above");
    }
    if (!zone.regionId().equals(regionId)) {
      throw row.createError(
          "region_id",
          "must be \"" + zone.regionId() + "\", the region of zone " + zoneId + " above");
    }
    return zone.zoneId();
  }
}
