package com.rubicell.settlement.market;

import com.rubicell.model.csv.CsvRow;
import com.rubicell.settlement.LondonCalendar;
import java.time.Instant;
import java.time.LocalDate;

/** Reads the London half hour that a row names, and checks the row's times against it. */
final class SettlementPeriods {
  static final int HALF_HOUR_SECONDS = 1_800;
  static final String DATE = "Settlement Date";
  static final String PERIOD = "Settlement Period";

  private static final String START_TIME = "timeFrom or startTime";

  private SettlementPeriods() {}

  /** Returns the start of the half hour of a row, which must name one. */
  static long parseStartSecond(CsvRow row) {
    LocalDate date = row.getDate(DATE);
    long dayStartSecond = LondonCalendar.computeDayStartSecond(date);
    int halfHourCount =
        (int) (LondonCalendar.computeDayStartSecond(date.plusDays(1)) - dayStartSecond)
            / HALF_HOUR_SECONDS;
    int number = row.getInt(PERIOD, 1, halfHourCount);
    long startSecond = dayStartSecond + (number - 1L) * HALF_HOUR_SECONDS;
    checkStartTime(
        row,
        "settlement period " + number + " of " + date,
        startSecond,
        startSecond + HALF_HOUR_SECONDS);
    return startSecond;
  }

  /** Checks the start time of a row against its settlement date and period, if it has those. */
  static void checkStartTime(CsvRow row) {
    if (row.hasValue(DATE) && row.hasValue(PERIOD)) {
      parseStartSecond(row);
    } else if (row.hasValue(DATE)) {
      LocalDate date = row.getDate(DATE);
      checkStartTime(
          row,
          "the settlement date " + date,
          LondonCalendar.computeDayStartSecond(date),
          LondonCalendar.computeDayStartSecond(date.plusDays(1)));
    }
  }

  private static void checkStartTime(
      CsvRow row, String spanName, long startSecond, long endSecond) {
    if (!row.hasValue(START_TIME)) {
      return;
    }
    long second = row.getInstant(START_TIME).getEpochSecond();
    if (second < startSecond || second >= endSecond) {
      throw row.createError(
          START_TIME,
          "must lie in "
              + spanName
              + ", from "
              + Instant.ofEpochSecond(startSecond)
              + " to "
              + Instant.ofEpochSecond(endSecond)
              + " (a time without an offset is in UTC, so add +01:00 to British Summer Time)");
    }
  }
}
