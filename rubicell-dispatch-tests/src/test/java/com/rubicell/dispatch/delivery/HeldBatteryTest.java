package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.model.battery.StatusExtension;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The battery at offset 3 gets 0 W. Its round trip is 80 ms, and its gateway has it in row 1. */
final class HeldBatteryTest {
  private static final int OFFSET = 3;

  private final DeliveryCluster cluster = new DeliveryCluster(1, 10, 40);
  private final TestBattery battery = cluster.batteries.get(OFFSET);

  @Test
  void idleBatteryIsHeldAndItsLeaseIsRenewed() {
    cluster.runForMillis(3000);
    long index = submitSetpoints(0, /* isHeld= */ true);
    cluster.runForMillis(1000);

    assertFollowsForTwoLeases(index);
    assertEquals(1, battery.receivedSetpointCount);
    assertEquals(
        new DeliveryCounts(10, 0, 0, 0, 0, 0, 0), cluster.awaitLeader().getDelivery(index));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resplitsHoldAndReleaseTheBattery(boolean acceptsContinuations) {
    battery.extension =
        acceptsContinuations ? StatusExtension.CONTINUATIONS_ONLY : StatusExtension.NONE;
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(2000);
    long index = submitSetpoints(0, /* isHeld= */ false);
    cluster.runForMillis(1000);

    submitSetpoints(index, /* isHeld= */ true);
    cluster.runForMillis(1000);
    submitSetpoints(index, /* isHeld= */ true);
    assertFollowsForTwoLeases(index);
    int expectedSetpointCount = acceptsContinuations ? 3 : 4;
    assertEquals(expectedSetpointCount, battery.receivedSetpointCount);

    submitSetpoints(index, /* isHeld= */ false);
    cluster.runForMillis(DeliveryCluster.WINDOW_MILLIS);
    assertEquals(0, battery.getInstructionIndex());
    assertEquals(expectedSetpointCount + 1, battery.receivedSetpointCount);
  }

  @Test
  void heldBatteryIsContinuedUnderANewInstruction() {
    battery.extension = StatusExtension.CONTINUATIONS_ONLY;
    submitSetpoints(0, /* isHeld= */ true);
    cluster.runForMillis(2000);
    long index = submitSetpoints(0, /* isHeld= */ true);
    cluster.runForMillis(1000);

    assertFollowsForTwoLeases(index);
    assertEquals(1, battery.receivedSetpointCount);
    assertEquals(1, cluster.awaitLeader().getDelivery(index).continued());
  }

  @Test
  void batteryStaysHeldOnAnotherGateway() {
    long index = submitSetpoints(0, /* isHeld= */ true);
    cluster.runForMillis(2000);
    battery.connectTo(cluster.gateways.getFirst());

    assertFollowsForTwoLeases(index);
  }

  @Test
  void releaseIsAcknowledgedOnlyAfterTheHoldHasArrived() {
    cluster.batteries.stream()
        .filter(other -> !other.equals(battery))
        .forEach(TestBattery::disconnect);
    cluster.runForMillis(3000);
    submitSetpoints(0, /* isHeld= */ true);
    cluster.runForMillis(20);

    long waitMillis = cluster.awaitAcknowledgement(submitSetpoints(0, /* isHeld= */ false));

    assertTrue(waitMillis >= 40, "waitMillis=" + waitMillis);
  }

  private long submitSetpoints(long instructionIndex, boolean isHeld) {
    var heldOffsets = new BitSet();
    heldOffsets.set(OFFSET, isHeld);
    return cluster
        .awaitLeader()
        .appendCommand(
            new TestReplica.Instruct(
                0, -OFFSET, 3_600_000, instructionIndex, heldOffsets.toByteArray()));
  }

  private void assertFollowsForTwoLeases(long instructionIndex) {
    for (int second = 0; second < 30; second++) {
      assertEquals(instructionIndex, battery.getInstructionIndex(), "second=" + second);
      assertEquals(0, battery.getPowerWatts());
      cluster.runForMillis(1000);
    }
  }
}
