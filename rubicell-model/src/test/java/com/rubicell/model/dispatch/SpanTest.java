package com.rubicell.model.dispatch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpanTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "an active span never resumes,            25, 26, 25, 20, 25, 25, 30",
    "a span that starts now has started,      20, 22, 20, 20, 20, 20, 30",
    "a booking cut in its middle ends there,  25, 26, 10, 20, 25, 25, 30",
    "a booking keeps its tail,                15, 24, 10, 24, 30, 20, 24",
    "an equal start keeps the tail,           20, 24, 10, 24, 30, 20, 24",
    "a covered booking is displaced,          20, 30, 10, 20, 20, 20, 30",
    "an earlier adjacent cut changes nothing, 10, 20, 10, 20, 30, 30, 30",
    "a later adjacent cut changes nothing,    30, 40, 10, 20, 30, 30, 30",
  })
  void cutLeavesOneRemainderAndOneDisplacedPart(
      String description,
      long cutStartMillis,
      long cutEndMillis,
      long timeMillis,
      long remainderStartMillis,
      long remainderEndMillis,
      long displacedStartMillis,
      long displacedEndMillis) {
    var span = new Span(20, 30);
    Span remainder = span.cut(cutStartMillis, cutEndMillis, timeMillis);
    assertEquals(new Span(remainderStartMillis, remainderEndMillis), remainder, description);
    assertEquals(new Span(displacedStartMillis, displacedEndMillis), span.subtract(remainder));
  }

  @Test
  void remainderOfRampStartsAtInterpolatedPower() {
    ProfilePoints remainder =
        new ProfilePoints(new int[] {0, 1000, 1000, 4000, 5000}, new long[] {7, 7, 100, 0, 0})
            .dropBefore(2000);
    assertArrayEquals(new int[] {0, 2000, 3000}, remainder.offsetsMillis());
    assertArrayEquals(new long[] {67, 0, 0}, remainder.watts());
  }
}
