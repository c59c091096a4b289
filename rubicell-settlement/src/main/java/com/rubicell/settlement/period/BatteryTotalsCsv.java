package com.rubicell.settlement.period;

import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.AsciiBuffer;

/**
 * The per-battery totals of a revision. A statement holds the digest of these bytes, so they are
 * fixed by docs/spec/statements.md and not left to the quoting choices of a CSV library.
 */
public record BatteryTotalsCsv(byte[] bytes, Digest digest) {
  public static final String FILE_NAME = "batteries.csv";

  private static final String HEADER =
      "battery_id,region_id,readings_counted,readings_expected,metered_j,uninstructed_j,"
          + "invalid_reference_j";

  private static final int TYPICAL_ROW_BYTES = 48;

  public static BatteryTotalsCsv encodeTotals(PeriodFleet fleet, BatteryTotals totals) {
    var csv = new AsciiBuffer(HEADER.length() + fleet.getBatteryCount() * TYPICAL_ROW_BYTES);
    writeHeader(csv, totals);
    for (int battery : fleet.indexesSortedById()) {
      writeRow(csv, fleet, totals, battery);
    }
    byte[] bytes = csv.toByteArray();
    return new BatteryTotalsCsv(bytes, Digest.compute(bytes));
  }

  /** Encodes only the rows that a correction adds or changes. */
  public static byte[] encodeChangedRows(
      PeriodFleet fleet, BatteryTotals totals, BatteryTotals previous) {
    var csv = new AsciiBuffer(HEADER.length());
    writeHeader(csv, totals);
    for (int battery : fleet.indexesSortedById()) {
      if (battery >= previous.words().length || totals.differsFrom(previous, battery)) {
        writeRow(csv, fleet, totals, battery);
      }
    }
    return csv.toByteArray();
  }

  private static void writeHeader(AsciiBuffer csv, BatteryTotals totals) {
    csv.appendText(HEADER).appendText(totals.hasClassCounts() ? ",readings_attributed\n" : "\n");
  }

  /** Writes the row of {@code battery}, if it has one. */
  private static void writeRow(
      AsciiBuffer csv, PeriodFleet fleet, BatteryTotals totals, int battery) {
    if (totals.getReadingCount(battery) == 0 && fleet.expectedReadingCounts()[battery] == 0) {
      return;
    }
    writeId(csv, fleet.batteryIds().get(battery));
    writeId(csv, fleet.regionIds().get(fleet.regionIndexes()[battery]));
    csv.appendNumber(totals.getReadingCount(battery)).appendCharacter(',');
    csv.appendNumber(fleet.expectedReadingCounts()[battery]).appendCharacter(',');
    csv.appendNumber(totals.getMeteredJoules(battery)).appendCharacter(',');
    csv.appendNumber(totals.getUninstructedJoules(battery)).appendCharacter(',');
    csv.appendNumber(totals.getInvalidJoules(battery));
    if (totals.hasClassCounts()) {
      csv.appendCharacter(',').appendNumber(totals.getAttributedCount(battery));
    }
    csv.appendCharacter('\n');
  }

  /** A hyphen is the only character of an id with which a spreadsheet starts a formula. */
  private static void writeId(AsciiBuffer csv, String id) {
    if (id.charAt(0) == '-') {
      csv.appendCharacter('\'');
    }
    csv.appendText(id).appendCharacter(',');
  }
}
