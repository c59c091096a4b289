package com.rubicell.model.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.MeterCorrectionProposal.Row;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The file format of meter corrections. */
public final class MeterCorrectionCsv {
  private static final List<String> COLUMNS =
      List.of("battery_id", "start_at", "end_at", "scale", "energy_j");
  private static final List<String> REQUIRED_COLUMNS = COLUMNS.subList(0, 3);
  private static final int SCALE_DECIMAL_COUNT = 6;

  private MeterCorrectionCsv() {}

  /** Parses a file, or throws an {@link IllegalArgumentException} that lists its invalid rows. */
  public static MeterCorrectionProposal parseProposal(
      String caller, String correctionId, String reason, String sourceName, byte[] content) {
    if (reason.isBlank()
        || reason.length() > MeterCorrectionProposal.MAX_REASON_LENGTH
        || reason.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "reason must be one line of 1 to "
              + MeterCorrectionProposal.MAX_REASON_LENGTH
              + " characters, but was '"
              + Fields.abbreviateText(reason)
              + "'");
    }
    Map<String, NavigableMap<Long, Long>> endByStartByBattery = new HashMap<>();
    List<Row> rows =
        CsvReader.parse(
            sourceName,
            content,
            REQUIRED_COLUMNS,
            csvRow -> {
              Row row = parseRow(csvRow);
              var endByStart =
                  endByStartByBattery.computeIfAbsent(row.batteryId(), _ -> new TreeMap<>());
              Map.Entry<Long, Long> earlier = endByStart.lowerEntry(row.endSecond());
              if (earlier != null && earlier.getValue() > row.startSecond()) {
                throw csvRow.createError("battery_id", "must not have overlapping rows");
              }
              endByStart.put(row.startSecond(), row.endSecond());
              return row;
            });
    requireKnownNumbers(sourceName, content);
    return new MeterCorrectionProposal(caller, correctionId, reason, rows);
  }

  /** An unknown column of numbers may be a part of the correction, such as an offset. */
  private static void requireKnownNumbers(String sourceName, byte[] content) {
    CsvTable table = CsvTable.findTable(sourceName, new String(content, UTF_8), REQUIRED_COLUMNS);
    for (String column : table.listColumnsExcept(COLUMNS)) {
      if (table.hasMatchingValue(column, CsvRow.NUMBER)) {
        throw new CsvException(
            sourceName
                + ": the column '"
                + Fields.abbreviateText(column)
                + "' has numbers, but only scale and energy_j change a reading; remove it");
      }
    }
  }

  /** Returns a row's {@code scale}, unless it replaces the values. */
  public static Optional<BigDecimal> findScale(Row row) {
    return row.scalePpm() == 0
        ? Optional.empty()
        : Optional.of(BigDecimal.valueOf(row.scalePpm(), SCALE_DECIMAL_COUNT));
  }

  private static Row parseRow(CsvRow row) {
    long startSecond = parseSecond(row, "start_at");
    long endSecond = parseSecond(row, "end_at");
    if (endSecond <= startSecond) {
      throw row.createError("end_at", "must be after start_at");
    }
    if (row.hasValue("scale") == row.hasValue("energy_j")) {
      throw new IllegalArgumentException("a row must have either scale or energy_j");
    }
    long scalePpm = row.hasValue("scale") ? row.getScaledDecimal("scale", SCALE_DECIMAL_COUNT) : 0;
    if (scalePpm > MeterCorrectionProposal.MAX_SCALE_PPM
        || scalePpm < -MeterCorrectionProposal.MAX_SCALE_PPM) {
      throw row.createError("scale", "must be from -1000 to 1000");
    }
    return new Row(
        row.getIdentifier("battery_id"),
        startSecond,
        endSecond,
        (int) scalePpm,
        row.hasValue("energy_j") ? row.getInt("energy_j") : 0);
  }

  private static long parseSecond(CsvRow row, String column) {
    Instant time = row.getInstant(column);
    if (time.getNano() != 0 || time.isBefore(Instant.EPOCH)) {
      throw row.createError(column, "must be a whole second from 1970 on");
    }
    return time.getEpochSecond();
  }
}
