package com.rubicell.loadtest.workload;

import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.model.csv.RestrictionCsv;
import com.rubicell.model.dispatch.Restriction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A row of {@code restrictions.csv}.
 *
 * @param offsetMillis when it is added
 * @param restriction its start and end count from {@code offsetMillis}
 */
public record ScheduledRestriction(long offsetMillis, Restriction restriction) {
  private static final List<String> COLUMNS =
      List.of(
          "offset_ms",
          "restriction_id",
          "zone_id",
          "battery_ids",
          "start_delay_ms",
          "duration_s",
          "max_export_w",
          "max_import_w");

  /** Returns the restriction for a workload whose offset 0 is at {@code workloadStartMillis}. */
  public Restriction createRestriction(long workloadStartMillis) {
    long originMillis = workloadStartMillis + offsetMillis;
    return new Restriction(
        restriction.restrictionId(),
        restriction.zoneId(),
        restriction.batteryIds(),
        Optional.of(originMillis + getStartDelayMillis()),
        originMillis + restriction.endMillis(),
        restriction.maxExportWatts(),
        restriction.maxImportWatts(),
        restriction.reserveWattHours());
  }

  /** Returns the rows in order of offset. */
  static List<ScheduledRestriction> readFile(Path file) throws IOException {
    List<String> requiredColumns = List.of("offset_ms", "restriction_id", "duration_s");
    List<ScheduledRestriction> rows =
        CsvReader.read(file, requiredColumns, ScheduledRestriction::parseRow);
    RestrictionCsv.requireKnownLimits(file.toString(), Files.readAllBytes(file), requiredColumns);
    return rows.stream()
        .sorted(Comparator.comparingLong(ScheduledRestriction::offsetMillis))
        .toList();
  }

  static void writeRows(List<ScheduledRestriction> rows, Appendable output) {
    var writer = new CsvWriter(output, COLUMNS);
    for (ScheduledRestriction row : rows) {
      Restriction restriction = row.restriction();
      writer.writeRow(
          row.offsetMillis(),
          restriction.restrictionId(),
          restriction.zoneId(),
          String.join("|", restriction.batteryIds()),
          row.getStartDelayMillis(),
          (restriction.endMillis() - row.getStartDelayMillis()) / 1000,
          restriction.maxExportWatts().map(String::valueOf).orElse(""),
          restriction.maxImportWatts().map(String::valueOf).orElse(""));
    }
  }

  private long getStartDelayMillis() {
    return restriction.startMillis().orElse(0L);
  }

  private static ScheduledRestriction parseRow(CsvRow row) {
    if (row.hasValue("reserve_wh")) {
      throw row.createError("reserve_wh", "must be empty in a workload");
    }
    long delayMillis =
        row.hasValue("start_delay_ms") ? row.getInt("start_delay_ms", 0, Integer.MAX_VALUE) : 0;
    return new ScheduledRestriction(
        row.getInt("offset_ms"),
        RestrictionCsv.requirePlausibleUnits(
            RestrictionCsv.parseRow(
                row,
                Optional.of(delayMillis),
                delayMillis + 1000L * row.getInt("duration_s", 1, Integer.MAX_VALUE))));
  }
}
