package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.Admission;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.model.dispatch.RegionAvailability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateway 0, which holds the 100 batteries with even indexes, has just been killed. */
final class GatewayLossTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 100, 5);

  GatewayLossTest() {
    cluster.runForMillis(10_000);
    cluster.gateways.getFirst().environment.crash();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 2_400})
  void batteriesAreOfflineAsTheirLeasesEnd(int failoverMillis) {
    for (int millis = 0; millis < 15_000; millis += 100) {
      if (millis == failoverMillis) {
        cluster.awaitLeader().environment.pause();
      }
      cluster.runForMillis(100);
      // Leases of 12 to 15 s were renewed up to 3.3 s before the loss.
      long count = countOfflineBatteries();
      assertTrue(millis >= 8_000 || count == 0, "millis=" + millis + " count=" + count);
      assertTrue(millis != 11_500 || Math.abs(count - 50) <= 15, "count=" + count);
    }
    assertEquals(100, countOfflineBatteries());
  }

  @Test
  void remainingBatteriesAreOfflineAfterTheHoldTimeout() {
    IntStream.range(0, 31).forEach(index -> moveBattery(index, 500));
    assertEquals(69, countOfflineBatteries());
  }

  /** The replicas run for a tenth of the time, so 1.3 s have only three ticks. */
  @Test
  void starvedLeaderDeprioritizesTheGatewayByElapsedTime() {
    for (int round = 0; round < 3; round++) {
      cluster.replicas.forEach(replica -> replica.environment.pause());
      cluster.runForMillis(390);
      cluster.replicas.forEach(replica -> replica.environment.resume());
      cluster.runForMillis(40);
    }
    byte[] states = cluster.awaitLeader().getAvailability(0);
    assertEquals(
        RegionAvailability.DEPRIORITIZED_LINK_CLASS, RegionAvailability.getLinkClass(states[0]));
  }

  /** A new leader assumes that the gateway sent every open setpoint, which is 12 MB of bitmaps. */
  @Test
  void deregistrationDoesNotWaitForABacklogOfDeliveryRecords() {
    for (int index = 0; index < 100; index++) {
      cluster.awaitLeader().appendCommand(new TestReplica.WideResplit(1_000_000));
    }
    cluster.runForMillis(50);
    cluster.awaitLeader().environment.pause();
    cluster.awaitLeader();
    cluster.runForMillis(1_100);

    long waitMillis = cluster.awaitAcknowledgement(cluster.submitInstruction(1, 1_000));
    assertTrue(waitMillis <= 20, "waitMillis=" + waitMillis);
  }

  /** The records of 40 MB exceed the bytes that the journal admits at once. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogOfRecordsLosesNoOutcomeAndLeavesRoomForInstructions(boolean hasSecondFailover) {
    int offsetCount = 8_000_000;
    List<Long> indexes = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      indexes.add(cluster.awaitLeader().appendCommand(new TestReplica.WideResplit(offsetCount)));
    }
    cluster.runForMillis(50);
    TestReplica firstLeader = cluster.awaitLeader();
    firstLeader.environment.pause();
    TestReplica leader = cluster.awaitLeader();
    firstLeader.environment.resume();
    cluster.simulation.runUntil(
        () -> {
          assertEquals(Admission.OPEN, leader.journal.getAdmission());
          return leader.closedCounts.containsKey(indexes.get(10));
        },
        Duration.ofSeconds(2));
    if (hasSecondFailover) {
      leader.environment.pause();
    }
    cluster.runForMillis(3_000);

    for (long index : indexes.subList(0, indexes.size() - 1)) {
      DeliveryCounts counts = cluster.awaitLeader().closedCounts.get(index);
      assertEquals(offsetCount, counts.unconfirmed() + counts.applied(), counts.toString());
    }
  }

  private void moveBattery(int index, int durationMillis) {
    cluster.batteries.get(2 * index).connectTo(cluster.gateways.getLast());
    cluster.runForMillis(durationMillis);
  }

  private long countOfflineBatteries() {
    return IntStream.range(0, 200)
        .filter(index -> cluster.getAvailability(index) == RegionAvailability.OFFLINE)
        .count();
  }
}
