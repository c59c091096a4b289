package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.RestrictionsAdded;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void repeatedBatchDoesNotStartAnInstructionWhoseCancellationPassedIt() {
    fillDisks();
    InstructionRequest export = fixture.createRequest("export", 10_000, "north");
    var first = fixture.startSubmission(export, Optional.empty());
    var cancellation = new CompletableFuture<DispatchReply.Outcome>();
    fixture.client.submitInstruction(
        new DispatchRequest.Submit(
            "operator:test",
            new CancellationRequest("stop", export.issuedAtMillis(), "export"),
            Optional.of("export"),
            100,
            List.of("export"),
            Optional.empty(),
            /* precedesTarget= */ false),
        cancellation::complete);
    assertRefused(RefusalReason.OVERLOADED, fixture.awaitResult(first));
    assertRefused(RefusalReason.UNKNOWN_INSTRUCTION, fixture.awaitResult(cancellation));

    fixture.getReplicas().forEach(replica -> replica.disk().setFreeBytes(1L << 40));
    fixture.runForMillis(1_500);

    assertRefused(RefusalReason.OUT_OF_ORDER, fixture.submitRequest(export));
  }

  @Test
  void takesARestrictionWhileBatteriesRun() {
    fixture.requireAccepted(fixture.createRequest("export", 50_000, "north"));
    fillDisks(400_000);
    var optOut =
        new Restriction(
            "away",
            "",
            List.of("north-0"),
            Optional.empty(),
            fixture.simulation.getTimeMillis() + 3_600_000,
            Optional.of(0),
            Optional.of(0),
            Optional.empty());

    assertInstanceOf(
        RestrictionsAdded.class,
        fixture.appendEntry(new RestrictionAddition("administrator:test", List.of(optOut))));
    fixture.runForMillis(500);

    assertEquals(0, fixture.sumPowerWatts("north-0"));
    assertEquals(45_000, fixture.sumPowerWatts("north"));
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
            fixture,
            List::of);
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

  @ParameterizedTest
  @CsvSource({"900000, 2000", "400000, 0"})
  void stopsExportAboveTheOwnersReserve(long freeBytes, int expectedSpareWatts) {
    fixture.importRows(DispatchFixture.createRows("west", 2), false);
    fixture.importRows(
        List.of(
            new FleetImportPart.Row("west-0", "west", DispatchFixture.RATING, Optional.of(4_000))),
        true);
    var inverter = new TestInverter();
    fixture.connectInverter("west-0", inverter);
    fixture.runForMillis(3_000);
    fixture.requireAccepted(fixture.createRequest("export", 2_000, "west"));
    fixture.connectBattery("west-1", 8_000);
    fixture.runForMillis(3_000);
    fillDisks(freeBytes);
    assertEquals(2_000, fixture.sumPowerWatts("west-0"));

    inverter.chargeWattHours = 4_100;
    fixture.runForMillis(3_000);
    for (int second = 0; second < 20; second++) {
      assertEquals(0, fixture.sumPowerWatts("west-0"));
      assertEquals(expectedSpareWatts, fixture.sumPowerWatts("west-1"));
      fixture.runForMillis(1_000);
    }
  }

  private static void assertRefused(RefusalReason expectedReason, DispatchReply.Outcome outcome) {
    assertEquals(expectedReason, assertInstanceOf(DispatchReply.Refused.class, outcome).reason());
  }

  private void fillDisks() {
    fillDisks(900_000);
  }

  private void fillDisks(long freeBytes) {
    fixture.getReplicas().forEach(replica -> replica.disk().setFreeBytes(freeBytes));
    fixture.runForMillis(1_500);
    assertEquals(Admission.DISK_FULL, fixture.awaitLeader().journal().getAdmission());
  }
}
