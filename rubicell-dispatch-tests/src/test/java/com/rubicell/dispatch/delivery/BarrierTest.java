package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.leader.AcknowledgementBarrier;
import com.rubicell.dispatch.delivery.leader.DeliverySnapshot;
import com.rubicell.dispatch.delivery.leader.FeedState;
import com.rubicell.dispatch.delivery.leader.GatewayKey;
import com.rubicell.dispatch.delivery.message.BarrierWait;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BarrierTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 10, 40);

  @Test
  void waitsOnlyForGatewaysWhenNoOlderSetpointIsInFlight() {
    long waitMillis = cluster.awaitAcknowledgement(cluster.submitInstruction(0, 1000));

    assertTrue(waitMillis <= 1, "waitMillis=" + waitMillis);
    cluster.runForMillis(45);
    cluster.assertRegionFollows(0, 1000);
  }

  @Test
  void waitsForOlderSetpointsOnlyInTheSameRegion() {
    startFanOut();

    assertTrue(cluster.awaitAcknowledgement(cluster.submitInstruction(1, 500)) <= 1);
    long waitMillis = cluster.awaitAcknowledgement(cluster.submitInstruction(0, 2000));
    assertTrue(waitMillis > 50 && waitMillis <= 80, "waitMillis=" + waitMillis);
  }

  @Test
  void sendsNewSetpointsBeforeTheBarrierPasses() {
    startFanOut();
    // This gap is too long for a burst, and leaves 54 ms of the older setpoints' round trip.
    cluster.runForMillis(24);
    long index = cluster.submitInstruction(0, 2000);
    cluster.runForMillis(45);

    cluster.assertRegionFollows(0, 2000);
    assertTrue(cluster.awaitAcknowledgement(index) > 45);
  }

  @Test
  void sendsHeldSetpointsBeforeTheBarrierPasses() {
    startFanOut();
    assertTrue(cluster.awaitAcknowledgement(cluster.submitInstruction(0, 2000)) <= 80);
    cluster.assertRegionFollows(0, 2000);
  }

  @Test
  void closedConnectionCountsUntilTheBatteryDeadline() {
    for (int i = 0; i < 20; i++) {
      cluster.submitInstruction(0, i);
      cluster.runForMillis(100);
    }
    startFanOut();
    cluster.batteries.forEach(TestBattery::disconnect);

    long waitMillis = cluster.awaitAcknowledgement(cluster.submitInstruction(0, 2000));

    assertTrue(waitMillis > 80 && waitMillis < 140, "waitMillis=" + waitMillis);
  }

  @Test
  void stalledNearbyBatteryDelaysBurstOnlyBrieflyAndStillGetsItsSetpoint() {
    DeliveryCluster nearby = new DeliveryCluster(1, 10, 1);
    nearby.batteries.getFirst().delayMillis = 60;
    nearby.submitInstruction(0, 1000);
    nearby.runForMillis(5);

    long waitMillis = nearby.awaitAcknowledgement(nearby.submitInstruction(0, 2000));

    assertTrue(waitMillis > 2 && waitMillis <= 14, "waitMillis=" + waitMillis);
    nearby.runForMillis(800);
    nearby.assertRegionFollows(0, 2000);
  }

  @Test
  void pausedGatewayCostsOneWindowUntilItIsDeregistered() {
    startFanOut();
    cluster.gateways.get(0).environment.pause();
    cluster.awaitAcknowledgement(cluster.submitInstruction(0, 1000));
    int ageMillis = cluster.gateways.get(0).delivery.getGrantAgeMillis();
    assertTrue(ageMillis >= 250 && ageMillis <= 253, "grantAgeMillis=" + ageMillis);

    cluster.runForMillis(800);
    assertTrue(cluster.awaitAcknowledgement(cluster.submitInstruction(0, 2000)) <= 1);

    cluster.gateways.get(0).environment.resume();
    cluster.runForMillis(300);
    cluster.assertRegionFollows(0, 2000);
  }

  @ParameterizedTest
  @CsvSource({"100, 125, 153", "200, 25, 53", "260, 0, 1"})
  void leaderWaitsOnlyForTheRestOfASilentGatewaysLastGrant(
      int silenceMillis, int minWaitMillis, int maxWaitMillis) {
    startFanOut();
    cluster.gateways.get(0).environment.pause();
    cluster.runForMillis(silenceMillis);

    long waitMillis = cluster.awaitAcknowledgement(cluster.submitInstruction(0, 1000));

    assertTrue(
        waitMillis >= minWaitMillis && waitMillis <= maxWaitMillis, "waitMillis=" + waitMillis);
  }

  @Test
  void pausedGatewayDelaysOnlyTheSecondInstructionOfAQuietRegion() {
    startFanOut();
    cluster.runForMillis(200);
    cluster.gateways.get(0).environment.pause();

    assertEquals(0, cluster.awaitAcknowledgement(cluster.submitInstruction(0, 2000)));
    assertTrue(cluster.awaitAcknowledgement(cluster.submitInstruction(0, 3000)) > 200);
  }

  @Test
  void quietRegionSendsNoSetpointUnderAnEarlierGrant() {
    startFanOut();
    cluster.runForMillis(200);
    TestGateway gateway = cluster.gateways.get(0);
    NodeId gatewayId = gateway.environment.getNodeId();
    cluster
        .simulation
        .getNetwork()
        .addFilter((source, target, _) -> !source.equals(gatewayId) && !target.equals(gatewayId));
    TestBattery battery = cluster.batteries.getFirst();
    battery.reboot();
    battery.sendStatus();

    assertEquals(0, cluster.awaitAcknowledgement(cluster.submitInstruction(0, 2000)));
    cluster.runForMillis(100);
    assertTrue(gateway.delivery.hasGrant());
    assertEquals(1, battery.receivedSetpointCount);
  }

  /** A successor that was cut off learns of the last grants only from its voter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderWaitsOneWindowFromItsPredecessorsLastRound(boolean isSuccessorCutOff) {
    TestReplica oldLeader = cluster.awaitLeader();
    NodeId oldLeaderId = oldLeader.environment.getNodeId();
    TestReplica successor = cluster.replicas.get((oldLeaderId.index() + 1) % 3);
    if (isSuccessorCutOff) {
      NodeId successorId = successor.environment.getNodeId();
      cluster
          .simulation
          .getNetwork()
          .addFilter(
              (source, target, _) -> !source.equals(oldLeaderId) || !target.equals(successorId));
      cluster.runForMillis(305);
      assertEquals(oldLeader, cluster.awaitLeader());
    }
    cluster.gateways.get(0).environment.pause();
    oldLeader.environment.pause();
    long startNanos = cluster.simulation.getElapsedNanos();
    assertEquals(successor, cluster.awaitLeader());
    cluster.awaitAcknowledgement(cluster.submitInstruction(0, 1000));
    long waitMillis = (cluster.simulation.getElapsedNanos() - startNanos) / 1_000_000;
    assertTrue(waitMillis >= 240 && waitMillis <= 253, "waitMillis=" + waitMillis);
  }

  @Test
  void gatewayWithoutGrantSendsNothing() {
    startFanOut();
    cluster.runForMillis(200);
    cluster
        .simulation
        .getNetwork()
        .isolateNodes(
            List.of(
                cluster.gateways.get(0).environment.getNodeId(),
                cluster.awaitLeader().environment.getNodeId()));
    cluster.runForMillis(DeliveryCluster.WINDOW_MILLIS);
    TestBattery battery = cluster.batteries.get(0);
    battery.reboot();
    cluster.runForMillis(3000);

    assertEquals(1, battery.receivedSetpointCount);
  }

  @Test
  void newLeaderDeliversAndAcknowledgesWithoutWaitingForTheWindow() {
    cluster.awaitLeader().environment.pause();

    long waitMillis = cluster.awaitAcknowledgement(cluster.submitInstruction(0, 1000));

    assertTrue(waitMillis <= 3, "waitMillis=" + waitMillis);
    cluster.runForMillis(45);
    cluster.assertRegionFollows(0, 1000);
  }

  @Test
  void waitsForSetpointInFlightToMovedBattery() {
    startFanOut();
    cluster.moveFirstBattery();

    assertTrue(cluster.awaitAcknowledgement(cluster.submitInstruction(1, 3000)) > 40);
    cluster.runForMillis(500);
    assertEquals(3010, cluster.batteries.get(0).getPowerWatts());
  }

  @Test
  void stopsBatteryThatMovesToAnIdleRegion() {
    startFanOut();
    cluster.runForMillis(500);
    assertEquals(1000, cluster.batteries.get(0).getPowerWatts());

    cluster.moveFirstBattery();
    cluster.runForMillis(500);
    assertEquals(0, cluster.batteries.get(0).getPowerWatts());
  }

  @Test
  void restoredReplicaWaitsForGatewaysThatItsSnapshotOmits() {
    assertWaitsOneWindow(
        barrier ->
            barrier.restoreSnapshot(
                new DeliverySnapshot(7, 0, 0, List.of(), List.of(), List.of())));
  }

  @Test
  void deregisteredGatewayCountsUntilItsGrantExpires() {
    assertWaitsOneWindow(
        barrier -> {
          barrier.registerGateway(new GatewayKey(0, 1));
          barrier.deregisterGateway(new GatewayKey(0, 1));
          barrier.recordCommit(7);
        });
  }

  @Test
  void namesTheGatewayThatHasNotReported() {
    startFanOut();
    cluster.runForMillis(20);
    cluster.gateways.get(1).environment.pause();

    assertEquals(
        new BarrierWait.Holder(1, Optional.empty()),
        cluster.awaitBarrierHolder(cluster.submitInstruction(0, 1000)));
  }

  @Test
  void namesTheGatewayRegionAndLinkClassOfAnOlderSetpoint() {
    int batteryIndex = cluster.regionSize + 1;
    cluster.batteries.get(batteryIndex).delayMillis = 70;
    cluster.runForMillis(40_000);
    int linkClass = RegionAvailability.getLinkClass(cluster.awaitLeader().getAvailability(1)[1]);
    assertNotEquals(
        RegionAvailability.getLinkClass(cluster.awaitLeader().getAvailability(1)[0]), linkClass);
    cluster.submitInstruction(1, 1000);
    cluster.runForMillis(50);

    assertEquals(
        new BarrierWait.Holder(
            batteryIndex % 2, Optional.of(new BarrierWait.OlderSetpoint(1, linkClass))),
        cluster.awaitBarrierHolder(cluster.submitInstruction(1, 2000)));
  }

  private void assertWaitsOneWindow(Consumer<AcknowledgementBarrier> setup) {
    var barrier =
        new AcknowledgementBarrier(
            cluster.replicas.get(0).environment, DeliveryCluster.SETTINGS, new FeedState());
    List<Long> waitsMicros = new ArrayList<>();
    setup.accept(barrier);
    barrier.awaitEntry(7, new int[] {0}, wait -> waitsMicros.add(wait.micros()));

    cluster.runForMillis(DeliveryCluster.WINDOW_MILLIS);
    assertEquals(List.of(), waitsMicros);
    cluster.runForMillis(3);
    assertEquals(1, waitsMicros.size());
  }

  private void startFanOut() {
    cluster.awaitAcknowledgement(cluster.submitInstruction(0, 1000));
    cluster.runForMillis(1);
  }
}
