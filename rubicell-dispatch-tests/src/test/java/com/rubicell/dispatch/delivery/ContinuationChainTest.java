package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.battery.StatusExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Instructions of unchanged power arrive faster than a battery's round trip of 160 ms. */
final class ContinuationChainTest {
  @ParameterizedTest
  @ValueSource(ints = {30, 100})
  void refusalCountsAlthoughLaterContinuationsAreInFlight(int intervalMillis) {
    var cluster = new DeliveryCluster(1, 2, 80);
    TestBattery battery = cluster.batteries.getFirst();
    battery.extension = StatusExtension.CONTINUATIONS_ONLY;
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(2000);

    for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis += intervalMillis) {
      battery.isReachable = elapsedMillis >= 300;
      cluster.submitInstruction(0, 1000);
      cluster.runForMillis(intervalMillis);
      assertEquals(1000, battery.getPowerWatts(), "elapsedMillis=" + elapsedMillis);
    }
    assertEquals(2, battery.receivedSetpointCount);
  }
}
