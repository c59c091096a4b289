package com.rubicell.dispatch;

import static com.rubicell.dispatch.BookingFixture.HOUR;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RefusalReason;
import org.junit.jupiter.api.Test;

/** The {@code available_w} in the refusal of a ramp over two regions. */
class RefusedRampTest {
  private final BookingFixture fixture = new BookingFixture();

  /** The ramp replaces the second half of an import whose energy the later bookings need. */
  @Test
  void acceptsARampToTheAvailablePowerOfItsRefusal() {
    fixture.bookNorth("import", HOUR, 3 * HOUR, -13_000);
    fixture.cluster.requireAccepted(
        fixture.createBooking("export", 3 * HOUR, 6 * HOUR, 26_000, "north", "south"));
    fixture.bookNorth("last", 7 * HOUR, 10 * HOUR, 16_000);
    long availableWatts =
        fixture
            .requireRefused(RefusalReason.INSUFFICIENT_CAPACITY, createRamp("excessive", 1_000_000))
            .availableWatts();
    assertTrue(availableWatts > 0, "availableWatts=" + availableWatts);

    Outcome outcome = fixture.submitRequest(createRamp("available", availableWatts));

    assertInstanceOf(Accepted.class, outcome, "a ramp to " + availableWatts + " W got " + outcome);
  }

  /** The region can export 50 kW and import 40 kW. */
  @Test
  void statesTheDirectionOfWhichTheLeastPartIsAvailable() {
    var points = new ProfilePoints(new int[] {0, 60_000}, new long[] {60_000, -80_000});
    assertEquals(
        -40_000,
        fixture
            .requireRefused(
                RefusalReason.INSUFFICIENT_CAPACITY,
                fixture.createRequest("both", 600, points, "north"))
            .availableWatts());
  }

  private InstructionRequest createRamp(String id, long peakWatts) {
    var points = new ProfilePoints(new int[] {0, 1000 * HOUR}, new long[] {0, peakWatts});
    return fixture.createRequest(id, 2 * HOUR, points, "north", "south");
  }
}
