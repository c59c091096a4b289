package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Battery 0 is on the first gateway, and battery 1 on the second. An instruction holds its whole
 * region.
 */
final class StragglerTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 400, 20);
  private final TestGateway gateway = cluster.gateways.getFirst();

  @Test
  void gatewayWithLateAnswersIsDeprioritizedUntilTheyEnd() {
    delayAnswers(List.of(gateway));
    assertTrue(isDeprioritized(0));
    assertFalse(isDeprioritized(1));

    cluster.runForMillis(15_000);
    assertFalse(isDeprioritized(0));
  }

  @Test
  void lateAnswersOnAllGatewaysDeprioritizeNone() {
    delayAnswers(cluster.gateways);
    assertFalse(isDeprioritized(0) || isDeprioritized(1));
  }

  @Test
  void stragglerKeepsItsPriorityWhileMostBatteriesAreHeld() {
    cluster.submitInstruction(1, 1000);
    delayAnswers(List.of(gateway));
    assertFalse(isDeprioritized(0));
  }

  @Test
  void stragglerDelaysNoAcknowledgementUntilItGetsAGrantToSend() {
    delayAnswers(List.of(gateway));
    NodeId gatewayId = gateway.environment.getNodeId();
    boolean[] isCutOff = {true};
    cluster
        .simulation
        .getNetwork()
        .addFilter((source, _, _) -> !isCutOff[0] || !source.equals(gatewayId));
    cluster.batteries.getFirst().delayMillis = 30;
    int receivedCount = cluster.batteries.getFirst().receivedSetpointCount;
    cluster.runForMillis(20);

    assertEquals(0, cluster.awaitAcknowledgement(cluster.submitInstruction(0, 2000)));
    cluster.runForMillis(60);
    assertEquals(0, cluster.awaitAcknowledgement(cluster.submitInstruction(0, 3000)));
    cluster.runForMillis(60);
    assertEquals(receivedCount, cluster.batteries.getFirst().receivedSetpointCount);
    isCutOff[0] = false;
    cluster.runForMillis(500);
    cluster.assertRegionFollows(0, 3000);
  }

  /** Delays the answers to every second instruction. */
  private void delayAnswers(List<TestGateway> gateways) {
    cluster.runForMillis(8000);
    for (int watts = 1; watts <= 8; watts++) {
      int lagMillis = watts % 2 * 80;
      gateways.forEach(each -> each.inputLagMillis = lagMillis);
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(300);
    }
  }

  private boolean isDeprioritized(int offset) {
    return RegionAvailability.getLinkClass(cluster.awaitLeader().getAvailability(0)[offset])
        == RegionAvailability.DEPRIORITIZED_LINK_CLASS;
  }
}
