package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.delivery.gateway.GatewayDelivery;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Every replica has less free space than its reserve, but can still append. */
class FullDiskTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void ceasesWhileItRefusesOtherInstructions() {
    fixture.requireAccepted(fixture.createRequest("export", 10_000, "north"));
    fillDisks();
    assertEquals(10_000, fixture.sumPowerWatts("north"));
    assertEquals(
        RefusalReason.OVERLOADED,
        assertInstanceOf(
                DispatchReply.Refused.class,
                fixture.submitRequest(fixture.createRequest("more", 20_000, "north")))
            .reason());

    fixture.requireAccepted(
        new InstructionRequest(
            "stop",
            fixture.simulation.getTimeMillis(),
            List.of("north"),
            0,
            Optional.empty(),
            new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS},
            new long[2]));
    fixture.runForMillis(500);

    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @Test
  void registersAGateway() {
    fillDisks();
    SimulatedEnvironment environment = fixture.simulation.startNode(NodeId.of(NodeRole.GATEWAY, 1));
    var gateway =
        new GatewayDelivery(
            environment,
            DispatchFixture.SETTINGS,
            new LeaderTracker(environment, DispatchFixture.SETTINGS),
            fixture);
    assertTrue(fixture.simulation.tryRunUntil(gateway::isReady, Duration.ofSeconds(5)));
  }

  @Test
  void journalsWhatASettlerNeedsToFreeTheDisk() {
    fillDisks();
    DispatchClient settler = fixture.startClient(NodeId.of(NodeRole.SETTLER, 0));
    for (DispatchEntry entry :
        List.of(
            new StatementDigest(7, 0, 1, Digest.ZERO), new ArchiveProgress(0, 1, new long[] {1}))) {
      assertInstanceOf(
          DispatchReply.Committed.class,
          fixture
              .awaitResult(fixture.startCommand(settler, new DispatchRequest.Append(entry)))
              .orElseThrow());
    }
  }

  private void fillDisks() {
    fixture.getReplicas().forEach(replica -> replica.disk().setFreeBytes(900_000));
    fixture.runForMillis(1_500);
    assertEquals(Admission.DISK_FULL, fixture.awaitLeader().journal().getAdmission());
  }
}
