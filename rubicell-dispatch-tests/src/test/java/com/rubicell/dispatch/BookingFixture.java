package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.InstructionState;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.Span;
import com.rubicell.testkit.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Adds bookings to a {@link DispatchFixture}. Each of its regions can export 50 kW and 80 kWh, and
 * import 40 kW and 70 kWh. Times are seconds after {@link #originMillis}, the start of a period.
 */
final class BookingFixture {
  static final int HOUR = 3600;

  final DispatchFixture cluster;
  final long originMillis;

  BookingFixture() {
    this(
        DispatchFixture.createWithFleet(3),
        Simulation.START_TIME_MILLIS + DispatchFixture.PERIOD_SECONDS * 1000L);
    runUntil(1);
  }

  BookingFixture(DispatchFixture cluster, long originMillis) {
    this.cluster = cluster;
    this.originMillis = originMillis;
  }

  long getNowMillis() {
    return cluster.simulation.getTimeMillis();
  }

  void runUntil(int second) {
    cluster.runForMillis(originMillis + second * 1000L - getNowMillis());
  }

  Span createSpan(int startSecond, int endSecond) {
    return new Span(originMillis + startSecond * 1000L, originMillis + endSecond * 1000L);
  }

  InstructionRequest createBooking(
      String id, int startSecond, int endSecond, long watts, String... regionIds) {
    return createRequest(
        id,
        startSecond,
        ProfilePoints.createConstant(watts, 1000 * (endSecond - startSecond)),
        regionIds);
  }

  InstructionRequest createRequest(
      String id, int startSecond, ProfilePoints points, String... regionIds) {
    return new InstructionRequest(
        id,
        getNowMillis(),
        List.of(regionIds),
        0,
        Optional.of(originMillis + startSecond * 1000L),
        points.offsetsMillis(),
        points.watts());
  }

  InstructionRequest createCease(String id, long issuedAtMillis, String... regionIds) {
    return new InstructionRequest(
        id,
        issuedAtMillis,
        List.of(regionIds),
        0,
        Optional.empty(),
        new int[] {0, 1000},
        new long[2]);
  }

  Accepted bookNorth(String id, int startSecond, int endSecond, long watts) {
    return cluster.requireAccepted(createBooking(id, startSecond, endSecond, watts, "north"));
  }

  Accepted dispatchNow(String id, int durationSeconds, long watts, String... regionIds) {
    return cluster.requireAccepted(
        InstructionRequest.createConstant(
            id, getNowMillis(), List.of(regionIds), 0, watts, durationSeconds));
  }

  DispatchReply.Outcome submitRequest(OperatorRequest request) {
    var outcome = new CompletableFuture<DispatchReply.Outcome>();
    cluster.client.submitInstruction(
        new DispatchRequest.Submit("operator:test", request, Optional.empty()), outcome::complete);
    return cluster.awaitResult(outcome);
  }

  Accepted cancelInstruction(String targetId) {
    return assertInstanceOf(
        Accepted.class,
        submitRequest(
            new CancellationRequest("cancel-" + getNowMillis(), getNowMillis(), targetId)));
  }

  Refused requireRefused(RefusalReason expectedReason, OperatorRequest request) {
    Refused refused = assertInstanceOf(Refused.class, submitRequest(request));
    assertEquals(expectedReason, refused.reason(), refused.detail());
    return refused;
  }

  EventStatus fetchStatus(String id) {
    return cluster
        .runQuery(new DispatchRequest.FindOutcome(id), DispatchReply.Events.class)
        .events()
        .getFirst();
  }

  InstructionState fetchState(String id) {
    EventStatus status = fetchStatus(id);
    return InstructionState.computeState(
        status.spans(),
        ((DispatchEvent.InstructionAccepted) status.event()).getSpan().endMillis(),
        getNowMillis());
  }

  DispatchReply.RegionSchedule fetchNorthSchedule() {
    return cluster.runQuery(
        new DispatchRequest.GetSchedule("north"), DispatchReply.RegionSchedule.class);
  }

  void assertNorthPowerAt(int second, long expectedWatts) {
    runUntil(second);
    assertEquals(expectedWatts, cluster.sumPowerWatts("north"), "second " + second);
  }
}
