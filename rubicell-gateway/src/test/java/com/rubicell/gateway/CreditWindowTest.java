package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.battery.ProtocolLimits;
import org.junit.jupiter.api.Test;

class CreditWindowTest {
  private final CreditWindow window = new CreditWindow();

  @Test
  void smallHubOnALongLinkUploadsTwentyMinutesInFewRoundTrips() {
    int roundTripCount = 0;
    for (int remainingCount = 100 * 1200; remainingCount > 0; roundTripCount++) {
      remainingCount -= window.getReadingCount();
      transferCredit(1000, 2000, 100);
    }

    assertEquals(6, roundTripCount);
  }

  @Test
  void largeHubOnANarrowLinkGetsLittleMoreThanOneMessage() {
    // 1 Mbit/s carries about 6 readings in a millisecond.
    for (int roundTrip = 0; roundTrip < 20; roundTrip++) {
      transferCredit(60, 6, 2000);
      assertTrue(window.getReadingCount() <= (roundTrip == 0 ? 4000 : 3000));
    }

    // One message takes 393 ms, and a quarter of that is the target for the rest.
    assertEquals(2000 + 6 * 98.0, window.getReadingCount(), 10);
  }

  @Test
  void oneStallHalvesTheCreditForOneRoundTrip() {
    for (int roundTrip = 0; roundTrip < 5; roundTrip++) {
      transferCredit(60, 10_000, 10_000);
    }
    assertEquals(ProtocolLimits.MAX_CREDIT, window.getReadingCount());

    window.recordDuration(2000, 10_000);
    assertEquals(33_000, window.getReadingCount());

    transferCredit(60, 10_000, 10_000);
    assertEquals(ProtocolLimits.MAX_CREDIT, window.getReadingCount());
  }

  private void transferCredit(int roundTripMillis, int readingsPerMilli, int batteryCount) {
    window.recordDuration(
        (long) roundTripMillis + window.getReadingCount() / readingsPerMilli, batteryCount);
  }
}
