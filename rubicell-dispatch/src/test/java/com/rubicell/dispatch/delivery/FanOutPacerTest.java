package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.battery.MutableSetpoint;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FanOutPacerTest {
  @Test
  void limitGrowsGraduallyWithLateness() {
    assertEquals(
        List.of(3, 3, 6, 24, 384),
        Stream.of(-200, 499, 500, 1000, 2000).map(FanOutPacerTest::countAllowedSlices).toList());
  }

  /** Counts the unanswered slices until the pacer stops a fan-out. */
  private static int countAllowedSlices(int lateMillis) {
    var session =
        new BatterySession(
            new BatteryEnrolment(0, 0, 0, 0, 5000, 5000, 16_000, 0, Long.MAX_VALUE, ""),
            0,
            new GatewayRegion(0));
    session.link.recordRoundTrip(0, 0, DeliveryCluster.WINDOW_MILLIS);
    var setpoint = new MutableSetpoint();
    session.addAttempt(setpoint.setpointIndex(), setpoint.applyByUptimeMillis(), 50, 0);
    var pacer = new FanOutPacer();
    int sliceCount = 0;
    for (; sliceCount < 1000 && !pacer.isCongested(1, lateMillis); sliceCount++) {
      pacer.addMarker(session, setpoint, 0);
    }
    return sliceCount;
  }
}
