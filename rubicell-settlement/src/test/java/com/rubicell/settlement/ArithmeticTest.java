package com.rubicell.settlement;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.ZoneId;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class ArithmeticTest {
  @Property(seed = "1")
  void roundsHalvesAwayFromZeroAtAnyWidth(
      @ForAll long numerator, @ForAll @LongRange(min = 1) long denominator) {
    long expected =
        BigDecimal.valueOf(numerator)
            .divide(BigDecimal.valueOf(denominator), 0, RoundingMode.HALF_UP)
            .longValueExact();
    assertEquals(expected, Rounding.divideAndRound(numerator, denominator));
    assertEquals(
        expected,
        Rounding.divideAndRound(
            BigInteger.valueOf(numerator).shiftLeft(64),
            BigInteger.valueOf(denominator).shiftLeft(64)));
  }

  @Example
  void startsLondonDaysAsTheTimeZoneDatabaseDoes() {
    for (LocalDate date : LocalDate.of(1996, 1, 1).datesUntil(LocalDate.of(2026, 1, 1)).toList()) {
      long startSecond = date.atStartOfDay(ZoneId.of("Europe/London")).toEpochSecond();
      assertEquals(startSecond, LondonCalendar.computeDayStartSecond(date));
      assertEquals(date, LondonCalendar.computeSettlementDate(startSecond));
      assertEquals(date.minusDays(1), LondonCalendar.computeSettlementDate(startSecond - 1));
    }
  }
}
