package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that are still being committed must not delay a booking's start. */
class BookingStartTest {
  private final BookingFixture fixture = new BookingFixture();

  @Test
  void startsDuringCancellationsInAnotherRegion() {
    fixture.cluster.requireAccepted(fixture.createBooking("distant", 900, 910, 1_000, "south"));
    assertStartsDuring(i -> new CancellationRequest("c" + i, fixture.getNowMillis(), "distant"));
  }

  @Test
  void startsDuringRepeatedCancellationsOfItsPredecessor() {
    fixture.dispatchNow("active", 60, 1_000, "north");
    assertStartsDuring(i -> new CancellationRequest("c" + i, fixture.getNowMillis(), "active"));
  }

  @Test
  void reportsAMissedBookingInAnIdleJournal() {
    // Starts are checked every 20 ms, so at most one of these is started.
    for (int offsetMillis : new int[] {3_000, 3_007}) {
      fixture.cluster.requireAccepted(
          new InstructionRequest(
              "b" + offsetMillis,
              fixture.getNowMillis(),
              List.of("north"),
              0,
              Optional.of(fixture.originMillis + offsetMillis),
              new int[] {0, 1},
              new long[] {1_000, 1_000}));
    }
    fixture.runUntil(4);
    assertInstanceOf(
        DispatchEvent.InstructionsUnsent.class, fixture.cluster.listEvents().getLast().event());
  }

  @Test
  void startsDuringDistantBookingsInItsRegion() {
    assertStartsDuring(i -> fixture.createBooking("b" + i, 900, 910, 1_000, "north"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9, 12, 15, 18})
  void doesNotRestartAnInstructionThatACeaseEndedDuringAnOutage(int extraOutageMillis) {
    assertStaysStoppedAfterOutage(extraOutageMillis, "north");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 15})
  void doesNotRestartAnInstructionBeyondTheBatteriesOfOneTurn(int extraOutageMillis) {
    fixture.cluster.importRegion("north", 200_000, DispatchFixture.RATING);
    assertStaysStoppedAfterOutage(extraOutageMillis, "north", "south");
  }

  private void assertStaysStoppedAfterOutage(int extraOutageMillis, String... regionIds) {
    DispatchFixture cluster = fixture.cluster;
    int startSecond = (int) ((fixture.getNowMillis() - fixture.originMillis) / 1000);
    fixture.dispatchNow("displaced", 600, 8_000, regionIds);
    cluster.requireAccepted(
        fixture.createRequest(
            "stop", startSecond + 5, fixture.createCease("c", 1).getPoints(), regionIds));
    fixture.runUntil(startSecond + 3);
    assertEquals(8_000, cluster.sumPowerWatts(""));
    cluster.getReplicas().forEach(replica -> replica.environment().crash());
    cluster.runForMillis(20_000 + extraOutageMillis);
    assertEquals(0, cluster.sumPowerWatts(""));

    cluster
        .getReplicas()
        .forEach(
            replica -> cluster.startReplica(replica.environment().getNodeId(), replica.disk()));

    assertFalse(
        cluster.simulation.tryRunUntil(
            () -> cluster.sumPowerWatts("") != 0, Duration.ofSeconds(5)));
    fixture.dispatchNow("next", 600, 1_000, "north");
  }

  private void assertStartsDuring(IntFunction<OperatorRequest> requestFactory) {
    long startMillis = fixture.bookNorth("due", 3, 60, 8_000).startMillis();
    fixture.cluster.runForMillis(startMillis - 50 - fixture.getNowMillis());
    for (int i = 0; fixture.getNowMillis() < startMillis + 250; i++) {
      fixture.cluster.client.submitInstruction(
          new DispatchRequest.Submit("operator:test", requestFactory.apply(i), Optional.empty()),
          _ -> {});
      fixture.cluster.simulation.runFor(Duration.ofNanos(200_000));
    }
    assertEquals(8_000, fixture.cluster.sumPowerWatts("north"));
  }
}
