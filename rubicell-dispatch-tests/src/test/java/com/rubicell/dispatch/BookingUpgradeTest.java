package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.InstructionState;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.NodeId;
import com.rubicell.settlement.Ruleset;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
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
  void acceptsOnlyCeasesUntilTheSecondVersionStarts() {
    String detail =
        fixture
            .requireRefused(
                RefusalReason.UNSUPPORTED_BY_RULESET,
                cluster.createRequest("early", 1_000, "north"))
            .detail();
    assertTrue(detail.contains("ends at 2027-01-01T00:00:30Z"), detail);
    assertEquals(
        List.of("active", "first", "second", "third"),
        cluster
            .requireAccepted(fixture.createCease("cease", fixture.getNowMillis(), "north"))
            .ids()
            .instructionIds());
    fixture.assertNorthPowerAt(25, 0);
    fixture.runUntil(31);
    cluster.requireAccepted(cluster.createRequest("later", 1_000, "north"));
  }

  /** The last stored booking ends at 110 s. */
  @Test
  void reachesTheNewestVersionAfterTheStoredBookings() {
    fixture.runUntil(31);
    long firstPeriod = Simulation.START_TIME_MILLIS / 1000 / DispatchFixture.PERIOD_SECONDS;
    assertEquals(
        List.of("1 pay-as-instructed/2", "4 pay-as-instructed/5"),
        cluster
            .runQuery(new DispatchRequest.ListRulesets(), DispatchReply.Rulesets.class)
            .rulesets()
            .stream()
            .skip(1)
            .map(
                entry ->
                    (entry.effectivePeriod() - firstPeriod)
                        + " "
                        + Ruleset.parseCanonical(entry.canonicalJson()).version())
            .toList());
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
