package com.rubicell.dispatch;

import static com.rubicell.dispatch.BookingFixture.HOUR;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.BatteryRating;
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

  /**
   * Three empty batteries remain, and import 12 kWh. Each of four others has 0 or 1 kWh free, and
   * 14 or 12 kWh stored.
   */
  @ParameterizedTest
  @CsvSource({"15500, 66800", "13500, 62400"})
  void countsNoImportPowerOfBatteriesThatLackFreeCapacity(
      int chargeWattHours, int expectedWattHours) {
    connectBatteries("north", 0, 6, 1_000);
    connectBatteries("north", 6, 10, chargeWattHours);
    fixture.bookNorth("import", HOUR, 2 * HOUR, -24_000);
    IntStream.range(0, 3).forEach(i -> cluster.disconnectBattery("north-" + i));
    cluster.runForMillis(20_000);
    long wattHours = fetchExportWattHours(2 * HOUR);
    assertEquals(expectedWattHours, (double) wattHours, 200.0);
  }

  /** The first booking needs every rating, and leaves each of five small batteries 1,500 Wh. */
  @Test
  void offersNoPowerOfSmallBatteriesThatAnEarlierBookingDrains() {
    cluster.importRegion("north", 5, new BatteryRating(1_000, 1_000, 160_000, ""));
    connectBatteries("north", 0, 5, 150_000);
    connectBatteries("north", 5, 10, 15_000);
    fixture.bookNorth("export", HOUR, 7 * HOUR / 2, 30_000);
    long watts = fetchNorthCapacity(7 * HOUR / 2).exportCapacityWatts();
    assertEquals(5 * 1_000 + 5 * 1_500, watts);
  }

  /** The import lifts no empty battery out of its lowest charge level. */
  @Test
  void offersNoPowerOfBatteriesThatAShortImportLeavesEmpty() {
    connectBatteries("north", 0, 5, 300);
    connectBatteries("north", 5, 10, 8_000);
    fixture.bookNorth("import", HOUR, HOUR + 20, -40_000);
    assertEquals(25_000, fetchNorthCapacity(HOUR + 20, 10).exportCapacityWatts());
  }

  @Test
  void countsImportPowerOfFullBatteriesAfterABookedExport() {
    connectBatteries("north", 0, 10, 15_000);
    fixture.bookNorth("export", HOUR, 4 * HOUR, 40_000);
    fixture.bookNorth("import", 4 * HOUR, 5 * HOUR, -40_000);
    assertEquals(20_000 + 36_000, (double) fetchExportWattHours(5 * HOUR), 200.0);
  }

  @Test
  void smallBatteriesAtTheSameChargeLevelHideNoMissingPower() {
    cluster.importRegion("north", 4, new BatteryRating(4_000, 5_000, 1_600, ""));
    connectBatteries("north", 0, 4, 100);
    connectBatteries("north", 4, 10, 1_000);
    fixture.bookNorth("import", HOUR, 2 * HOUR, -24_000);
    IntStream.range(4, 7).forEach(i -> cluster.disconnectBattery("north-" + i));
    cluster.runForMillis(20_000);
    long wattHours = fetchExportWattHours(2 * HOUR);
    assertTrue(wattHours <= 0.9 * (12_000 + 4 * 1_300), "wattHours=" + wattHours);
  }

  /** The battery north-0 lacks 30 kWh of its reserve, and can import 1 kWh of the 20 kWh. */
  @ParameterizedTest
  @CsvSource({"true, 18000", "false, 17000"})
  void reserveTakesNoMoreThanItsBatteryCanImport(boolean isExcluded, int expectedWattHours) {
    bookImportBesideMissingReserve(isExcluded, 1_000);
    long wattHours = fetchExportWattHours(2 * HOUR);
    assertEquals(expectedWattHours, (double) wattHours, 200.0);
  }

  /** The lowest charge level takes 1 kWh of each of the nine other batteries. */
  @Test
  void excludedReserveTakesNoImportFromBatteriesAtTheLowestLevel() {
    bookImportBesideMissingReserve(/* isExcluded= */ true, 0);
    long wattHours = fetchExportWattHours(2 * HOUR);
    assertEquals(9_000, (double) wattHours, 200.0);
  }

  @Test
  void rampThroughZeroMovesNoPowerBetweenRegions() {
    connectBatteries("north", 0, 10, 12_000);
    connectBatteries("south", 0, 10, 4_000);
    cluster.requireAccepted(createRamp(10_000, /* isBooking= */ true));
    Profile north = fetchLastLevel("north");
    Profile south = fetchLastLevel("south");
    long crossingMillis = 8_000L * HOUR;
    assertEquals(
        0,
        (double) Math.abs(north.computeWatts(crossingMillis))
            + Math.abs(south.computeWatts(crossingMillis)),
        10.0);
  }

  @Test
  void fullBatteriesHideNoMissingPowerAfterAPlannedRetirement() {
    connectBatteries("north", 0, 6, 1_000);
    connectBatteries("north", 6, 10, 15_500);
    fixture.bookNorth("import", HOUR, 2 * HOUR, -24_000);
    IntStream.range(0, 3).forEach(i -> cluster.disconnectBattery("north-" + i));
    cluster.runForMillis(10_000);
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.RETIRE, List.of("north-9")));
    long wattHours = fetchExportWattHours(2 * HOUR);
    assertTrue(wattHours <= 3 * 14_000 + 0.9 * 12_000, "wattHours=" + wattHours);
  }

  @ParameterizedTest
  @CsvSource({"8000, 7000", "12000, 4000", "10000, 6000", "15000, 1000"})
  void refusalOfRampThroughZeroNamesTheGreatestAcceptedPower(
      int northWattHours, int southWattHours) {
    connectBatteries("north", 0, 10, northWattHours);
    connectBatteries("south", 0, 10, southWattHours);
    DispatchReply.Outcome outcome =
        cluster.submitRequest(createRamp(1_000_000, /* isBooking= */ true));
    long watts = Math.abs(assertInstanceOf(DispatchReply.Refused.class, outcome).availableWatts());
    assertInstanceOf(
        DispatchReply.Refused.class,
        cluster.submitRequest(createRamp(watts + 1, /* isBooking= */ true)));
    cluster.requireAccepted(createRamp(watts, /* isBooking= */ true));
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

  private void bookImportBesideMissingReserve(boolean isExcluded, int chargeWattHours) {
    var rating = new BatteryRating(1_000, 5_000, 50_000, "");
    cluster.importRows(
        List.of(new FleetImportPart.Row("north-0", "north", rating, Optional.of(30_000))), true);
    connectBatteries("north", 0, 1, 0);
    connectBatteries("north", 1, 10, chargeWattHours);
    if (isExcluded) {
      cluster.runCommand(
          new DispatchRequest.ChangeBatteries(
              "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of("north-0")));
    }
    fixture.bookNorth("import", HOUR, 2 * HOUR, -20_000);
  }

  /** Asks for ten hours, so that no power limit applies. */
  private long fetchExportWattHours(int startSecond) {
    return 10 * fetchNorthCapacity(startSecond, 10 * HOUR).exportCapacityWatts();
  }

  private Profile fetchLastLevel(String regionId) {
    ProfilePoints points =
        cluster
            .runQuery(new DispatchRequest.GetSchedule(regionId), DispatchReply.RegionSchedule.class)
            .spans()
            .getLast()
            .level();
    return new Profile(0, points.offsetsMillis(), points.watts());
  }

  private void assertLevelFits(String regionId, int chargeWattHours) {
    Profile level = fetchLastLevel(regionId);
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
    return fetchNorthCapacity(startSecond, HOUR);
  }

  private DispatchReply.RegionStatus fetchNorthCapacity(int startSecond, int durationSeconds) {
    return cluster
        .runQuery(
            new DispatchRequest.GetFleet(
                durationSeconds, Optional.of(fixture.originMillis + startSecond * 1000L)),
            DispatchReply.FleetStatus.class)
        .regions()
        .getFirst();
  }
}
