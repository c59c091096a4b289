package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.model.battery.MutableSetpoint;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FanOutPacerTest {
  @Test
  void limitGrowsGraduallyWithLateness() {
    assertEquals(
        List.of(3, 3, 6, 24, 384),
        Stream.of(-200, 499, 500, 1000, 2000)
            .map(lateMillis -> countAllowedSlices(0, lateMillis, new CongestionControl()))
            .toList());
  }

  @Test
  void pacesLongLinksOnlyAfterSetpointsHaveExpired() {
    assertEquals(1000, countAllowedSlices(60, 0, recordHundredAnswers(5)));
    assertEquals(3, countAllowedSlices(60, 0, recordHundredAnswers(7)));
    assertFalse(recordHundredAnswers(7).suspectsBottleneck(601_000));
  }

  @Test
  void presumesThatANewLinkIsShortOnlyAmongShortLinks() {
    var pacer = new FanOutPacer();
    BatteryLink newLink = createLink(80, 1);
    assertEquals(Long.MAX_VALUE, pacer.computeMaxWindowMillis(newLink, 0));

    for (int count = 0; count < 1000; count++) {
      pacer.computeMaxWindowMillis(createLink(1, 5), 0);
    }
    assertEquals(12, pacer.computeMaxWindowMillis(newLink, 0));

    for (int count = 0; count < 100; count++) {
      assertEquals(Long.MAX_VALUE, pacer.computeMaxWindowMillis(createLink(80, 5), 0));
    }
    assertEquals(Long.MAX_VALUE, pacer.computeMaxWindowMillis(newLink, 0));
  }

  private static BatteryLink createLink(int roundTripMillis, int sampleCount) {
    var link = new BatteryLink();
    for (int count = 0; count < sampleCount; count++) {
      link.recordRoundTrip(roundTripMillis, 0, DeliveryCluster.WINDOW_MILLIS);
    }
    return link;
  }

  private static CongestionControl recordHundredAnswers(int expiredCount) {
    var congestion = new CongestionControl();
    for (int count = 0; count < 100; count++) {
      congestion.recordAnswer(count < expiredCount, 0, 0);
    }
    congestion.recordStatus(100);
    return congestion;
  }

  /** Counts the unanswered slices until the pacer stops a fan-out. */
  private static int countAllowedSlices(
      int roundTripMillis, int lateMillis, CongestionControl congestion) {
    var session =
        new BatterySession(
            new BatteryEnrolment(0, 0, 0, 0, 5000, 5000, 16_000, 0, Long.MAX_VALUE, ""),
            0,
            new GatewayRegion(0));
    session.link.recordRoundTrip(roundTripMillis, 0, DeliveryCluster.WINDOW_MILLIS);
    var setpoint = new MutableSetpoint();
    session.addAttempt(setpoint.setpointIndex(), setpoint.applyByUptimeMillis(), 50, 0);
    var pacer = new FanOutPacer();
    int sliceCount = 0;
    for (;
        sliceCount < 1000 && !pacer.isCongested(129 + roundTripMillis, lateMillis);
        sliceCount++) {
      pacer.addMarker(session, setpoint, 100, congestion.suspectsBottleneck(100));
    }
    return sliceCount;
  }
}
