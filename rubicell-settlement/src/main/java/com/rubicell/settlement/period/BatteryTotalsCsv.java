package com.rubicell.settlement.period;

import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement.Energy;
import java.nio.charset.StandardCharsets;

/**
 * The per-battery totals of a revision. A statement holds the digest of these bytes, so they are
 * fixed by docs/spec/statements.md and not left to the quoting choices of a CSV library.
 */
public record BatteryTotalsCsv(byte[] bytes, Digest digest) {
  public static final String FILE_NAME = "batteries.csv";

  private static final String HEADER =
      "battery_id,region_id,readings_counted,readings_expected,metered_j,uninstructed_j,"
          + "invalid_reference_j\n";
  private static final int TYPICAL_ROW_BYTES = 64;

  public static BatteryTotalsCsv encodeTotals(PeriodFleet fleet, ReadingTotals totals) {
    var csv = new StringBuilder(fleet.getBatteryCount() * TYPICAL_ROW_BYTES).append(HEADER);
    for (int battery : fleet.indexesSortedById()) {
      if (totals.getReadingCount(battery) > 0 || fleet.expectedReadingCounts()[battery] > 0) {
        appendRow(csv, fleet, totals, battery);
      }
    }
    byte[] bytes = csv.toString().getBytes(StandardCharsets.UTF_8);
    return new BatteryTotalsCsv(bytes, Digest.compute(bytes));
  }

  private static void appendRow(
      StringBuilder csv, PeriodFleet fleet, ReadingTotals totals, int battery) {
    Energy energy = totals.getEnergy(battery);
    appendId(csv, fleet.batteryIds().get(battery));
    appendId(csv, fleet.regionIds().get(fleet.regionIndexes()[battery]));
    csv.append(totals.getReadingCount(battery)).append(',');
    csv.append(fleet.expectedReadingCounts()[battery]).append(',');
    csv.append(energy.meteredJ()).append(',');
    csv.append(energy.uninstructedJ()).append(',');
    csv.append(energy.invalidReferenceJ()).append('\n');
  }

  /** A hyphen is the only character of an id with which a spreadsheet starts a formula. */
  private static void appendId(StringBuilder csv, String id) {
    csv.append(id.startsWith("-") ? "'" : "").append(id).append(',');
  }
}
