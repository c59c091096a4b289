package com.rubicell.gateway.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SaturationDetectorTest {
  private final SaturationDetector detector = new SaturationDetector();

  @Test
  void learnsALimitFromNoisyReadingsBetweenLowSetpoints() {
    for (int cycle = 0; cycle < 3; cycle++) {
      assertEquals(0, detector.getLimitWatts());
      recordReadings(2, 500, 500);
      recordReadings(2, 2_000, 5_000);
      recordReadings(1, 2_030, 3_000);
    }
    assertEquals(2_000, detector.getLimitWatts());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 99, 4_600})
  void standbyOrAnOrdinaryLossIsNoLimit(int outputWatts) {
    recordReadings(100, outputWatts, 5_000);
    assertEquals(0, detector.getLimitWatts());
  }

  @Test
  void lateBatteryGetsOneFalseLimitAtMost() {
    recordReadings(30, 2_000, 5_000);
    recordReadings(1, 5_000, 5_000);
    assertEquals(0, detector.getLimitWatts());
    recordReadings(30, 2_000, 5_000);
    assertEquals(0, detector.getLimitWatts());
    recordReadings(16, 2_000, 5_000);
    assertEquals(2_000, detector.getLimitWatts());
  }

  @Test
  void limitExpiresUnlessReadingsRenewIt() {
    recordReadings(2_000, 2_000, 5_000);
    recordReadings(1_799, 2_000, 2_000);
    assertEquals(2_000, detector.getLimitWatts());
    recordReadings(1, 2_000, 2_000);
    recordReadings(7, 2_000, 5_000);
    assertEquals(0, detector.getLimitWatts());
  }

  private void recordReadings(int readingCount, int outputWatts, int setpointWatts) {
    for (int i = 0; i < readingCount; i++) {
      detector.recordReading(outputWatts, setpointWatts);
    }
  }
}
