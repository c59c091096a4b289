package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsableEnergyTest {
  private static final BatteryRating RATING = new BatteryRating(1_000, 1_000, 160, "");

  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  /** A level is 10 Wh, and the battery is one whole level from the last one. */
  @ParameterizedTest
  @CsvSource({"25, 1", "20, 1", "135, -1", "139, -1"})
  void deliversAllTheEnergyThatItAccepts(int chargeWattHours, int sign) {
    TestInverter inverter = connectInverter(chargeWattHours);
    long watts = bookAvailableWatts("west", 40, 108, sign);
    long storedJoules = chargeWattHours * 3600L;
    for (int second = 41; second < 108; second++) {
      fixture.runUntil(second);
      assertEquals(watts, cluster.sumPowerWatts("west"), "second " + second);
      storedJoules -= watts;
      inverter.chargeWattHours = (int) (storedJoules / 3600);
    }
    assertEquals(sign * 10L * 3600 / 68, watts);
  }

  /** The battery is empty or full, and an earlier booking moves 19 Wh in the other direction. */
  @ParameterizedTest
  @CsvSource({"0, 1, 370", "160, -1, -470"})
  void deliversAllTheEnergyThatAnEarlierBookingProvides(
      int chargeWattHours, int sign, int expectedWatts) {
    TestInverter inverter = connectInverter(chargeWattHours);
    cluster.requireAccepted(fixture.createBooking("earlier", 42, 110, sign * -1_000L, "west"));
    long watts = bookAvailableWatts("west", 112, 180, sign);
    long storedJoules = chargeWattHours * 3600L;
    for (int second = 41; second < 180; second++) {
      fixture.runUntil(second);
      cluster.runForMillis(500);
      if (second >= 112) {
        assertEquals(watts, cluster.sumPowerWatts("west"), "second " + second);
      }
      storedJoules -= cluster.sumPowerWatts("west");
      inverter.chargeWattHours = (int) (storedJoules / 3600);
    }
    assertEquals(expectedWatts, (double) watts, 1);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 370", "160, -1, -470"})
  void countsTheLastLevelOfABatteryThatMoves(int chargeWattHours, int sign, int expectedWatts) {
    var _ = connectInverter(chargeWattHours);
    cluster.importRows(List.of(new FleetImportPart.Row("west-0", "east", RATING)), true);
    cluster.requireAccepted(fixture.createBooking("earlier", 120, 188, sign * -1_000L, "east"));

    assertEquals(expectedWatts, (double) bookAvailableWatts("east", 190, 258, sign), 1);
  }

  @Test
  void emptyBatteryTakesNoEnergyFromOthersWithoutABookedCharge() {
    cluster.connectBattery("north-0", 0);
    fixture.runUntil(40);

    assertEquals(9 * 7_000 / 4, bookAvailableWatts("north", 3_600, 5 * 3_600, 1));
  }

  private TestInverter connectInverter(int chargeWattHours) {
    cluster.importRows(List.of(new FleetImportPart.Row("west-0", "west", RATING)), false);
    var inverter = new TestInverter();
    inverter.chargeWattHours = chargeWattHours;
    cluster.connectInverter("west-0", inverter);
    fixture.runUntil(40);
    return inverter;
  }

  private long bookAvailableWatts(String regionId, int startSecond, int endSecond, int sign) {
    long watts =
        assertInstanceOf(
                DispatchReply.Refused.class,
                cluster.submitRequest(
                    fixture.createBooking(
                        "all", startSecond, endSecond, sign * 100_000L, regionId)))
            .availableWatts();
    cluster.requireAccepted(
        fixture.createBooking("available", startSecond, endSecond, watts, regionId));
    return watts;
  }
}
