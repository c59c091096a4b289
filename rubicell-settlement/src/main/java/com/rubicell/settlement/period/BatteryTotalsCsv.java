package com.rubicell.settlement.period;

import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement.Energy;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The per-battery totals of a revision. A statement holds the digest of these bytes, so they are
 * fixed by docs/spec/statements.md and not left to the quoting choices of a CSV library.
 */
public record BatteryTotalsCsv(byte[] bytes, Digest digest) {
  public static final String FILE_NAME = "batteries.csv";

  private static final String HEADER =
      "battery_id,region_id,readings_counted,readings_expected,metered_j,uninstructed_j,"
          + "invalid_reference_j\n";

  /** Two guarded ids, five numbers and their separators. */
  private static final int MAX_ROW_BYTES = 2 * 66 + 5 * 21;

  private static final int TYPICAL_ROW_BYTES = 48;

  public static BatteryTotalsCsv encodeTotals(PeriodFleet fleet, ReadingTotals totals) {
    byte[] csv =
        Arrays.copyOf(
            HEADER.getBytes(StandardCharsets.US_ASCII),
            HEADER.length() + fleet.getBatteryCount() * TYPICAL_ROW_BYTES);
    int length = HEADER.length();
    for (int battery : fleet.indexesSortedById()) {
      if (csv.length - length < MAX_ROW_BYTES) {
        csv = Arrays.copyOf(csv, Math.addExact(length, length / 4 + MAX_ROW_BYTES));
      }
      length = writeRow(csv, length, fleet, totals, battery);
    }
    byte[] bytes = Arrays.copyOf(csv, length);
    return new BatteryTotalsCsv(bytes, Digest.compute(bytes));
  }

  /** Writes the row of {@code battery}, if it has one. Each writer returns the next offset. */
  private static int writeRow(
      byte[] csv, int start, PeriodFleet fleet, ReadingTotals totals, int battery) {
    if (totals.getReadingCount(battery) == 0 && fleet.expectedReadingCounts()[battery] == 0) {
      return start;
    }
    Energy energy = totals.getEnergy(battery);
    int offset = writeId(csv, start, fleet.batteryIds().get(battery));
    offset = writeId(csv, offset, fleet.regionIds().get(fleet.regionIndexes()[battery]));
    offset = writeNumber(csv, offset, totals.getReadingCount(battery));
    offset = writeNumber(csv, offset, fleet.expectedReadingCounts()[battery]);
    offset = writeNumber(csv, offset, energy.meteredJ());
    offset = writeNumber(csv, offset, energy.uninstructedJ());
    offset = writeNumber(csv, offset, energy.invalidReferenceJ());
    csv[offset - 1] = '\n';
    return offset;
  }

  /** A battery's totals are far from the limits of a long. */
  private static int writeNumber(byte[] csv, int start, long value) {
    long magnitude = Math.absExact(value);
    int end = start + (value < 0 ? 2 : 1);
    for (long power = 10; power <= magnitude; power = Math.multiplyExact(power, 10)) {
      end++;
    }
    csv[start] = '-';
    csv[end] = ',';
    int offset = end;
    do {
      long quotient = magnitude / 10;
      csv[--offset] = (byte) ('0' + magnitude - 10 * quotient);
      magnitude = quotient;
    } while (magnitude > 0);
    return end + 1;
  }

  /** A hyphen is the only character of an id with which a spreadsheet starts a formula. */
  @SuppressWarnings("deprecation") // An id is ASCII, so the low byte of each character suffices.
  private static int writeId(byte[] csv, int start, String id) {
    int offset = start;
    if (id.charAt(0) == '-') {
      csv[offset++] = '\'';
    }
    id.getBytes(0, id.length(), csv, offset);
    csv[offset + id.length()] = ',';
    return offset + id.length() + 1;
  }
}
