package com.rubicell.loadtest.history;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryClockTest {
  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void rejectsASteppedWallClock(int stepSeconds) {
    IOException error =
        assertThrows(
            IOException.class,
            () -> HistoryClock.requireSteadyWallClock(Instant.now().plusSeconds(stepSeconds)));
    assertTrue(error.getMessage().startsWith("the wall clock stepped by"), error.getMessage());
  }
}
