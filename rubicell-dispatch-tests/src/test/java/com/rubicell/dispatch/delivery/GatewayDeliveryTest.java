package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.leader.RegionTelemetry;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.gateway.delivery.FanOutQueue;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewayDeliveryTest {
  private static final byte HALF_CHARGED = 16 + 8;

  private final DeliveryCluster cluster = new DeliveryCluster(1, 10, 5);
  private final TestBattery battery = cluster.batteries.get(0);

  @Test
  void burstCollapsesToItsLastSetpointOnShortLink() {
    for (int watts = 1000; watts <= 1020; watts++) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(1);
    }
    cluster.runForMillis(30);

    cluster.assertRegionFollows(0, 1020);
    assertTrue(battery.receivedSetpointCount <= 4, "received " + battery.receivedSetpointCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {120_000, 160_000, 200_000, 240_000, 300_000})
  void sharedBottleneckStopsCausingExpiriesAndLimitIsLiftedWithoutIt(int bottleneckNanos) {
    DeliveryCluster distant = new DeliveryCluster(1, 2_000, 30);
    TestGateway gateway = distant.gateways.get(0);
    gateway.bottleneckNanos = bottleneckNanos;
    long earlierExpiredCount = 0;
    for (int watts = 1; watts <= 6; watts++) {
      earlierExpiredCount = gateway.delivery.getStatistics().expiredCount();
      distant.submitInstruction(0, watts);
      distant.submitInstruction(1, watts);
      distant.runForMillis(1200);
    }
    distant.assertRegionFollows(1, 6);
    long expiredCount = gateway.delivery.getStatistics().expiredCount() - earlierExpiredCount;
    assertTrue(expiredCount < 200, expiredCount + " of the last 2000 setpoints expired");

    gateway.bottleneckNanos = 0;
    for (int watts = 7; watts <= 20; watts++) {
      distant.submitInstruction(0, watts);
      distant.runForMillis(300);
    }
    distant.submitInstruction(1, 21);
    distant.runForMillis(120);
    distant.assertRegionFollows(1, 21);
  }

  @Test
  void holdsSetpointsDuringBurstSoThatNoAcknowledgementWaits() {
    DeliveryCluster distant = new DeliveryCluster(1, 10, 40);
    for (int watts = 1; watts <= 10; watts++) {
      distant.submitInstruction(1, watts);
      distant.runForMillis(2);
    }
    for (int watts = 1000; watts <= 1020; watts++) {
      assertTrue(distant.awaitAcknowledgement(distant.submitInstruction(0, watts)) <= 1);
      distant.runForMillis(1);
    }
    distant.runForMillis(80);
    distant.assertRegionFollows(0, 1020);
    assertEquals(1, distant.batteries.getFirst().receivedSetpointCount);
  }

  @Test
  void longLinksGetSetpointsWhileEveryFanOutOfTheirRegionIsSuperseded() {
    DeliveryCluster mixed = new DeliveryCluster(1, 400, 0);
    TestGateway gateway = mixed.gateways.getFirst();
    List<TestBattery> distantBatteries = mixed.batteries.subList(0, 20);
    for (TestBattery distant : distantBatteries) {
      distant.delayMillis = 60;
      distant.connectTo(gateway);
    }
    mixed.runForMillis(2000);
    gateway.bottleneckNanos = 500_000;

    for (int watts = 1000; watts < 1500; watts++) {
      mixed.submitInstruction(0, watts);
      mixed.runForMillis(10);
    }

    List<Integer> powers = distantBatteries.stream().map(TestBattery::getPowerWatts).toList();
    assertTrue(powers.stream().allMatch(watts -> watts >= 1450), "powers=" + powers);
  }

  @Test
  void resendsDoNotHoldUpAnotherRegion() {
    DeliveryCluster large = new DeliveryCluster(1, 800, 5);
    TestGateway gateway = large.gateways.get(0);
    large.batteries.subList(0, 800).forEach(each -> each.delayMillis = 90);
    large.submitInstruction(0, 1000);
    large.runForMillis(170);
    // The gateway finds 400 expiries and the next instruction together.
    gateway.environment.pause();
    large.submitInstruction(1, 2000);
    large.runForMillis(40);
    gateway.bottleneckNanos = 100_000;

    gateway.environment.resume();
    large.runForMillis(15);

    assertEquals(400, gateway.delivery.getStatistics().expiredCount());
    assertEquals(2000, large.batteries.get(800).getPowerWatts());
  }

  @Test
  void regionKeepsItsDueTimeOnlyUntilItsFanOutStarts() {
    var queue = new FanOutQueue();
    BitSet rows = BitSet.valueOf(new long[] {0b11});
    queue.replaceRows(rows, _ -> 0, 100);
    queue.replaceRows(rows, _ -> 0, 200);
    assertEquals(100, queue.getDueMillis());
    queue.recordTimeSlice();
    queue.replaceRows(rows, _ -> 0, 300);
    assertEquals(300, queue.getDueMillis());
  }

  @Test
  void batteryThatGetsTheRowOfADepartedOneNeverGetsItsSetpoint() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(1000);
    cluster.batteries.getFirst().disconnect();
    cluster.runForMillis(302_000);
    TestBattery newcomer = cluster.batteries.get(1);
    newcomer.connectTo(cluster.gateways.getFirst());

    for (int elapsedMillis = 0; elapsedMillis < 500; elapsedMillis++) {
      cluster.runForMillis(1);
      assertEquals(1001, newcomer.getPowerWatts());
    }
    assertEquals(2, newcomer.receivedSetpointCount);
    cluster.batteries.getFirst().connectTo(cluster.gateways.getFirst());
    cluster.runForMillis(500);
    cluster.submitInstruction(0, 2000);
    cluster.runForMillis(500);
    cluster.assertRegionFollows(0, 2000);
  }

  @Test
  void renewsLeasesWithoutResendingSetpoints() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(40_000);

    cluster.assertRegionFollows(0, 1000);
    assertEquals(1, battery.receivedSetpointCount);
  }

  @Test
  void leasesExpireGraduallyWithoutGrantAndResumeWithOne() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(100);
    cluster.simulation.getNetwork().isolateNodes(DeliveryCluster.SETTINGS.getDispatchReplicas());

    cluster.runForMillis(11_500);
    assertEquals(10, countActiveBatteries());
    cluster.runForMillis(1900);
    assertTrue(countActiveBatteries() >= 3 && countActiveBatteries() <= 7);
    cluster.runForMillis(1500);
    assertEquals(0, countActiveBatteries());

    cluster.runForMillis(20_000);
    cluster.simulation.getNetwork().unblockAllLinks();
    cluster.runForMillis(1500);
    assertEquals(
        HALF_CHARGED, cluster.getAvailability(0), "an expired lease is no failure to deliver");
    cluster.assertRegionFollows(0, 1000);
  }

  @Test
  void restartedGatewaySendsCurrentAndNextSetpoint() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(100);
    TestGateway restarted = new TestGateway(cluster, 0);
    cluster.batteries.forEach(TestBattery::reboot);
    cluster.batteries.forEach(each -> each.connectTo(restarted));

    cluster.runForMillis(500);
    cluster.assertRegionFollows(0, 1000);
    cluster.submitInstruction(0, 2000);
    cluster.runForMillis(20);
    cluster.assertRegionFollows(0, 2000);
  }

  @Test
  void resendsExpiredSetpointWithLongerWindow() {
    battery.delayMillis = 80;
    cluster.submitInstruction(0, 1000);
    // The first resend keeps its window, so the third setpoint leaves after two round trips.
    cluster.runForMillis(5 * 80 + 5);

    assertEquals(1000, battery.getPowerWatts());
    assertEquals(3, battery.receivedSetpointCount);
    cluster.runForMillis(195);
    assertEquals(2, cluster.gateways.get(0).delivery.getStatistics().expiredCount());

    cluster.submitInstruction(0, 2000);
    cluster.runForMillis(100);
    assertEquals(2000, battery.getPowerWatts());
  }

  @ParameterizedTest
  @ValueSource(ints = {-1000, 1000})
  void longInstructionEndsOnTimeDespiteTheDriftOfTheBatterysClock(int driftPpm) {
    battery.driftPpm = driftPpm;
    cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1000, 1_200_000));
    cluster.runForMillis(1_199_500);
    assertEquals(1000, battery.getPowerWatts());
    cluster.runForMillis(1000);
    assertEquals(0, battery.getPowerWatts());
  }

  @Test
  void doesNotSendEndedSetpoint() {
    battery.disconnect();
    cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1000, 1000));
    cluster.runForMillis(1000);
    assertEquals(0, countActiveBatteries());

    battery.connectTo(cluster.gateways.get(1));
    cluster.runForMillis(2000);
    assertEquals(0, battery.receivedSetpointCount);
  }

  @Test
  void journalsStateOfChargeAndDisconnection() {
    assertEquals(HALF_CHARGED, cluster.getAvailability(0));
    battery.stateOfChargeWattHours = 2500;
    cluster.runForMillis(2300);
    assertEquals(16 + 2, cluster.getAvailability(0));

    battery.disconnect();
    cluster.runForMillis(250);
    assertEquals(RegionAvailability.OFFLINE, cluster.getAvailability(0));
  }

  @Test
  void batteryThatItsGatewayDisconnectsStaysAvailableWhileItMoves() {
    cluster.runForMillis(5000);
    cluster.gateways.get(0).delivery.recordHandover();
    battery.disconnect();
    cluster.runForMillis(2900);
    assertEquals(HALF_CHARGED, cluster.getAvailability(0));
    cluster.runForMillis(500);
    assertEquals(RegionAvailability.OFFLINE, cluster.getAvailability(0));
  }

  @Test
  void silentBatteryBecomesOffline() {
    battery.isReachable = false;
    cluster.runForMillis(6300);

    assertEquals(RegionAvailability.OFFLINE, cluster.getAvailability(0));
  }

  @Test
  void batteriesStayAvailableThroughElectionAndShortGatewayPause() {
    cluster.gateways.get(0).environment.pause();
    cluster.awaitLeader().environment.pause();

    // This battery has the longest lease.
    cluster.runForMillis(13_500);
    assertEquals(HALF_CHARGED, cluster.getAvailability(0));
    cluster.runForMillis(1000);
    assertEquals(RegionAvailability.OFFLINE, cluster.getAvailability(0));
    assertEquals(HALF_CHARGED, cluster.getAvailability(1));
  }

  @Test
  void slowLinkIsExcludedUntilItRecovers() {
    battery.delayMillis = 300;
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(6000);
    assertEquals(RegionAvailability.SLOW_LINK, cluster.getAvailability(0));
    assertEquals(0, battery.getPowerWatts());

    battery.delayMillis = 5;
    cluster.runForMillis(3500);
    assertEquals(HALF_CHARGED, cluster.getAvailability(0));
    assertEquals(1000, battery.getPowerWatts());
  }

  @Test
  void expiredSetpointDoesNotInterruptBatteryWhosePowerIsUnchanged() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(2000);
    long index = cluster.submitInstruction(0, 1000);
    for (int millis = 0; millis < 2500; millis += 10) {
      battery.delayMillis = millis < 1000 ? 300 : 5;
      cluster.runForMillis(10);
      assertEquals(1000, battery.getPowerWatts());
    }
    assertEquals(index, battery.getInstructionIndex());
  }

  @Test
  void stopsBatteryThatIsTooSlowForItsNextSetpoint() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(100);
    assertEquals(1000, battery.getPowerWatts());

    battery.delayMillis = 300;
    cluster.submitInstruction(0, 2000);
    cluster.runForMillis(920);

    assertEquals(0, battery.getPowerWatts());
  }

  @Test
  void stopsBatteryWhoseNextSetpointEndedBeforeItWasSent() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(100);
    cluster.gateways.get(0).environment.pause();
    cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 0, 1000));
    cluster.runForMillis(2000);
    assertEquals(1000, battery.getPowerWatts());

    cluster.gateways.get(0).environment.resume();
    cluster.runForMillis(1500);

    assertEquals(0, battery.getPowerWatts());
  }

  @Test
  void detectsNonDeliveryWhileSetpointsChange() {
    battery.deliveredPercent = 9;
    cluster.batteries.get(1).deliveredPercent = -100;
    cluster.batteries.get(2).deliveredPercent = 11;
    // The state changes after 49 s of readings, and is journaled within another second.
    for (int i = 0; i < 100; i++) {
      if (i < 98) {
        assertEquals(PowerLimits.NONE, cluster.getPowerLimits(0), "i=" + i);
      }
      cluster.submitInstruction(0, 1000 + 500 * (i % 3));
      cluster.runForMillis(500);
    }

    assertEquals(PowerLimits.createFailed(1), cluster.getPowerLimits(0));
    assertEquals(PowerLimits.createFailed(1), cluster.getPowerLimits(1));
    assertEquals(PowerLimits.NONE, cluster.getPowerLimits(2));
  }

  @Test
  void alternatingDirectionIsNoEvidenceOfNonDelivery() {
    battery.deliveredPercent = 0;
    for (int i = 0; i < 200; i++) {
      cluster.submitInstruction(0, i % 2 == 0 ? 2000 : -2000);
      cluster.runForMillis(500);
    }
    assertEquals(PowerLimits.NONE, cluster.getPowerLimits(0));
  }

  @Test
  void grantThatWaitedThroughPauseDoesNotSetJournalTimeBack() {
    TestGateway gateway = cluster.gateways.get(0);
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) -> {
              if (destination.equals(gateway.environment.getNodeId())
                  && message instanceof GatewayUpdate update
                  && update.grant().isPresent()) {
                gateway.environment.pause();
              }
              return true;
            });
    cluster.runForMillis(8000);
    cluster.simulation.getNetwork().isolateNodes(List.of(gateway.environment.getNodeId()));
    gateway.environment.resume();
    cluster.runForMillis(10);

    assertEquals(
        (double) cluster.simulation.getTimeMillis(),
        (double) gateway.delivery.getJournalTimeMillis(),
        5);
  }

  @Test
  void reportsMeteredPowerByRegion() {
    cluster.submitInstruction(1, 1000);
    cluster.runForMillis(2500);

    List<RegionTelemetry> regions = cluster.awaitLeader().coordinator.getRegionTelemetry();
    assertEquals(
        List.of(
            new RegionTelemetry(0, 0, 10, RegionOutput.ZERO, regions.get(0).ownUse()),
            new RegionTelemetry(1, 10_045, 10, regions.get(1).output(), regions.get(1).ownUse())),
        regions);
    assertEquals(10_045, regions.get(1).output().deliveredWatts());
    assertEquals(10_045, regions.get(1).output().commandWatts());
  }

  @Test
  void meteredPowerOmitsBatteryWhoseReadingsHaveStopped() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(2500);
    battery.sendsReadings = false;
    cluster.runForMillis(6500);
    assertEquals(9_045, getTelemetry().meteredWatts());
    assertEquals(9, getTelemetry().reportingBatteryCount());
  }

  @ParameterizedTest
  @ValueSource(strings = {"closed", "open", "crashed"})
  void batteryThatChangesGatewayCountsOnce(String previousConnection) {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(12_000);
    if (!previousConnection.equals("closed")) {
      battery.session = null;
    }
    if (previousConnection.equals("crashed")) {
      cluster.gateways.get(0).environment.crash();
    }
    battery.connectTo(cluster.gateways.get(1));
    for (int millis = 0; millis < 12_000; millis += 50) {
      cluster.runForMillis(50);
      RegionTelemetry telemetry = getTelemetry();
      assertTrue(
          telemetry.meteredWatts() <= 10_045
              && telemetry.reportingBatteryCount() <= 10
              && telemetry.output().deliveredWatts() <= 10_045,
          telemetry::toString);
    }
    assertEquals(
        previousConnection.equals("crashed") ? 6 : 10, getTelemetry().reportingBatteryCount());
  }

  /** The gateway runs for 40 ms at a time, or reads its sockets late without knowing it. */
  @ParameterizedTest
  @CsvSource({"1500, 0", "4000, 0", "0, 12000"})
  void batteryThatLeavesAStarvedGatewayCountsOnce(int pauseMillis, int lagMillis) {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(12_000);
    TestGateway starved = cluster.gateways.get(0);
    for (int millis = 0; millis < 2 * lagMillis; millis += 100) {
      starved.inputLagMillis = millis / 2;
      starved.unmeasuredLagMillis = millis / 2;
      cluster.runForMillis(100);
    }
    battery.session = null;
    battery.connectTo(cluster.gateways.get(1));
    for (int millis = 0; millis < 30_000; millis += pauseMillis + 40) {
      starved.environment.pause();
      cluster.runForMillis(pauseMillis);
      assertTrue(getTelemetry().reportingBatteryCount() <= 10, "millis=" + millis);
      starved.environment.resume();
      cluster.runForMillis(40);
      assertTrue(getTelemetry().reportingBatteryCount() <= 10, "millis=" + millis);
    }
  }

  @Test
  void meteredPowerPrefersTheGatewayThatGetsTheBatterysReports() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(12_000);
    battery.session = null;
    battery.connectTo(cluster.gateways.get(1));
    cluster.submitInstruction(0, -1000);
    cluster.runForMillis(3000);
    assertEquals(-9_955, getTelemetry().meteredWatts());
  }

  @Test
  void meteredPowerOmitsGatewayThatHasStoppedReporting() {
    cluster.runForMillis(1000);
    cluster.gateways.get(0).environment.crash();
    cluster.runForMillis(2500);
    assertEquals(5, getTelemetry().reportingBatteryCount());
  }

  @Test
  void detectsTwoDevicesThatDisplaceEachOthersSession() {
    var clone = new TestBattery(cluster, 0);
    clone.connectTo(cluster.gateways.get(0));
    cluster.runForMillis(2000);
    assertEquals(RegionAvailability.IDENTITY_CONFLICT, cluster.getAvailability(0));
  }

  @Test
  void chargeFarAboveTheCapacityIsNoCapacity() {
    battery.stateOfChargeWattHours = 1_000_000;
    cluster.runForMillis(2300);
    assertEquals(RegionAvailability.NOT_DELIVERING, cluster.getAvailability(0));
    battery.stateOfChargeWattHours = TestReplica.CAPACITY_WATT_HOURS * 11 / 10;
    cluster.runForMillis(2300);
    assertEquals(16 + 15, cluster.getAvailability(0));
  }

  @Test
  void journalsDeclaredLimitWhileAnotherGatewayHasNotReported() {
    cluster.gateways.get(1).environment.crash();
    cluster.awaitLeader().environment.pause();
    battery.extension = new StatusExtension(5000, 1000, 0);
    cluster.runForMillis(4000);
    assertEquals(PowerLimits.createDeclared(1, 1000, 5000), cluster.getPowerLimits(0));
  }

  @Test
  void resumedGatewayDoesNotCountBatteriesThatLeftDuringItsPause() {
    cluster.submitInstruction(0, 1000);
    cluster.submitInstruction(1, 1000);
    cluster.runForMillis(12_000);
    cluster.gateways.get(0).environment.pause();
    cluster.batteries.stream()
        .filter(each -> each.gateway.equals(cluster.gateways.get(0)))
        .forEach(each -> each.connectTo(cluster.gateways.get(1)));
    cluster.runForMillis(14_250);
    cluster.gateways.get(0).environment.resume();
    for (int millis = 0; millis < 3_000; millis += 50) {
      cluster.runForMillis(50);
      for (RegionTelemetry telemetry : cluster.awaitLeader().coordinator.getRegionTelemetry()) {
        assertEquals(10, telemetry.reportingBatteryCount());
        assertEquals(10_045, telemetry.meteredWatts());
      }
    }
  }

  private RegionTelemetry getTelemetry() {
    return cluster.awaitLeader().coordinator.getRegionTelemetry().getFirst();
  }

  private long countActiveBatteries() {
    return cluster.batteries.stream().filter(each -> each.getPowerWatts() != 0).count();
  }
}
