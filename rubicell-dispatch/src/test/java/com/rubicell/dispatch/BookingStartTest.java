package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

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
  void startsDuringDistantBookingsInItsRegion() {
    assertStartsDuring(i -> fixture.createBooking("b" + i, 900, 910, 1_000, "north"));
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
