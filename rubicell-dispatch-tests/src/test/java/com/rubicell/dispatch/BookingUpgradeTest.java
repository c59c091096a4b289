package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.InstructionState;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/**
 * Starts on the disks that format version 1 wrote in the first 8 s of a {@link DispatchFixture}.
 * Their snapshot has these bookings for north, in seconds: "active" (5 to 600, 1 kW), "first" (20
 * to 40, 2 kW), "erased" (200 to 210) and "second" (50 to 70, 3 kW). The log after it has "third"
 * (80 to 90, 4 kW), and "south" (100 to 110, 5 kW) for that region. The fixture is never rewritten.
 */
class BookingUpgradeTest {
  private final DispatchFixture cluster = startOnStoredDisks();
  private final BookingFixture fixture = new BookingFixture(cluster, Simulation.START_TIME_MILLIS);

  @Test
  void runsOpenBookingsThroughChangeOfRule() {
    assertEquals(
        List.of(
            fixture.createSpan(5, 20),
            fixture.createSpan(20, 40),
            fixture.createSpan(50, 70),
            fixture.createSpan(80, 90)),
        fixture.fetchNorthSchedule().spans().stream()
            .map(DispatchReply.ScheduledSpan::span)
            .toList());
    assertEquals(InstructionState.SUPERSEDED, fixture.fetchState("erased"));
    fixture.publishSecondVersion();
    fixture.requireRefused(
        RefusalReason.UNSUPPORTED_BY_RULESET,
        new CancellationRequest("too-early", fixture.getNowMillis(), "third"));
    fixture.assertNorthPowerAt(19, 1_000);
    fixture.assertNorthPowerAt(35, 2_000);
    fixture.dispatchNow("stress", 20, 7_000, "north");
    fixture.cancelInstruction("third");
    fixture.assertNorthPowerAt(54, 7_000);
    fixture.assertNorthPowerAt(57, 3_000);
    fixture.assertNorthPowerAt(85, 0);
    fixture.runUntil(105);
    assertEquals(5_000, cluster.sumPowerWatts("south"));
    fixture.assertNorthPowerAt(205, 0);
  }

  @Test
  void firstVersionReportsBookingsThatItErases() {
    assertEquals(
        List.of("active", "first", "second", "third"),
        fixture.dispatchNow("short", 2, 1_000, "north").ids().instructionIds());
    fixture.assertNorthPowerAt(25, 0);
  }

  @Test
  void firstVersionNamesRegionInWhichCeaseIsOutOfOrder() {
    InstructionRequest cease = fixture.createCease("cease", fixture.getNowMillis() - 10);
    fixture.dispatchNow("later", 60, 1_000, "south");
    String detail = fixture.requireRefused(RefusalReason.OUT_OF_ORDER, cease).detail();
    assertTrue(detail.startsWith("region south"), detail);
  }

  @Test
  void repeatsTheOutcomeOfAZeroPowerSecondThatWasStoredAsACease() {
    InstructionRequest stored = fixture.createCease("stop", fixture.getNowMillis(), "north");
    InstructionRequest repeated =
        InstructionRequest.createConstant(
            "stop", stored.issuedAtMillis(), List.of("north"), 0, 0, 1);
    assertEquals(
        cluster.requireAccepted(stored).requestDigest(),
        cluster.requireAccepted(repeated).requestDigest());
  }

  @Test
  void firstVersionAcceptsCeaseWhenCarriedStateIsFull() {
    cluster.importRows(
        IntStream.range(2, 1_000)
            .mapToObj(i -> DispatchFixture.createRows("region" + i, 1).getFirst())
            .toList(),
        false);
    assertTrue(
        fillCarriedState(InstructionRequest.MAX_DURATION_MILLIS).contains("ends within 1800 s"));
    assertFalse(fillCarriedState(600_000).contains("except"));
    cluster.requireAccepted(fixture.createCease("cease", fixture.getNowMillis()));
  }

  /** Submits fleet-wide profiles until one is refused, and returns the refusal's detail. */
  private String fillCarriedState(int durationMillis) {
    IntFunction<InstructionRequest> createRequest =
        i ->
            new InstructionRequest(
                durationMillis + "-" + i,
                fixture.getNowMillis(),
                List.of(),
                0,
                Optional.empty(),
                new int[] {0, 1, 2, 3, 4, 5, 6, durationMillis},
                new long[8]);
    int index = 0;
    while (index < 1_000
        && fixture.submitRequest(createRequest.apply(index)) instanceof DispatchReply.Accepted) {
      index++;
    }
    return fixture
        .requireRefused(RefusalReason.TOO_MANY_UNEXPIRED, createRequest.apply(index + 1))
        .detail();
  }

  private static DispatchFixture startOnStoredDisks() {
    var simulation = new Simulation(1);
    simulation.runFor(Duration.ofSeconds(8));
    var started = new DispatchFixture(simulation, BookingUpgradeTest::copyStoredFiles);
    for (String regionId : List.of("north", "south")) {
      DispatchFixture.createRows(regionId, 10)
          .forEach(row -> started.connectBattery(row.batteryId(), 8_000));
    }
    started.runForMillis(3_000);
    return started;
  }

  private static void copyStoredFiles(NodeId nodeId, SimulatedDisk disk) {
    String prefix = nodeId + "/";
    try (var archive =
        new ZipInputStream(
            BookingUpgradeTest.class.getResourceAsStream("/bookings-format-1.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (!entry.isDirectory() && entry.getName().startsWith(prefix)) {
          disk.writeDurably(
              entry.getName().substring(prefix.length()), 0, List.of(archive.readAllBytes()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    disk.syncDirectory();
  }
}
