package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.gateway.delivery.BatteryLink;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.RegionAvailability;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The batteries' round trip is 80 ms. The first battery gets 0 W of a base power of 0. */
final class SparseDeliveryTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 10, 40);
  private final TestBattery battery = cluster.batteries.getFirst();

  @Test
  void idleBatteryGetsNothingEvenAfterReconnecting() {
    long index = cluster.submitInstruction(0, 0);
    cluster.runForMillis(1000);
    battery.connectTo(cluster.gateways.get(1));
    cluster.runForMillis(5000);

    assertEquals(0, battery.receivedSetpointCount);
    assertEquals(new DeliveryCounts(9, 0, 0, 0, 0, 1, 0), cluster.awaitLeader().getDelivery(index));
  }

  @Test
  void halfOpenSessionDoesNotReportARunningBatteryAsIdle() {
    cluster.submitInstruction(0, 0);
    cluster.runForMillis(4000);
    battery.session = null;
    battery.connectTo(cluster.gateways.get(1));
    cluster.runForMillis(6000);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(3000);
    battery.disconnect();
    cluster.runForMillis(3000);
    long index = cluster.submitInstruction(0, 0);
    cluster.runForMillis(2000);

    assertEquals(1000, battery.getPowerWatts());
    assertEquals(new DeliveryCounts(9, 0, 0, 0, 1, 0, 0), cluster.awaitLeader().getDelivery(index));
  }

  @Test
  void gatewayThatMissedAnInstructionDoesNotReportARunningBatteryAsIdle() {
    cluster.submitInstruction(0, 0);
    cluster.runForMillis(4000);
    battery.session = null;
    battery.connectTo(cluster.gateways.get(1));
    cluster.runForMillis(6000);
    cluster.gateways.getFirst().environment.pause();
    cluster.runForMillis(2000);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(3000);
    battery.disconnect();
    cluster.runForMillis(3000);
    long index = cluster.submitInstruction(0, 0);
    cluster.gateways.getFirst().environment.resume();
    cluster.runForMillis(3000);

    assertEquals(1000, battery.getPowerWatts());
    assertEquals(0, cluster.awaitLeader().getDelivery(index).idle());
  }

  @Test
  void idleBatteryGetsNothingAfterAnOutageOfAllReplicas() {
    cluster.submitInstruction(0, 0);
    cluster.runForMillis(4000);
    cluster.replicas.forEach(replica -> replica.environment.pause());
    cluster.runForMillis(2000);
    cluster.replicas.forEach(replica -> replica.environment.resume());
    cluster.submitInstruction(0, 0);
    cluster.runForMillis(3000);

    assertEquals(0, battery.receivedSetpointCount);
  }

  @Test
  void stopsBatteryThatArrivesWithTheLeaseOfAnotherGateway() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(1000);
    battery.disconnect();
    cluster.submitInstruction(0, 0);
    cluster.runForMillis(100);
    battery.connectTo(cluster.gateways.get(1));
    cluster.runForMillis(1300);

    assertEquals(0, battery.getPowerWatts());
  }

  @Test
  void stopsIdleBatteryThatAnotherGatewayStartedUnderTheSameInstruction() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(1000);
    long index = cluster.submitInstruction(0, 0);
    cluster.runForMillis(4000);
    TestGateway first = cluster.gateways.get(0);
    BatterySession firstSession = battery.session;
    first.environment.pause();
    battery.session = null;
    battery.connectTo(cluster.gateways.get(1));
    cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1000, 600_000, index));
    cluster.runForMillis(1000);
    assertEquals(1000, battery.getPowerWatts());

    battery.disconnect();
    cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 0, 600_000, index));
    cluster.runForMillis(100);
    first.environment.resume();
    battery.gateway = first;
    battery.session = firstSession;
    cluster.runForMillis(2500);
    assertEquals(0, battery.getPowerWatts());
  }

  @Test
  void continuationDelaysNoAcknowledgementAndKeepsTheLease() {
    startWithContinuations();
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(20);
    long index = cluster.submitInstruction(0, 1000);
    assertTrue(cluster.awaitAcknowledgement(index) <= 1);
    cluster.runForMillis(30_000);

    cluster.assertRegionFollows(0, 1000);
    assertEquals(index, battery.getInstructionIndex());
    assertEquals(1, battery.receivedSetpointCount);
    assertEquals(10, cluster.awaitLeader().getDelivery(index).continued());
  }

  @Test
  void continuationToSilentBatteryIsUnconfirmed() {
    startWithContinuations();
    battery.isReachable = false;
    long index = cluster.submitInstruction(0, 1000);
    cluster.runForMillis(1000);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(8000);
    assertEquals(new DeliveryCounts(0, 0, 0, 1, 0, 0, 9), cluster.awaitLeader().getDelivery(index));
  }

  @Test
  void refusedContinuationIsFollowedBySetpoint() {
    startWithContinuations();
    battery.isReachable = false;
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(200);
    battery.isReachable = true;
    long index = cluster.submitInstruction(0, 1000);
    cluster.runForMillis(200);

    assertEquals(index, battery.getInstructionIndex());
    assertEquals(2, battery.receivedSetpointCount);
  }

  @Test
  void releasedFirmwareAndInstructionThatEndsWithinALeaseGetSetpoints() {
    startWithContinuations();
    battery.extension = StatusExtension.NONE;
    cluster.runForMillis(1100);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(500);
    cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1000, 10_000));
    cluster.runForMillis(500);

    assertEquals(3, battery.receivedSetpointCount);
    assertEquals(2, cluster.batteries.get(1).receivedSetpointCount);
  }

  @Test
  void batteryThatReportsEarlyOnceKeepsItsLinkClass() {
    cluster.runForMillis(10_000);
    long statusMillis = battery.session.statusMillis;
    cluster.simulation.runUntil(
        () -> battery.session.statusMillis != statusMillis, Duration.ofSeconds(2));
    cluster.runForMillis(100);
    battery.sendStatus();
    for (int millis = 0; millis < 3000; millis += 50) {
      battery.isReachable = millis >= 1000;
      cluster.runForMillis(50);
      assertTrue(
          RegionAvailability.getLinkClass(cluster.awaitLeader().getAvailability(0)[0])
              > RegionAvailability.DEPRIORITIZED_LINK_CLASS,
          "millis=" + millis);
    }
  }

  @Test
  void singleSilentBatteryIsDeprioritizedOneStatusLaterThanMany() {
    var large = new DeliveryCluster(1, 200, 40);
    large.runForMillis(10_000);
    // The first battery is alone in its region, and the whole second region falls silent.
    TestBattery single = large.batteries.getFirst();
    single.isReachable = false;
    large.batteries.subList(200, 400).forEach(each -> each.isReachable = false);
    large.runForMillis(1400);
    assertTrue(
        RegionAvailability.getLinkClass(large.awaitLeader().getAvailability(0)[0])
            > RegionAvailability.DEPRIORITIZED_LINK_CLASS);
    large.runForMillis(400);
    for (byte state : Arrays.copyOf(large.awaitLeader().getAvailability(1), large.regionSize)) {
      assertEquals(
          RegionAvailability.DEPRIORITIZED_LINK_CLASS, RegionAvailability.getLinkClass(state));
    }
    large.runForMillis(1000);
    assertEquals(
        RegionAvailability.DEPRIORITIZED_LINK_CLASS,
        RegionAvailability.getLinkClass(large.awaitLeader().getAvailability(0)[0]));
  }

  @Test
  void latePacketLeavesLaterWindowsShort() {
    var link = new BatteryLink();
    for (int sample = 0; sample < 20; sample++) {
      link.recordAnswer(BatteryLink.Answer.APPLIED, 40 + sample % 5, 0, 0, sample, 250);
    }
    long windowMillis = link.computeWindowMillis(250);
    link.recordAnswer(BatteryLink.Answer.EXPIRED, 280, 0, 0, 300, 250);

    assertTrue(link.computeWindowMillis(250) <= windowMillis + 3);
  }

  private void startWithContinuations() {
    cluster.batteries.forEach(each -> each.extension = StatusExtension.CONTINUATIONS_ONLY);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(2000);
  }
}
