package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiveDelayTest {
  private static final int WINDOW_MILLIS = 250;

  @ParameterizedTest
  @CsvSource({"80, 400, 400, false", "80, 400, 0, true", "80, 900, 400, true", "240, 0, 400, true"})
  void aLinkIsSlowOnlyByItsOwnDelay(
      int roundTripMillis, int excessMillis, int sharedExcessMillis, boolean isSlow) {
    var receiveDelay = new ReceiveDelay();
    var link = new BatteryLink();
    link.recordRoundTrip(roundTripMillis, 0, WINDOW_MILLIS);
    for (long nowMillis = 1; nowMillis <= 10_000; nowMillis++) {
      receiveDelay.recordSample(sharedExcessMillis, nowMillis);
      if (nowMillis % 1000 == 0) {
        link.recordRoundTrip(
            roundTripMillis + excessMillis,
            receiveDelay.getDelayMillis(nowMillis),
            0,
            nowMillis,
            WINDOW_MILLIS);
      }
    }
    assertEquals(isSlow, link.isSlow());
    assertEquals(0, receiveDelay.getDelayMillis(15_000));
  }
}
