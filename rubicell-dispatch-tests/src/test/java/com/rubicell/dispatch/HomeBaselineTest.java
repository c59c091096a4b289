package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.MarketValues;
import com.rubicell.dispatch.request.RestrictionsAdded;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each region has four batteries, which together can export 20 kW and 28 kWh, and import 16 kW and
 * 24 kWh.
 */
class HomeBaselineTest {
  private static final int HOUR = BookingFixture.HOUR;
  private static final int PERIOD_SECONDS = DispatchFixture.PERIOD_SECONDS;

  private final DispatchFixture cluster = new DispatchFixture(5);
  private BookingFixture fixture;

  @ParameterizedTest
  @CsvSource({
    // Each region moves by the same part of its room: 16 and 22 kW up, 20 and 14 kW down.
    "2000, 4000, -2000",
    "21000, 12000, 9000",
    "0, 2824, -2824",
    "-15000, -6000, -9000",
    "40000, 20000, 20000"
  })
  void dividesTheTotalLessTheBaselines(long totalWatts, long northWatts, long southWatts) {
    connectHomes(1_000, -500);
    assertArrayEquals(
        new long[] {northWatts, southWatts},
        readSplits(fixture.dispatchNow("now", 600, totalWatts)).stream()
            .mapToLong(split -> split.levelWatts()[0])
            .toArray());
  }

  @Test
  void journalsTheBaselineAsABookingsReleasedOutput() {
    connectHomes(1_000, -500);
    List<RegionSplit> splits =
        readSplits(cluster.requireAccepted(fixture.createBooking("later", 600, 900, 21_000)));
    assertEquals(4_000, splits.get(0).getReleasedWatts(0));
    assertEquals(-2_000, splits.get(1).getReleasedWatts(1));
    assertArrayEquals(new long[] {8_000, 8_000}, splits.get(0).sumSetpoints());
    assertArrayEquals(new long[] {11_000, 11_000}, splits.get(1).sumSetpoints());
  }

  @Test
  void releasesLessWhereABookingNeedsEveryBattery() {
    connectHomes(1_000, 0);
    RegionSplit split = readSplits(fixture.bookNorth("later", 600, 900, -16_000)).getFirst();
    assertEquals(0, split.getReleasedWatts(0));
    assertEquals(Optional.empty(), split.findViolation());
  }

  @Test
  void offersNoEnergyThatTheHomesUseFirst() {
    connectHomes(1_000, 0);
    DispatchReply.RegionStatus offer = fetchNorthOffer(5 * HOUR, 2 * HOUR);
    assertEquals(4_000.0, (double) offer.exportCapacityWatts(), 40);
    // A measured baseline may end, so it makes no room.
    assertEquals(12_000, offer.importCapacityWatts());
    fixture.requireRefused(
        RefusalReason.INSUFFICIENT_CAPACITY,
        fixture.createBooking("too-much", 5 * HOUR, 7 * HOUR, 4_100, "north"));
    fixture.bookNorth("fits", 5 * HOUR, 7 * HOUR, offer.exportCapacityWatts() - 5);
    assertEquals(0, fixture.fetchNorthSchedule().spans().getFirst().missingWattHours());
  }

  @Test
  void countsAnImportedBaselineInBothDirections() {
    connectHomes(0, 0);
    importNorthBaseline();
    DispatchReply.RegionStatus offer = fetchNorthOffer(HOUR, 2 * HOUR);
    assertEquals((28_000 + 1_800) / 2, offer.exportCapacityWatts());
    assertEquals((24_000 - 2_000) / 2, offer.importCapacityWatts());
  }

