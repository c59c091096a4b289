package com.rubicell.settlement;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.temporal.TemporalAdjusters;

/**
 * London settlement days, by a fixed rule: summer time lasts from 01:00 UTC on the last Sunday of
 * March to 01:00 UTC on the last Sunday of October. A time-zone database would make statements
 * depend on the platform that replays them.
 */
public final class LondonCalendar {
  public static final int SECONDS_PER_DAY = 86_400;
  private static final int SUMMER_OFFSET_SECONDS = 3600;

  private LondonCalendar() {}

  /** Returns the Unix second of the London midnight that starts {@code date}. */
  public static long computeDayStartSecond(LocalDate date) {
    // Both changes happen after midnight, so the day of a change starts under the previous offset.
    boolean isSummerTime =
        date.isAfter(findLastSunday(date.getYear(), Month.MARCH))
            && !date.isAfter(findLastSunday(date.getYear(), Month.OCTOBER));
    return date.toEpochDay() * SECONDS_PER_DAY - (isSummerTime ? SUMMER_OFFSET_SECONDS : 0);
  }

  public static LocalDate computeSettlementDate(long unixSecond) {
    LocalDate nextDate = LocalDate.ofEpochDay(Math.floorDiv(unixSecond, SECONDS_PER_DAY) + 1);
    return unixSecond >= computeDayStartSecond(nextDate) ? nextDate : nextDate.minusDays(1);
  }

  /** Returns the number, from 1, of the period within its settlement day. */
  public static int computeSettlementPeriod(long unixSecond, int periodSeconds) {
    long dayStartSecond = computeDayStartSecond(computeSettlementDate(unixSecond));
    return (int) ((unixSecond - dayStartSecond) / periodSeconds) + 1;
  }

  /** Returns how far London's clocks are ahead of UTC in a second. */
  public static int computeOffsetSeconds(long unixSecond) {
    LocalDate date =
        LocalDate.ofEpochDay(Math.floorDiv(unixSecond - SUMMER_OFFSET_SECONDS, SECONDS_PER_DAY));
    boolean isSummerTime =
        !date.isBefore(findLastSunday(date.getYear(), Month.MARCH))
            && date.isBefore(findLastSunday(date.getYear(), Month.OCTOBER));
    return isSummerTime ? SUMMER_OFFSET_SECONDS : 0;
  }

  private static LocalDate findLastSunday(int year, Month month) {
    return LocalDate.of(year, month, 1).with(TemporalAdjusters.lastInMonth(DayOfWeek.SUNDAY));
  }
}
