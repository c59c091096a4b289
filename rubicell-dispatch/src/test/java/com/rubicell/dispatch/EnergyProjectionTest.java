package com.rubicell.dispatch;

import static com.rubicell.dispatch.BookingFixture.HOUR;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.split.Direction;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each battery has 16,000 Wh, and can export 5 kW and import 4 kW. */
class EnergyProjectionTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  /** Of 4,000 Wh imported, 3,600 Wh remain. The lowest charge level takes 500 Wh. */
  @ParameterizedTest
  @CsvSource({"8000, 3100", "7000, 2100", "4000, 0"})
  void offersNoImportThatRefillsTheReserve(int chargeWattHours, int expectedWatts) {
    cluster.importRows(
        IntStream.range(0, 10)
            .mapToObj(
                i ->
                    new FleetImportPart.Row(
                        "north-" + i, "north", DispatchFixture.RATING, Optional.of(8_000)))
            .toList(),
        true);
    connectBatteries("north", 0, 10, chargeWattHours);
    fixture.bookNorth("import", HOUR, 2 * HOUR, -40_000);
    assertEquals(
        10 * expectedWatts, (double) fetchNorthCapacity(2 * HOUR).exportCapacityWatts(), 10.0);
  }

  @ParameterizedTest
  @CsvSource({"16000, 3000", "18000, 1000"})
  void offersNoRoomThatAChargeAboveTheCapacityTakes(int chargeWattHours, int expectedWatts) {
    connectBatteries("north", 0, 10, chargeWattHours);
    fixture.bookNorth("export", HOUR, 2 * HOUR, 40_000);
    assertEquals(
        10 * expectedWatts,
        (double) Math.abs(fetchNorthCapacity(2 * HOUR).importCapacityWatts()),
        10.0);
  }

  @Test
  void importIntoEmptyBatteriesTakesNoEnergyFromALaterExport() {
    connectBatteries("north", 1, 10, 800);
    fixture.bookNorth("export", 4 * HOUR, 6 * HOUR, 3_500);
    fixture.bookNorth("import", HOUR, 2 * HOUR, -2_000);
    assertEquals(List.of(), fixture.dispatchNow("now", 1_800, -2_000, "north").change().atRisk());
  }

  /** The remaining five batteries can import 20 kW, so the ramp lacks a quarter of its energy. */
  @ParameterizedTest
  @CsvSource({"-40000, 20000", "0, 15000"})
  void countsNoImportBeyondThePowerOfTheRemainingBatteries(int firstWatts, int importedWattHours) {
    connectBatteries("north", 0, 10, 1_000);
    cluster.requireAccepted(
        fixture.createRequest(
            "import",
            HOUR,
            new ProfilePoints(new int[] {0, 1_000 * HOUR}, new long[] {firstWatts, -40_000}),
            "north"));
    IntStream.range(0, 5).forEach(i -> cluster.disconnectBattery("north-" + i));
    cluster.runForMillis(20_000);
    assertEquals(
        importedWattHours * 0.9, (double) fetchNorthCapacity(2 * HOUR).exportCapacityWatts(), 10.0);
  }

  @Test
  void declaredLimitReleasesNoBookedEnergy() {
    fixture.bookNorth("reserved", 4 * HOUR, 6 * HOUR, 35_000);
    for (int i = 0; i < 10; i++) {
      var inverter = new TestInverter();
      inverter.extension = new StatusExtension(1_000, 1_000, 0);
      cluster.connectInverter("north-" + i, inverter);
    }
    cluster.runForMillis(6_000);
    assertEquals(0, fetchNorthCapacity(HOUR).exportCapacityWatts());
  }

  /** The ramp lasts 16 hours, so the energy limits it. */
  @ParameterizedTest
  @CsvSource({"12000, 4000, true", "12000, 4000, false", "8000, 7000, true", "8000, 8000, true"})
  void rampThroughZeroFitsTheEnergyOfEachRegion(
      int northWattHours, int southWattHours, boolean isBooking) {
    connectBatteries("north", 0, 10, northWattHours);
    connectBatteries("south", 0, 10, southWattHours);
    long watts = 1_000_000;
    // The first refusal is for the export, and the second for the import.
    for (int attempt = 0; attempt < 2; attempt++) {
      if (cluster.submitRequest(createRamp(watts, isBooking))
          instanceof DispatchReply.Refused refused) {
        watts = Math.abs(refused.availableWatts());
      }
    }
    assertInstanceOf(
        DispatchReply.Accepted.class, cluster.submitRequest(createRamp(watts - 1, isBooking)));
    assertTrue(watts >= (northWattHours == 8_000 ? 27_000 : 15_000), "watts=" + watts);
    assertLevelFits("north", northWattHours);
    assertLevelFits("south", southWattHours);
  }

  /**
   * The first booking leaves each battery 4,100 Wh, of which its charge level shows only 4,000 Wh.
   * The second needs 3,050 Wh of each, which is 76% of the rating.
   */
  @Test
  void bookingThatNeedsThePresentChargeLevelDrainsNoBatteryEarly() {
    connectBatteries("north", 0, 10, 8_000);
    fixture.bookNorth("second", 20, 20 + 2_880, 38_125);
    connectBatteries("north", 0, 10, 4_100);
    fixture.runUntil(22);
    for (int i = 0; i < 10; i++) {
      long watts = cluster.sumPowerWatts("north-" + i);
      assertTrue(watts * 2_880 / HOUR <= 3_100, "north-" + i + " has watts=" + watts);
    }
    assertEquals(38_125, cluster.sumPowerWatts("north"));
  }

  private InstructionRequest createRamp(long watts, boolean isBooking) {
    return new InstructionRequest(
        "ramp" + watts,
        fixture.getNowMillis(),
        List.of("north", "south"),
        0,
        isBooking ? Optional.of(fixture.originMillis + 60_000) : Optional.empty(),
        new int[] {0, 16_000 * HOUR},
        new long[] {watts, -watts});
  }

  private void assertLevelFits(String regionId, int chargeWattHours) {
    ProfilePoints points =
        cluster
            .runQuery(new DispatchRequest.GetSchedule(regionId), DispatchReply.RegionSchedule.class)
            .spans()
            .getLast()
            .level();
    var level = new Profile(0, points.offsetsMillis(), points.watts());
    for (Direction direction : Direction.values()) {
      long wattHours =
          level.computePeakWatts(direction)
              * level.computeFullPowerMillis(direction, 0)
              / (1_000 * HOUR);
      long usableWattHours =
          10L
              * (direction == Direction.EXPORT
                  ? chargeWattHours - 1_000
                  : 14_000 - chargeWattHours);
      assertTrue(wattHours <= usableWattHours, regionId + " " + direction + " " + wattHours);
    }
  }

  private void connectBatteries(String regionId, int fromIndex, int toIndex, int chargeWattHours) {
    IntStream.range(fromIndex, toIndex)
        .forEach(i -> cluster.connectBattery(regionId + "-" + i, chargeWattHours));
    cluster.runForMillis(3_000);
  }

  private DispatchReply.RegionStatus fetchNorthCapacity(int startSecond) {
    return cluster
        .runQuery(
            new DispatchRequest.GetFleet(
                HOUR, Optional.of(fixture.originMillis + startSecond * 1000L)),
            DispatchReply.FleetStatus.class)
        .regions()
        .getFirst();
  }
}
