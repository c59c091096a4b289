package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader's answers and accounts while its only gateway cannot reach it. */
class GatewayOutageTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void idleBatteriesOfAGatewayThatReturnsAreIdle() {
    fixture.importRows(DispatchFixture.createRows("west", 10), false);
    for (int index = 0; index < 10; index++) {
      fixture.connectInverter("west-" + index, new TestInverter());
    }
    fixture.runForMillis(6_000);
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "small", fixture.simulation.getTimeMillis(), List.of("west"), 0, 1_000, 5));
    isolateGateway();
    fixture.runForMillis(900);
    fixture.simulation.getNetwork().unblockAllLinks();
    fixture.runForMillis(8_000);

    DeliveryCounts counts =
        fixture.listEvents().stream()
            .map(DispatchReply.EventStatus::delivery)
            .reduce(DeliveryCounts.ZERO, DeliveryCounts::add);
    assertEquals(0, counts.unconfirmed() + counts.pending(), counts::toString);
    assertTrue(counts.idle() > 0, counts::toString);
  }

  /** The replicas run for a tenth of the time, so 3 s have fewer than ten ticks. */
  @Test
  void starvedLeaderRefusesPowerAfterTwoSecondsWithoutAGrant() {
    DispatchFixture.Replica leader = fixture.awaitLeader();
    isolateGateway();
    for (int round = 0; round < 7; round++) {
      fixture.getReplicas().forEach(replica -> replica.environment().pause());
      fixture.runForMillis(390);
      fixture.getReplicas().forEach(replica -> replica.environment().resume());
      fixture.runForMillis(40);
    }
    assertEquals(leader, fixture.awaitLeader());

    var outcome = fixture.submitRequest(fixture.createRequest("late", 1_000, "north"));
    assertEquals(
        RefusalReason.INSUFFICIENT_CAPACITY,
        assertInstanceOf(DispatchReply.Refused.class, outcome).reason());
  }

  @Test
  void singlePauseOfTheReplicasCausesNoRefusal() {
    fixture.getReplicas().forEach(replica -> replica.environment().pause());
    fixture.runForMillis(2_500);
    fixture.getReplicas().forEach(replica -> replica.environment().resume());
    fixture.simulation.runUntil(fixture.client::hasQuorum, Duration.ofSeconds(1));

    fixture.requireAccepted(fixture.createRequest("next", 1_000, "north"));
  }

  @ParameterizedTest
  @CsvSource({"550, 1000", "600, 1000", "650, 500"})
  void leaderWhoseLinkToTheGatewayFlapsHandsOver(int downMillis, int upMillis) {
    DispatchFixture.Replica leader = fixture.awaitLeader();
    long startMillis = fixture.simulation.getTimeMillis();
    dropGatewayLinkWhile(
        leader,
        () ->
            (fixture.simulation.getTimeMillis() - startMillis) % (downMillis + upMillis)
                < downMillis);
    fixture.runForMillis(3_000);

    for (int index = 0; index < 100; index++) {
      fixture.requireAccepted(fixture.createRequest("i" + index, 1_000 + index, "north"));
      fixture.runForMillis(100);
    }
    assertNotEquals(leader, fixture.awaitLeader());
  }

  @ParameterizedTest
  @CsvSource({"550, 1000", "600, 1000", "650, 500"})
  void gapsThatAllReplicasShareCauseNoHandover(int downMillis, int upMillis) {
    fixture.runForMillis(3_000);
    DispatchFixture.Replica leader = fixture.awaitLeader();
    long startMillis = fixture.simulation.getTimeMillis();
    NodeId gateway = NodeId.of(NodeRole.GATEWAY, 0);
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (source, destination, _) ->
                !(source.equals(gateway) || destination.equals(gateway))
                    || (fixture.simulation.getTimeMillis() - startMillis) % (downMillis + upMillis)
                        >= downMillis);
    for (int step = 0; step < 100; step++) {
      fixture.runForMillis(100);
      assertEquals(leader, fixture.awaitLeader());
    }
  }

  @Test
  void singleInterruptionOfTheGatewaysLinkCausesNoHandover() {
    DispatchFixture.Replica leader = fixture.awaitLeader();
    long endMillis = fixture.simulation.getTimeMillis() + 600;
    dropGatewayLinkWhile(leader, () -> fixture.simulation.getTimeMillis() < endMillis);
    fixture.runForMillis(5_000);

    assertEquals(leader, fixture.awaitLeader());
  }

  private void dropGatewayLinkWhile(DispatchFixture.Replica replica, BooleanSupplier isDown) {
    Set<NodeId> ends = Set.of(replica.environment().getNodeId(), NodeId.of(NodeRole.GATEWAY, 0));
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (source, destination, _) ->
                !(ends.contains(source) && ends.contains(destination) && isDown.getAsBoolean()));
  }

  private void isolateGateway() {
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
  }
}
