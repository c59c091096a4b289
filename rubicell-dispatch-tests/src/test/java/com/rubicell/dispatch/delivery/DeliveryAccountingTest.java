package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class DeliveryAccountingTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 10, 9);

  @Test
  void classifiesEverySetpoint() {
    cluster.batteries.get(0).disconnect();
    cluster.batteries.get(1).isReachable = false;
    long firstIndex = cluster.submitInstruction(0, 1000);
    cluster.awaitAcknowledgement(firstIndex);
    // An acknowledgement can precede the fan-out.
    cluster.simulation.runUntil(
        () -> cluster.gateways.stream().mapToInt(each -> each.recipientIndexes.size()).sum() == 9,
        Duration.ofMillis(2));
    long secondIndex = cluster.submitInstruction(0, 2000);
    long thirdIndex = cluster.submitInstruction(0, 3000);
    cluster.runForMillis(3700);

    for (TestReplica replica : cluster.replicas) {
      assertEquals(new DeliveryCounts(8, 0, 1, 1, 0, 0, 0), replica.getDelivery(firstIndex));
      assertEquals(new DeliveryCounts(0, 9, 1, 0, 0, 0, 0), replica.getDelivery(secondIndex));
      assertEquals(new DeliveryCounts(8, 0, 0, 0, 2, 0, 0), replica.getDelivery(thirdIndex));
    }
  }

  @Test
  void countsBatteryOnceWhenTwoGatewaysDeliverToIt() {
    long index = cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1000, 3000));
    cluster.runForMillis(1500);
    cluster.batteries.get(0).connectTo(cluster.gateways.get(1));
    cluster.runForMillis(2000);

    assertEquals(2, cluster.batteries.get(0).receivedSetpointCount);
    assertEquals(
        new DeliveryCounts(10, 0, 0, 0, 0, 0, 0), cluster.awaitLeader().getDelivery(index));
  }

  @Test
  void setpointsOfFailedGatewayAreUnconfirmed() {
    long index = cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1000, 2000));
    cluster.awaitAcknowledgement(index);
    cluster.gateways.get(0).environment.crash();
    cluster.runForMillis(1000);
    cluster.awaitLeader().environment.pause();
    cluster.runForMillis(2000);

    assertEquals(new DeliveryCounts(5, 0, 0, 5, 0, 0, 0), cluster.awaitLeader().getDelivery(index));
  }

  @Test
  void finalResultsOfDeregisteredGatewaySurviveElection() {
    cluster.batteries.get(1).isReachable = false;
    long index = cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1000, 100));
    cluster.runForMillis(220);
    cluster.gateways.get(0).environment.crash();
    cluster.runForMillis(700);
    cluster.awaitLeader().environment.pause();
    cluster.runForMillis(3000);

    assertEquals(new DeliveryCounts(9, 0, 0, 1, 0, 0, 0), cluster.awaitLeader().getDelivery(index));
  }

  @Test
  void resultsSurviveLeaderThatFailsBeforeJournalingThem() {
    long index = cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1000, 2000));
    cluster.runForMillis(500);
    cluster.awaitLeader().environment.pause();
    cluster.runForMillis(2000);

    assertEquals(
        new DeliveryCounts(10, 0, 0, 0, 0, 0, 0), cluster.awaitLeader().getDelivery(index));
  }
}
