package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.ExclusionById;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.protocol.VersionedCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExclusionTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  /** A failover can commit one entry without the next. */
  @Test
  void journalsATimedExclusionAsOneEntry() {
    long nextIndex = fixture.awaitLeader().journal().getNextIndex();

    DispatchReply result =
        fixture.runCommand(
            new DispatchRequest.ChangeBatteries(
                "administrator:test",
                DispatchRequest.BatteryAction.EXCLUDE,
                List.of("north-4"),
                Optional.of(fixture.simulation.getTimeMillis() + 5_000)));

    assertEquals(new DispatchReply.Committed(nextIndex, Optional.empty()), result);
  }

  /** Only two small batteries run at 10,200 W, and all four at 1,530 W. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void removesASetpointThatFollowsTheRemainingPeak(int batteryNumber) {
    List<FleetImportPart.Row> rows = new ArrayList<>(DispatchFixture.createRows("west", 20));
    for (int i = 0; i < 4; i++) {
      rows.add(
          new FleetImportPart.Row("small-" + i, "west", new BatteryRating(500, 500, 16_000, "")));
    }
    fixture.importRows(rows, false);
    rows.forEach(row -> fixture.connectBattery(row.batteryId(), 8_000));
    fixture.runForMillis(3_000);
    fixture.requireAccepted(
        new InstructionRequest(
            "steps",
            fixture.simulation.getTimeMillis(),
            List.of("west"),
            0,
            Optional.empty(),
            new int[] {0, 2_000, 3_000, 8_000, 9_000, 20_000},
            new long[] {102_000, 102_000, 10_200, 10_200, 1_530, 1_530}));
    fixture.runForMillis(5_000);
    String batteryId = "small-" + batteryNumber;

    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of(batteryId)));
    fixture.runForMillis(5_000);

    assertEquals(0, fixture.sumPowerWatts(batteryId));
    assertEquals(1_530, fixture.sumPowerWatts("west") + fixture.sumPowerWatts("small"));
  }

  @Test
  void excludesABatteryThatIsEnrolledAfterItsExclusion() {
    var restored = new Fleet(Fleet.Snapshot.EMPTY);
    restored.applyExclusion(
        new ExclusionById("administrator:test", List.of("b"), Optional.of(123L)));
    VersionedCodec<Fleet.Snapshot> codec = VersionedCodec.of(Fleet.Snapshot.class);
    var fleet = new Fleet(codec.decode(codec.encode(restored.captureSnapshot())));

    fleet.applyEnrolment(
        new Enrolment(
            "administrator:test",
            0,
            List.of("north"),
            0,
            Stream.of("a", "b")
                .map(id -> new Enrolment.Battery(id, 0, 0, DispatchFixture.RATING))
                .toList()));

    assertFalse(fleet.getBattery(0).excluded());
    assertTrue(fleet.getBattery(1).excluded());
    assertEquals(Optional.of(123L), fleet.getExclusionTimers().findEndMillis(1));
    assertEquals(List.of(), fleet.captureSnapshot().pendingExclusions());
  }
}
