package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.testkit.KnownIssue;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsableEnergyTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  /** The battery can move 25 Wh, of which 20 Wh count as usable. The instruction takes 19 Wh. */
  @ParameterizedTest
  @CsvSource({"25, 1000", "135, -1000"})
  void deliversAllTheEnergyThatItAccepts(int chargeWattHours, int watts) {
    var rating = new BatteryRating(1_000, 1_000, 160, "");
    cluster.importRows(List.of(new FleetImportPart.Row("west-0", "west", rating)), false);
    var inverter = new TestInverter();
    inverter.chargeWattHours = chargeWattHours;
    cluster.connectInverter("west-0", inverter);
    fixture.runUntil(40);
    boolean isAccepted =
        cluster.submitRequest(fixture.createBooking("all", 40, 108, watts, "west"))
            instanceof DispatchReply.Accepted;
    long storedJoules = chargeWattHours * 3600L;
    for (int second = 41; second < 108; second++) {
      fixture.runUntil(second);
      storedJoules -= cluster.sumPowerWatts("west");
      inverter.chargeWattHours = (int) (storedJoules / 3600);
    }

    KnownIssue.expectFailure(
        "a battery stops at its last charge level, whose energy was accepted",
        () -> assertEquals(isAccepted ? watts : 0, cluster.sumPowerWatts("west")));
  }
}
