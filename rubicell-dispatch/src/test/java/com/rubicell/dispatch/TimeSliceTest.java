package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeSliceTest {
  @ParameterizedTest
  @CsvSource({"0, 3", "6, 6", "100, 8"})
  void lastsAsLongAsOtherTasksHaveDelayedIt(long latenessMillis, int expectedMillis) {
    var slice = new TimeSlice(latenessMillis * 1_000_000);
    int elapsedMillis = 0;
    for (; !slice.isExhausted(); elapsedMillis++) {
      slice.addCost(new InstructionProcessor.Cost(0, 0, 1_000_000));
    }
    assertEquals(expectedMillis, elapsedMillis);
  }
}
