package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.ExclusionById;
import com.rubicell.protocol.VersionedCodec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
