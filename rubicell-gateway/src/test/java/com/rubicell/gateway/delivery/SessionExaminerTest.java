package com.rubicell.gateway.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.Simulation;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionExaminerTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings("test", 1, 3, 1, 3, 1800, 60, 60, 0, 250, 15, 60);

  private final GatewayRegion region = new GatewayRegion(0, new BitSet(), new Attempts());
  private final SessionExaminer examiner =
      new SessionExaminer(
          new GatewayClock(new Simulation(1).startNode(NodeId.of(NodeRole.GATEWAY, 0)), SETTINGS),
          SETTINGS.deliveryWindowMillis());

  @Test
  void totalsHaveEachBatterysLatestReadingOnce() {
    BatterySession first = attachBattery(0);
    BatterySession second = attachBattery(1);
    reportPower(first, 10, 1000);
    reportPower(second, 10, 300);
    reportPower(first, 11, 2000);

    assertEquals(0, examiner.examineRemainingSessions(region, 10));
    assertEquals(2300, region.totals.meteredWatts);
    assertEquals(2, region.totals.reportingBatteryCount);
  }

  @Test
  void totalsLeaveOutABatteryThatDetachedAfterItsReading() {
    BatterySession first = attachBattery(0);
    reportPower(first, 10, 1000);
    reportPower(attachBattery(1), 10, 300);
    region.removeSession(first, 0);

    assertEquals(1, examiner.examineRemainingSessions(region, 10));
    assertEquals(300, region.totals.meteredWatts);
  }

  @Test
  void totalsCompleteAlthoughABatteryReconnectsBetweenAllSlices() {
    BatterySession first = attachBattery(0);
    attachBattery(1);
    attachBattery(2);
    for (int slice = 0; slice < 3; slice++) {
      assertEquals(1, examiner.examineRemainingSessions(region, 1));
      region.removeSession(first, 0);
      first = attachBattery(0);
    }
    assertEquals(0, examiner.examineRemainingSessions(region, 1));
  }

  /** In each second, the battery sends {@code readingCount} readings, at first 100 s late. */
  @ParameterizedTest
  @CsvSource({"1, true", "5, false"})
  void tellsAQueueOfReadingsFromASlowClock(int readingCount, boolean isSkewed) {
    BatterySession session = attachBattery(0);
    long second = 1_000;
    session.recordReadingTime(second, second + 1, true);

    for (int elapsedSeconds = 100; elapsedSeconds < 110; elapsedSeconds++) {
      session.recordStatus(8000, StatusExtension.NONE, 1000L * elapsedSeconds);
      for (int i = 0; i < readingCount; i++) {
        session.recordReadingTime(++second, 1_000 + elapsedSeconds, false);
      }
    }

    assertEquals(isSkewed, session.computeAvailability(109_000) == RegionAvailability.CLOCK_SKEW);
  }

  /** Returns a session that has been online for long enough to be no other gateway's. */
  private BatterySession attachBattery(int offset) {
    var enrolment =
        new BatteryEnrolment(
            offset,
            0,
            offset,
            0,
            5000,
            5000,
            16_000,
            0,
            0,
            BatteryEnrolment.NOT_RETIRED,
            false,
            "",
            List.of(),
            OwnUseTable.UNKNOWN);
    var session =
        new BatterySession(enrolment, offset, region, new WriteGroup(0), new ConnectionWindow());
    region.addSession(session);
    session.recordStatus(8000, StatusExtension.NONE, 0);
    session.onlineMillis = -60_000;
    return session;
  }

  private void reportPower(BatterySession session, long second, int watts) {
    session.recordReading(second, watts, 0, 0);
    examiner.examineIfDue(session, 0);
  }
}
