package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.delivery.message.InstructionAnnouncement;
import com.rubicell.gateway.delivery.RegionPause;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The batteries' round trip is 80 ms. */
final class AnnouncementTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 10, 40);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();

  @Test
  void olderSetpointsDrainDuringTheCommit() {
    cluster.awaitAcknowledgement(cluster.submitInstruction(0, 1000));
    cluster.runForMillis(1);
    setDiskLatency(100);
    network.addFilter((_, _, message) -> !(message instanceof GatewayUpdate));

    assertEquals(0, cluster.awaitAcknowledgement(cluster.submitInstruction(0, 2000)));
  }

  @Test
  void burstForOneRegionDoesNotWaitForItsSetpoints() {
    network.addFilter((_, _, message) -> !(message instanceof GatewayUpdate));
    for (int watts = 1; watts <= 5; watts++) {
      long waitMillis = cluster.awaitAcknowledgement(cluster.submitInstruction(0, watts));
      assertTrue(waitMillis <= 1, "waitMillis=" + waitMillis);
    }
  }

  @Test
  void regionCanSendForHalfOfTheTimeUnderContinuousAnnouncements() {
    var announcement = new RegionPause();
    int pausedMillis = 0;
    for (int nowMillis = 1; nowMillis <= 10_000; nowMillis++) {
      announcement.addAnnouncement(nowMillis, nowMillis);
      announcement.removeAnnouncements(nowMillis - 20, nowMillis);
      pausedMillis += announcement.isPaused() ? 1 : 0;
    }
    assertEquals(5000, pausedMillis, 50);
  }

  @Test
  void announcementAfterLostAnnouncementClearsNothing() {
    cluster.awaitAcknowledgement(cluster.submitInstruction(0, 500));
    cluster.runForMillis(20);
    network.addFilter((_, _, message) -> !(message instanceof GatewayUpdate));
    long lostIndex = cluster.submitInstruction(0, 1000);
    network.addFilter(
        (_, _, message) ->
            !(message instanceof InstructionAnnouncement announcement
                && announcement.index() == lostIndex));
    cluster.runForMillis(1);
    cluster.submitInstruction(1, 2000);

    cluster.awaitAcknowledgement(lostIndex);
    for (TestGateway gateway : cluster.gateways) {
      assertTrue(gateway.delivery.getGrantAgeMillis() >= DeliveryCluster.WINDOW_MILLIS);
    }
  }

  @Test
  void pausedRegionGetsNoSetpointUntilTheCommit() {
    cluster.submitInstruction(0, 1000);
    cluster.submitInstruction(1, 1000);
    cluster.runForMillis(200);
    setDiskLatency(4000);
    cluster.submitInstruction(0, 2000);
    cluster.batteries.forEach(TestBattery::reboot);
    cluster.runForMillis(3000);

    cluster.assertRegionFollows(1, 1000);
    assertEquals(1, cluster.batteries.getFirst().receivedSetpointCount);
    cluster.runForMillis(6000);
    cluster.assertRegionFollows(0, 2000);
  }

  @Test
  void newTermEndsThePauseOfDiscardedInstruction() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(200);
    NodeId leader = cluster.awaitLeader().environment.getNodeId();
    DeliveryCluster.SETTINGS
        .getDispatchReplicas()
        .forEach(replica -> network.blockLink(leader, replica));
    // The new leader's log must not reach the index of the last instruction.
    for (int i = 0; i < 100; i++) {
      cluster.submitInstruction(0, 2000);
    }
    cluster.runForMillis(500);
    cluster.batteries.forEach(TestBattery::reboot);
    cluster.runForMillis(3000);

    cluster.assertRegionFollows(0, 1000);
  }

  @Test
  void instructionsMoreFrequentThanCommitsAreDelivered() {
    setDiskLatency(50);
    for (int i = 1; i <= 100; i++) {
      cluster.submitInstruction(0, i);
      cluster.runForMillis(10);
    }

    long powerWatts = cluster.batteries.getFirst().getPowerWatts();
    assertTrue(powerWatts > 60, "powerWatts=" + powerWatts);
  }

  private void setDiskLatency(int latencyMillis) {
    Duration latency = Duration.ofMillis(latencyMillis);
    cluster.replicas.forEach(replica -> replica.disk.setLatency(latency, latency));
  }
}
