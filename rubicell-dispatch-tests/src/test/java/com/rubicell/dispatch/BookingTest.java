package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.InstructionState;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.Span;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BookingTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @Test
  void bookingSurvivesShortInstructionAndFailover() {
    fixture.bookNorth("booking", 20, 30, 10_000);
    assertEquals(Map.of(), listDisplaced(fixture.dispatchNow("short", 2, 1_000)));
    assertEquals(
        Set.of("short"), listDisplaced(fixture.dispatchNow("zero-for-one-second", 1, 0)).keySet());
    assertEquals(InstructionState.SCHEDULED, fixture.fetchState("booking"));
    cluster.awaitLeader().environment().crash();
    fixture.assertNorthPowerAt(19, 0);
    fixture.assertNorthPowerAt(21, 10_000);
    assertEquals(InstructionState.ACTIVE, fixture.fetchState("booking"));
    fixture.assertNorthPowerAt(31, 0);
    assertEquals(InstructionState.COMPLETED, fixture.fetchState("booking"));
  }

  @Test
  void amendmentDisplacesOnlyItsOwnSpan() {
    fixture.bookNorth("third", 30, 40, 3_000);
    fixture.bookNorth("second", 20, 30, 2_000);
    fixture.bookNorth("first", 10, 20, 1_000);
    Accepted amendment = fixture.bookNorth("amendment", 10, 25, 5_000);
    assertEquals(
        Map.of("first", fixture.createSpan(10, 20), "second", fixture.createSpan(20, 25)),
        listDisplaced(amendment));
    assertEquals(InstructionState.SUPERSEDED, fixture.fetchState("first"));
    assertEquals(amendment.index(), fixture.fetchStatus("first").spans().getFirst().cutIndex());
    assertEquals(10, fixture.fetchStatus("first").delivery().superseded());
    fixture.assertNorthPowerAt(24, 5_000);
    fixture.assertNorthPowerAt(26, 2_000);
    fixture.assertNorthPowerAt(31, 3_000);
  }

  @Test
  void tailOfRampKeepsItsOriginalTimes() {
    cluster.requireAccepted(
        fixture.createRequest(
            "ramp", 10, new ProfilePoints(new int[] {0, 20_000}, new long[] {0, 20_000}), "north"));
    fixture.bookNorth("head", 5, 20, -1_000);
    fixture.bookNorth("tail", 28, 40, -1_000);
    assertArrayEquals(
        new long[] {10_000, 18_000}, fixture.fetchNorthSchedule().spans().get(1).level().watts());
    fixture.runUntil(22);
    assertEquals(12_000, (double) cluster.sumPowerWatts("north"), 50);
  }

  @Test
  void cancellationStopsOnlyItsTargetAndIsIdempotent() {
    fixture.dispatchNow("active", 10, 8_000, "north");
    fixture.bookNorth("later", 15, 20, 2_000);
    fixture.assertNorthPowerAt(3, 8_000);
    var request = new CancellationRequest("cancellation", fixture.getNowMillis(), "active");
    var first = (Accepted) fixture.submitRequest(request);
    assertEquals(Set.of("active"), listDisplaced(first).keySet());
    fixture.assertNorthPowerAt(4, 0);
    assertEquals(InstructionState.CANCELLED, fixture.fetchState("active"));
    cluster.awaitLeader().environment().crash();
    var retry = (Accepted) fixture.submitRequest(request);
    assertEquals(first.index(), retry.index());
    assertEquals(listDisplaced(first), listDisplaced(retry));
    assertEquals(Map.of(), listDisplaced(fixture.cancelInstruction("active")));
    fixture.requireRefused(
        RefusalReason.UNKNOWN_INSTRUCTION,
        new CancellationRequest("mistyped", fixture.getNowMillis(), "activ"));
    fixture.assertNorthPowerAt(16, 2_000);
  }

  @Test
  void cancellationRevivesNothing() {
    fixture.dispatchNow("active", 600, 8_000, "north");
    fixture.bookNorth("booking", 10, 20, 2_000);
    fixture.cancelInstruction("booking");
    fixture.assertNorthPowerAt(9, 8_000);
    fixture.assertNorthPowerAt(11, 0);
    fixture.assertNorthPowerAt(25, 0);
    assertEquals(InstructionState.SUPERSEDED, fixture.fetchState("active"));
  }

  @Test
  void ceaseEndsBookings() {
    fixture.bookNorth("booking", 10, 20, 2_000);
    assertEquals(
        Map.of("booking", fixture.createSpan(10, 20)),
        listDisplaced(
            cluster.requireAccepted(fixture.createCease("cease", fixture.getNowMillis()))));
    fixture.assertNorthPowerAt(11, 0);
  }

  @Test
  void regionIsNeverIdleBetweenAdjacentBookings() {
    fixture.bookNorth("first", 2, 10, 50_000);
    fixture.assertNorthPowerAt(3, 50_000);
    for (int second = 10; second < 19; second += 3) {
      fixture.bookNorth("block-" + second, second, second + 3, 50_000);
    }
    while (fixture.getNowMillis() < fixture.originMillis + 18_900) {
      cluster.runForMillis(1);
      assertEquals(50_000, cluster.sumPowerWatts("north"));
    }
    cluster.runForMillis(150);
    assertEquals(0, cluster.sumPowerWatts("north"));
  }

  @Test
  void overlapEndsWhenAdjacentBookingIsCancelled() {
    fixture.bookNorth("first", 2, 10, 5_000);
    fixture.bookNorth("second", 10, 20, 5_000);
    fixture.assertNorthPowerAt(9, 5_000);
    fixture.cancelInstruction("second");
    fixture.assertNorthPowerAt(11, 0);
  }

  @Test
  void passedStartRunsOnlyTheRemainder() {
    fixture.requireRefused(
        RefusalReason.EXPIRED,
        fixture.createBooking("yesterday", -86_400, -84_600, 1_000, "north"));
    // The region could not have delivered the first point.
    InstructionRequest request =
        fixture.createRequest(
            "late", -60, new ProfilePoints(new int[] {0, 80_000}, new long[] {80_000, 0}), "north");
    Accepted accepted = cluster.requireAccepted(request);
    assertEquals(fixture.originMillis + 20_000, accepted.endMillis());
    fixture.runUntil(10);
    assertEquals(10_000, (double) cluster.sumPowerWatts("north"), 50);
    fixture.assertNorthPowerAt(21, 0);
    assertEquals(accepted.index(), cluster.requireAccepted(request).index());
  }

  @Test
  void refusesInstructionThatCeaseOfEqualIssueTimeOvertook() {
    InstructionRequest delayed = cluster.createRequest("delayed", 5_000, "north");
    InstructionRequest earlierInChain = cluster.createRequest("earlier", 5_000, "north");
    InstructionRequest follower = cluster.createRequest("follower", 1_000, "north");
    assertInstanceOf(
        Accepted.class,
        cluster.awaitResult(
            cluster.startSubmission(
                fixture.createCease("cease", delayed.issuedAtMillis(), "north"),
                Optional.of("delayed"))));
    cluster.awaitLeader().environment().crash();
    assertInstanceOf(
        Accepted.class,
        cluster.awaitResult(cluster.startSubmission(follower, Optional.of("cease"))));
    var refused =
        (DispatchReply.Refused)
            cluster.awaitResult(cluster.startSubmission(delayed, Optional.of("earlier")));
    assertEquals(RefusalReason.OUT_OF_ORDER, refused.reason());
    fixture.requireRefused(RefusalReason.OUT_OF_ORDER, earlierInChain);
    fixture.assertNorthPowerAt(5, 1_000);
  }

  @Test
  void ceaseSkipsOnlyRegionWithLaterInstruction() {
    fixture.dispatchNow("both", 600, 10_000);
    fixture.runUntil(3);
    InstructionRequest cease =
        fixture.createCease("cease", fixture.getNowMillis() - 10, "north", "south");
    fixture.dispatchNow("later", 600, 2_000, "north");
    assertArrayEquals(
        new int[] {0}, cluster.requireAccepted(cease).change().skippedRegionIndexes());
    fixture.assertNorthPowerAt(5, 2_000);
    assertEquals(0, cluster.sumPowerWatts("south"));
  }

  @Test
  void fullScheduleRefusesOnlyABookedCeaseThatHasNothingToStop() {
    int lastSecond = 1000 + InstructionDecision.MAX_REGION_SPAN_COUNT;
    for (int second = 1001; second < lastSecond; second++) {
      cluster.requireAccepted(createBookedCease("cease-" + second, second));
    }
    fixture.bookNorth("block", lastSecond, lastSecond + 10, 1_000);

    fixture.requireRefused(
        RefusalReason.TOO_MANY_UNEXPIRED, createBookedCease("after", lastSecond + 10));
    cluster.requireAccepted(createBookedCease("during", lastSecond + 5));
  }

  private InstructionRequest createBookedCease(String id, int startSecond) {
    return fixture.createRequest(
        id, startSecond, new ProfilePoints(new int[] {0, 1000}, new long[2]), "north");
  }

  @Test
  void fullScheduleRefusesOnlyAdditionalBookings() {
    int endSecond = 1000 + InstructionDecision.MAX_REGION_SPAN_COUNT;
    for (int second = 1000; second < endSecond; second++) {
      fixture.bookNorth("block-" + second, second, second + 1, 10);
    }
    fixture.requireRefused(
        RefusalReason.TOO_MANY_UNEXPIRED,
        fixture.createBooking("additional", endSecond, endSecond + 1, 10, "north"));
    fixture.bookNorth("amendment", 1000, 1001, 20);
    fixture.dispatchNow("now", 10, 1_000, "north");
    fixture.cancelInstruction("now");
    assertEquals(
        InstructionDecision.MAX_REGION_SPAN_COUNT,
        listDisplaced(cluster.requireAccepted(fixture.createCease("cease", fixture.getNowMillis())))
            .size());
  }

  @Test
  void conflictNamesFirstCaller() {
    fixture.bookNorth("id", 10, 20, 1_000);
    String detail =
        fixture
            .requireRefused(
                RefusalReason.ID_CONFLICT, fixture.createBooking("id", 10, 20, 2_000, "north"))
            .detail();
    assertTrue(detail.endsWith("by operator:test"), detail);
    assertEquals(
        "operator:test", ((DispatchEvent.Decision) fixture.fetchStatus("id").event()).caller());
  }

  private static Map<String, Span> listDisplaced(Accepted accepted) {
    return accepted.change().displaced().stream()
        .collect(
            Collectors.toMap(
                displaced ->
                    accepted.ids().findInstructionId(displaced.instructionIndex()).orElseThrow(),
                ScheduleChange.Displacement::span));
  }
}
