package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.KnownIssue;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node without CPU time reads its input late. */
class CpuStarvationTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void instructionAtTheStartOfAStallIsRefusedOrSentInThreeSeconds() {
    delayInput(NodeId.of(NodeRole.GATEWAY, 0));
    fixture.runForMillis(1_000);
    var outcome = fixture.submitRequest(fixture.createRequest("a", 1_000, "north"));
    fixture.runForMillis(3_000);
    KnownIssue.expectFailure(
        "an instruction is accepted in the first 2 s in which no gateway can send",
        () ->
            assertTrue(outcome instanceof DispatchReply.Refused || fixture.sumPowerWatts("") > 0));
  }

  @Test
  void acknowledgementThroughAFailoverTakesAtMostHalfASecond() {
    delayInput(NodeId.of(NodeRole.GATEWAY, 0));
    delayInput(DispatchFixture.API);
    fixture.runForMillis(400);
    fixture.awaitLeader().environment().crash();
    var request = fixture.createRequest("a", 1_000, "north");
    assertInstanceOf(DispatchReply.Accepted.class, fixture.submitRequest(request));
    long elapsedMillis = fixture.simulation.getTimeMillis() - request.issuedAtMillis();
    KnownIssue.expectFailure(
        "without idle CPU, an acknowledgement takes over 500 ms",
        () -> assertTrue(elapsedMillis <= 500, "elapsedMillis=" + elapsedMillis));
  }

  private void delayInput(NodeId destination) {
    for (NodeId replica : DispatchFixture.SETTINGS.getDispatchReplicas()) {
      fixture.simulation.getNetwork().setLinkDelay(replica, destination, Duration.ofMillis(250));
    }
  }
}
