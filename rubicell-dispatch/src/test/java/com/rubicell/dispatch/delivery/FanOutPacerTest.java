package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.battery.MutableSetpoint;
import org.junit.jupiter.api.Test;

final class FanOutPacerTest {
  @Test
  void lateFanOutReachesAllBatteriesInASecondWithoutAnyAnswer() {
    var pacer = new FanOutPacer();
    int sliceCount = 0;
    for (long nowMillis = 1000; nowMillis < 2000; nowMillis++) {
      while (!pacer.isCongested(nowMillis, nowMillis - 500)) {
        addUnansweredMarker(pacer, 0, nowMillis - 10, false);
        pacer.recordSlice(24, 12_000, nowMillis);
        sliceCount++;
      }
    }
    assertEquals(12_000 / 24 + 2, sliceCount);
  }

  @Test
  void toleratesOverdueMarkersOnlyBetweenBursts() {
    var pacer = new FanOutPacer();
    for (int count = 0; count < 3; count++) {
      addUnansweredMarker(pacer, 1, 100, false);
    }
    assertFalse(pacer.isCongested(105, 499));
    pacer.recordInstruction(105);
    assertTrue(pacer.isCongested(105, 499));
  }

  @Test
  void lengthensWindowsOnceNoMarkerIsAnswered() {
    var pacer = new FanOutPacer();
    addUnansweredMarker(pacer, 1, 0, false);
    assertFalse(pacer.isCongested(20, 0));
    assertEquals(13, pacer.computeMaxWindowMillis(createLink(1, 5), 20));
    assertFalse(pacer.isCongested(21, 0));
    assertEquals(46, pacer.computeMaxWindowMillis(createLink(1, 5), 21));
  }

  @Test
  void pacesLongLinksOnlyAfterSetpointsHaveExpired() {
    assertEquals(1000, countAllowedSlices(recordHundredAnswers(5)));
    assertEquals(3, countAllowedSlices(recordHundredAnswers(7)));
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

  /** Counts the unanswered slices on a 60 ms link until the pacer stops a fan-out. */
  private static int countAllowedSlices(CongestionControl congestion) {
    var pacer = new FanOutPacer();
    int sliceCount = 0;
    for (; sliceCount < 1000 && !pacer.isCongested(189, 0); sliceCount++) {
      addUnansweredMarker(pacer, 60, 100, congestion.suspectsBottleneck(100));
    }
    return sliceCount;
  }

  private static void addUnansweredMarker(
      FanOutPacer pacer, int roundTripMillis, long nowMillis, boolean pacesLongLinks) {
    var session =
        new BatterySession(
            new BatteryEnrolment(0, 0, 0, 0, 5000, 5000, 16_000, 0, Long.MAX_VALUE, ""),
            0,
            new GatewayRegion(0));
    session.link.recordRoundTrip(roundTripMillis, 0, DeliveryCluster.WINDOW_MILLIS);
    var setpoint = new MutableSetpoint();
    session.addAttempt(setpoint.setpointIndex(), setpoint.applyByUptimeMillis(), 50, 0);
    pacer.addMarker(session, setpoint, nowMillis, pacesLongLinks);
  }
}
