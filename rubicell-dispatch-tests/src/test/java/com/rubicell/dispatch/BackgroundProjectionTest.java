package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.SpanInstruction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The region north has 20 bookings, and each background task of the leader takes 600 ms. */
class BackgroundProjectionTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @BeforeEach
  void bookRegion() {
    for (int i = 0; i < 20; i++) {
      fixture.bookNorth("block-" + i, 600 + 60 * i, 660 + 60 * i, 100);
    }
    cluster.awaitLeader().environment().setBackgroundDelayNanos(600_000_000);
  }

  @Test
  void acceptsAnInstructionDuringACapacityQuery() {
    var reply = new CompletableFuture<Optional<DispatchReply.FleetStatus>>();
    cluster.client.sendQuery(
        new DispatchRequest.GetFleet(60, Optional.of(fixture.originMillis + 7_200_000)),
        DispatchReply.FleetStatus.class,
        reply::complete);
    cluster.runForMillis(50);
    fixture.dispatchNow("urgent", 10, 1_000, "north");
    assertFalse(reply.isDone());
    assertEquals(
        50_000,
        cluster.awaitResult(reply).orElseThrow().regions().getFirst().exportCapacityWatts());
  }

  @Test
  void letsOnlyOtherRegionsPassABookingThatIsBeingDivided() {
    CompletableFuture<Outcome> booking = startBooking(10_000);
    CompletableFuture<Outcome> sameRegion =
        cluster.startSubmission(cluster.createRequest("same", 1_000, "north"), Optional.empty());
    CompletableFuture<Outcome> successor =
        cluster.startSubmission(cluster.createRequest("next", 1_000, "south"), Optional.of("same"));
    cluster.runForMillis(200);
    assertFalse(sameRegion.isDone() || successor.isDone());
    long bookingIndex = assertInstanceOf(Accepted.class, cluster.awaitResult(booking)).index();
    long sameIndex = assertInstanceOf(Accepted.class, cluster.awaitResult(sameRegion)).index();
    long nextIndex = assertInstanceOf(Accepted.class, cluster.awaitResult(successor)).index();
    assertTrue(bookingIndex < sameIndex && sameIndex < nextIndex);

    booking = startBooking(20_000);
    fixture.dispatchNow("other", 10, 1_000, "south");
    assertFalse(booking.isDone());
    assertInstanceOf(Accepted.class, cluster.awaitResult(booking));
  }

  @Test
  void dividesABookingAgainIfACancellationTakesItsEnergyMeanwhile() {
    fixture.bookNorth("import", 2_000, 2_000 + BookingFixture.HOUR, -40_000);
    CompletableFuture<Outcome> booking = startBooking(50_000);
    fixture.cancelInstruction("import");
    assertFalse(booking.isDone());
    assertEquals(
        RefusalReason.INSUFFICIENT_CAPACITY,
        assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(booking)).reason());
  }

  @Test
  void givesSetpointsToABatteryThatIsEnrolledDuringTheDivision() {
    CompletableFuture<Outcome> booking = startBooking(10_000);
    cluster.importRows(
        List.of(new FleetImportPart.Row("late", "north", new BatteryRating(1, 1, 1, ""))), false);
    assertFalse(booking.isDone());
    assertInstanceOf(Accepted.class, cluster.awaitResult(booking));
    SpanInstruction entry =
        cluster.readEntries().stream()
            .flatMap(each -> DispatchEntry.decode(each).stream())
            .filter(SpanInstruction.class::isInstance)
            .map(SpanInstruction.class::cast)
            .toList()
            .getLast();
    assertEquals(
        cluster.listRegions().getFirst().countBatteries(),
        IntColumn.countValues(entry.instruction().regions().getFirst().columns().getFirst()));
  }

  @Test
  void dividesABookingAgainIfItsBatteriesAreExcludedMeanwhile() {
    CompletableFuture<Outcome> booking = startBooking(30_000);
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test",
            DispatchRequest.BatteryAction.EXCLUDE,
            IntStream.range(1, 10).mapToObj(i -> "north-" + i).toList()));
    assertFalse(booking.isDone());
    assertEquals(
        RefusalReason.INSUFFICIENT_CAPACITY,
        assertInstanceOf(DispatchReply.Refused.class, cluster.awaitResult(booking)).reason());
  }

  /** Only a restriction in the booking's own region causes a second division. */
  @ParameterizedTest
  @CsvSource({"south-0, 700", "north-0, 2000"})
  void acceptsABookingDuringAStreamOfRestrictions(String batteryId, long maxMillis) {
    long startMillis = fixture.getNowMillis();
    CompletableFuture<Outcome> booking = startBooking(10_000);
    for (int i = 0; !booking.isDone(); i++) {
      var optOut =
          new Restriction(
              "away-" + i,
              "",
              List.of(batteryId),
              Optional.empty(),
              startMillis + 3_600_000,
              Optional.of(0),
              Optional.of(0),
              Optional.empty());
      var _ =
          cluster.startCommand(
              cluster.client,
              new DispatchRequest.Append(
                  new RestrictionAddition("administrator:test", List.of(optOut))));
      cluster.runForMillis(50);
    }
    assertInstanceOf(Accepted.class, booking.join());
    assertTrue(fixture.getNowMillis() - startMillis <= maxMillis);
  }

  private CompletableFuture<Outcome> startBooking(long watts) {
    CompletableFuture<Outcome> outcome =
        cluster.startSubmission(
            fixture.createBooking("booking-" + watts, 7_200, 14_400, watts, "north"),
            Optional.empty());
    cluster.runForMillis(50);
    return outcome;
  }
}