  @Test
  void deductsTheOutputOfBatteriesThatTakeNoSetpoint() {
    connectHomes(1_000, 0);
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of("north-0")));
    DispatchReply.RegionStatus north = cluster.listRegions().getFirst();
    assertEquals(15_000, north.exportCapacityWatts());
    assertEquals(11_000, north.importCapacityWatts());
    assertEquals(11_000, fetchNorthOffer(600, 600).importCapacityWatts());
    assertEquals(
        -11_000,
        fixture
            .requireRefused(
                RefusalReason.INSUFFICIENT_CAPACITY, cluster.createRequest("now", -11_001, "north"))
            .availableWatts());
  }

  @Test
  void showsTheMeasuredBaselineOfAPeriodWithoutAnInstruction() {
    connectHomes(1_000, 0);
    MarketValues values =
        cluster.runQuery(new DispatchRequest.ListMarketValues("north", 0, 1), MarketValues.class);
    assertEquals(4_000, values.periods().getFirst().measuredBaseline().orElseThrow().watts());
  }

  @Test
  void deductsTheHomeOfAnOptOutThatStartsWithinTheSpan() {
    connectHomes(1_000, 0);
    addOptOut(700);
    assertEquals(11_000, fetchNorthOffer(600, 600).importCapacityWatts());
  }

  @Test
  void reportsABookingThatTheHomeOfAnOptOutLeavesShort() {
    connectHomes(1_000, 0);
    long index = fixture.bookNorth("later", 600, 960, -12_000).index();
    assertEquals(List.of(new EnergyDeficit(index, 0, 100)), addOptOut(0).atRisk());
  }

  @Test
  void countsOnlyTheAvailableBatteriesShareOfAnImportedBaseline() {
    connectHomes(0, 0);
    importNorthBaseline();
    excludeBatteries("north-0", "north-1");
    assertEquals((28_000 + 1_800) / 4, fetchNorthOffer(HOUR, 2 * HOUR).exportCapacityWatts());
  }

  @Test
  void givesARegionWithoutControlTheLevelOfItsHomes() {
    connectHomes(1_000, 500);
    excludeBatteries("north-0", "north-1", "north-2", "north-3");
    for (DispatchReply.Accepted accepted :
        List.of(
            cluster.requireAccepted(fixture.createBooking("later", 700, 900, 15_000)),
            fixture.dispatchNow("now", 60, 15_000))) {
      assertEquals(
          List.of(4_000L, 11_000L),
          readSplits(accepted).stream().map(split -> split.levelWatts()[0]).toList());
    }
    assertEquals(4_000, cluster.listRegions().getFirst().requiredWatts());
    assertEquals(
        4_000,
        fixture
            .requireRefused(
                RefusalReason.INSUFFICIENT_CAPACITY, cluster.createRequest("low", 1_000, "north"))
            .availableWatts());
  }

  @Test
  void acceptsTheLevelOfUncontrolledHomesThatDifferFromTheirImportedBaseline() {
    connectHomes(0, 0);
    importNorthBaseline();
    excludeBatteries("north-0", "north-1", "north-2", "north-3");
    cluster.runForMillis(90_000);
    RegionSplit north = readSplits(fixture.dispatchNow("now", 60, -15_000)).getFirst();
    assertEquals(-12_000, north.levelWatts()[0]);
    assertEquals(-12_000, north.getReleasedWatts(0));
  }

  /** Two homes use 4 kW each, so their batteries are empty after 105 minutes. */
  @Test
  void offersNoPowerOfBatteriesThatUnequalHomesEmptyFirst() {
    List<TestInverter> inverters = connectHomes(0, 0);
    inverters.subList(0, 2).forEach(inverter -> inverter.homeWatts = 4_000);
    cluster.runForMillis(700_000);
    long offerWatts = fetchNorthOffer(2 * HOUR + 700, 600).exportCapacityWatts();
    assertEquals(10_000, offerWatts);
  }

  private RestrictionsAdded addOptOut(int startSecond) {
    var optOut =
        new Restriction(
            "away",
            "",
            List.of("north-0"),
            Optional.of(fixture.originMillis + 1000L * startSecond),
            fixture.originMillis + 1000L * HOUR,
            Optional.of(0),
            Optional.of(0),
            Optional.empty());
    return (RestrictionsAdded)
        cluster.appendEntry(new RestrictionAddition("administrator:test", List.of(optOut)));
  }

  private void excludeBatteries(String... batteryIds) {
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of(batteryIds)));
  }

  /** Imports -12 kW for ten minutes. */
  private void importNorthBaseline() {
    long firstPeriod = fixture.originMillis / 1000 / PERIOD_SECONDS + 2;
    for (long period = firstPeriod; period < firstPeriod + 600 / PERIOD_SECONDS; period++) {
      var segment = new Baseline.Segment(0, 0, PERIOD_SECONDS, -12_000, -12_000);
      assertInstanceOf(
          MarketImport.class,
          cluster.appendEntry(new Baseline("administrator:test", period, List.of(segment))));
    }
  }

  /** The first battery is held at its reserve, and the other three homes then use 2 kW each. */
  @Test
  void measuresTheBaselineBesideAReserveHold() {
    List<TestInverter> inverters = connectHomes(200, 0);
    addReserve("north-0");
    inverters.subList(0, 4).forEach(inverter -> inverter.homeWatts = 2_000);
    cluster.runForMillis(700_000);

    assertEquals(0, inverters.getFirst().outputWatts);
    RegionSplit split = readSplits(fixture.bookNorth("later", 900, 910, 6_000)).getFirst();
    assertEquals(6_000, split.getReleasedWatts(0));
  }

  /** Both batteries move, and only the first is held at its reserve. */
  @Test
  void transfersNoOwnUseOfABatteryThatIsHeldAtItsReserve() {
    List<TestInverter> inverters = connectHomes(1_000, 500);
    addReserve("north-0");
    cluster.runForMillis(400_000);
    long periodMillis = 1000L * PERIOD_SECONDS;
    cluster.runForMillis(periodMillis + 1_000 - cluster.simulation.getTimeMillis() % periodMillis);
    assertEquals(0, inverters.getFirst().outputWatts);
    assertEquals(List.of(3_000L, 2_000L), fetchMeasuredWatts(0));
    long movePeriod = cluster.simulation.getTimeMillis() / periodMillis + 1;
    fixture.dispatchNow("hold", 3 * PERIOD_SECONDS, 5_000);

    cluster.importRows(
        DispatchFixture.createRows("north", 2).stream()
            .map(row -> new FleetImportPart.Row(row.batteryId(), "south", row.rating()))
            .toList(),
        true);

    cluster.runForMillis(3_000);
    assertEquals(List.of(2_000L, 3_000L), fetchMeasuredWatts(movePeriod), "planned move");
    cluster.runForMillis(periodMillis);
    assertEquals(List.of(2_000L, 3_000L), fetchMeasuredWatts(movePeriod), "applied move");
    cluster.awaitLeader().environment().crash();
    cluster.runForMillis(periodMillis);
    assertEquals(List.of(2_000L, 3_000L), fetchMeasuredWatts(movePeriod + 1), "new leader");
  }

  @Test
  void keepsTheBaselineWhenABatteryThatIsHeldAtItsReserveRetires() {
    connectHomes(1_000, 500);
    addReserve("north-0");
    cluster.runForMillis(400_000);
    fixture.dispatchNow("hold", 3 * PERIOD_SECONDS, 5_000);

    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.RETIRE, List.of("north-0")));
    cluster.runForMillis(2_000L * PERIOD_SECONDS);

    assertEquals(List.of(3_000L, 2_000L), fetchMeasuredWatts(0));
  }

  @Test
  void renewsABookingsBaselineOnALowDisk() {
    List<TestInverter> inverters = connectHomes(1_000, 0);
    fixture.bookNorth("later", 400, 460, 10_000);
    cluster.getReplicas().forEach(replica -> replica.disk().setFreeBytes(900_000));
    inverters.subList(0, 4).forEach(inverter -> inverter.homeWatts = 2_000);
    fixture.runUntil(401);

    fixture.requireRefused(RefusalReason.OVERLOADED, cluster.createRequest("now", 1_000, "south"));
    assertEquals(Optional.of(8_000L), cluster.findJournaledBaselineWatts());
  }

  /** Settlers revise a measurement only from the late readings of the seconds that it names. */
  @Test
  void keepsMeasuringARegionThatIsWhollyOffline() {
    connectHomes(1_000, 0);
    IntStream.range(0, 4).forEach(index -> cluster.disconnectBattery("north-" + index));
    cluster.runForMillis(700_000);

    var measurement =
        cluster
            .runQuery(new DispatchRequest.ListMarketValues("north", 0, 1), MarketValues.class)
            .periods()
            .getFirst()
            .measuredBaseline()
            .orElseThrow();
    assertEquals(4_000, measurement.watts());
    assertEquals(cluster.simulation.getTimeMillis() / 1000.0, (double) measurement.endSecond(), 5);
  }

  /** The level comes to equal the homes' use, so some batteries are released. */
  @Test
  void followsTheReleasedHomesOfARegionThatIsInstructedWithoutAPause() {
    List<TestInverter> inverters = connectHomes(1_000, 0);
    fixture.dispatchNow("hold", 900, 8_000, "north");
    inverters.subList(0, 4).forEach(inverter -> inverter.homeWatts = 2_000);
    cluster.runForMillis(700_000);

    long watts = fetchMeasuredWatts(0).getFirst();
    KnownIssue.expectFailure(
        "a region that is instructed without a pause keeps its measurement",
        () -> assertTrue(watts > 4_000, watts + " W"));
  }

  @Test
  void holdsALevelAfterBatteriesAtTheirReserveHaveMovedAway() {
    List<TestInverter> inverters = connectHomes(1_000, 0);
    addReserve("north-0", "north-1");
    cluster.runForMillis(400_000);
    fixture.dispatchNow("hold", 4 * PERIOD_SECONDS, 100, "north");
    cluster.importRows(
        DispatchFixture.createRows("north", 2).stream()
            .map(row -> new FleetImportPart.Row(row.batteryId(), "south", row.rating()))
            .toList(),
        true);
    long periodMillis = 1000L * PERIOD_SECONDS;
    cluster.runForMillis(periodMillis + 3_000 - cluster.simulation.getTimeMillis() % periodMillis);
    for (int second = 0; second < 60; second++) {
      int northWatts = inverters.get(2).outputWatts + inverters.get(3).outputWatts;
      assertEquals(100, northWatts, "second " + second);
      cluster.runForMillis(1_000);
    }
  }

  /**
   * Returns the measured baselines of north and south. A {@code period} of 0 is the current one.
   */
  private List<Long> fetchMeasuredWatts(long period) {
    return Stream.of("north", "south")
        .map(regionId -> new DispatchRequest.ListMarketValues(regionId, period, 1))
        .map(request -> cluster.runQuery(request, MarketValues.class).periods().getFirst())
        .map(values -> values.measuredBaseline().orElseThrow().watts())
        .toList();
  }

  private void addReserve(String... batteryIds) {
    var reserve =
        new Restriction(
            "storm",
            "",
            List.of(batteryIds),
            Optional.empty(),
            fixture.originMillis + 1000L * HOUR,
            Optional.empty(),
            Optional.empty(),
            Optional.of(12_000));
    assertInstanceOf(
        DispatchReply.CommandResult.class,
        cluster.appendEntry(new RestrictionAddition("administrator:test", List.of(reserve))));
  }

  private List<TestInverter> connectHomes(int northWatts, int southWatts) {
    var inverters = new ArrayList<TestInverter>();
    for (String regionId : List.of("north", "south")) {
      cluster.importRows(DispatchFixture.createRows(regionId, 4), false);
      for (int i = 0; i < 4; i++) {
        var inverter = new TestInverter();
        inverter.delaySeconds = 0;
        inverter.homeWatts = regionId.equals("north") ? northWatts : southWatts;
        cluster.connectInverter(regionId + "-" + i, inverter);
        inverters.add(inverter);
      }
    }
    cluster.runForMillis(35_000);
    fixture = new BookingFixture(cluster, cluster.simulation.getTimeMillis() / 1000 * 1000);
    return inverters;
  }

  private DispatchReply.RegionStatus fetchNorthOffer(int startSecond, int seconds) {
    return cluster
        .runQuery(
            new DispatchRequest.GetFleet(
                seconds, Optional.of(fixture.originMillis + 1000L * startSecond)),
            DispatchReply.FleetStatus.class)
        .regions()
        .getFirst();
  }

  private List<RegionSplit> readSplits(DispatchReply.Accepted accepted) {
    var batch = new CompletableFuture<List<Entry>>();
    cluster.awaitLeader().journal().readEntries(accepted.index(), 1 << 20, batch::complete);
    return DispatchEntry.decode(cluster.awaitResult(batch).getFirst())
        .flatMap(DispatchEntry::findInstruction)
        .orElseThrow()
        .regions();
  }
}
