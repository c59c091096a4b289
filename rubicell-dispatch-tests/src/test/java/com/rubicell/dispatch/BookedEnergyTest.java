package com.rubicell.dispatch;

import static com.rubicell.dispatch.BookingFixture.HOUR;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RefusalReason;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookedEnergyTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sellsStoredEnergyOnceInEitherOrder(boolean isReversed) {
    int acceptedCount = 0;
    for (int block = 1; block <= 47; block++) {
      int startSecond = 1800 * (isReversed ? 96 - block : block);
      if (fixture.submitRequest(
              fixture.createBooking(
                  "block-" + block, startSecond, startSecond + 1800, 20_000, "north"))
          instanceof DispatchReply.Accepted) {
        acceptedCount++;
      }
    }
    assertEquals(7, acceptedCount);
  }

  @Test
  void creditsBookedChargeAfterLosses() {
    fixture.bookNorth("empty", HOUR, 3 * HOUR, 35_000);
    fixture.bookNorth("charge", 3 * HOUR, 4 * HOUR, -30_000);
    assertEquals(27_000, fetchCapacity(5 * HOUR, HOUR).getFirst().exportCapacityWatts());
    assertEquals(27_000, requireInsufficient(5 * HOUR, 6 * HOUR, 27_001, "north").availableWatts());
    long index = fixture.bookNorth("discharge", 5 * HOUR, 6 * HOUR, 27_000).index();

    String detail = requireInsufficient(3 * HOUR, 4 * HOUR, -20_000, "north").detail();
    assertTrue(detail.contains("'discharge' would then lack 9000 Wh in region north"), detail);
    assertEquals(
        List.of(new EnergyDeficit(index, 0, 27_000)),
        fixture.cancelInstruction("charge").change().atRisk());
  }

  @Test
  void sellsFreeCapacityOnce() {
    fixture.bookNorth("charge", 4 * HOUR, 6 * HOUR, -25_000);
    assertEquals(-10_000, requireInsufficient(HOUR, 2 * HOUR, -10_001, "north").availableWatts());
    assertEquals(
        -10_000, requireInsufficient(7 * HOUR, 8 * HOUR, -10_001, "north").availableWatts());
  }

  @Test
  void dividesBookingByUnbookedEnergy() {
    fixture.bookNorth("evening", 4 * HOUR, 6 * HOUR, 30_000);
    assertEquals(60_000, requireInsufficient(HOUR, 2 * HOUR, 60_001).availableWatts());
    cluster.requireAccepted(fixture.createBooking("fleet", HOUR, 2 * HOUR, 60_000));
    assertEquals(10_000, fixture.fetchNorthSchedule().spans().getFirst().level().watts()[0]);
  }

  @Test
  void instructionForNowComesFirstAndNamesBookingsAtRisk() {
    fixture.bookNorth("covered", 2 * HOUR, 3 * HOUR, 30_000);
    long index = fixture.bookNorth("exposed", 3 * HOUR, 4 * HOUR, 40_000).index();
    assertEquals(
        List.of(new EnergyDeficit(index, 0, 25_000)),
        fixture.dispatchNow("stress", 1800, 50_000, "north").change().atRisk());
    assertEquals(List.of(0L, 0L, 25_000L), listMissingWattHours());
    // A booking that worsens nothing is accepted although the schedule lacks energy.
    fixture.bookNorth("recharge", HOUR, 2 * HOUR, -10_000);
    assertEquals(List.of(0L, 0L, 0L, 16_000L), listMissingWattHours());
    assertEquals(List.of(), fixture.dispatchNow("lower", 1800, 40_000, "north").change().atRisk());
  }

  @Test
  void followsBothDirectionsOfRampThroughZero() {
    cluster.requireAccepted(
        fixture.createRequest(
            "ramp",
            HOUR,
            new ProfilePoints(new int[] {0, 2_000 * HOUR}, new long[] {40_000, -40_000}),
            "north"));
    assertEquals(
        (70_000 - 20_000 + 18_000) / 2,
        fetchCapacity(4 * HOUR, 2 * HOUR).getFirst().exportCapacityWatts());
  }

  @Test
  void bookingForNextPeriodUsesBatteriesThatMoveIn() {
    moveSouthBatteriesNorth();
    assertEquals(30_000, requireInsufficient(25, 35, 50_000, "south").availableWatts());
    assertEquals(50_000, requireInsufficient(25, 35, 70_000, "north").availableWatts());
    cluster.requireAccepted(fixture.createBooking("before", 20, 30, 50_000, "south"));
    fixture.bookNorth("after", 30, 60, 70_000);
    fixture.runUntil(32);
    IntStream.range(0, 4).forEach(i -> cluster.connectBattery("south-" + i, 8_000));
    fixture.runUntil(37);
    assertEquals(70_000, cluster.sumPowerWatts(""));
  }

  @Test
  void movedBatteriesBringOnlyEnergyThatIsNotSold() {
    moveSouthBatteriesNorth();
    assertEquals(24_500, fetchCapacity(HOUR, 4 * HOUR).getFirst().exportCapacityWatts());
    cluster.requireAccepted(fixture.createBooking("before", 12, 30, 50_000, "south"));
    List<DispatchReply.RegionStatus> regions = fetchCapacity(HOUR, 4 * HOUR);
    // The booking takes 25 Wh from each battery.
    assertEquals(24_500 - 25, regions.getFirst().exportCapacityWatts());
    assertEquals(6 * 6_975 / 4, regions.getLast().exportCapacityWatts());
  }

  /** A split need not give any of an import to the four batteries that move. */
  @Test
  void movedBatteriesBringNoImportOfTheirFormerRegion() {
    moveSouthBatteriesNorth();
    cluster.requireAccepted(fixture.createBooking("before", 12, 30, -40_000, "south"));
    for (int i = 0; i < 10; i++) {
      var inverter = new TestInverter();
      inverter.extension = new StatusExtension(2_000, 5_000, 0);
      cluster.connectInverter("south-" + i, inverter);
    }
    cluster.runForMillis(6_000);
    assertEquals(14 * 7_000 / 2, fetchCapacity(HOUR, 2 * HOUR).getFirst().exportCapacityWatts());
  }

  @Test
  void retiredBatteriesHaveNoFutureCapacity() {
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test",
            DispatchRequest.BatteryAction.RETIRE,
            List.of("north-0", "north-1")));
    assertEquals(40_000, requireInsufficient(30, 60, 50_000, "north").availableWatts());
  }

  @Test
  void warnsOfAnExclusionThatTakesThePowerOfABooking() {
    fixture.bookNorth("booking", 600, 900, 40_000);
    fixture.cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test",
            DispatchRequest.BatteryAction.EXCLUDE,
            List.of("north-0", "north-1", "north-2")));
    assertEquals(
        1,
        fixture
            .cluster
            .runQuery(new DispatchRequest.ListWarnings(), DispatchReply.Warnings.class)
            .messages()
            .size());
  }

  @Test
  void countsNoArrivalForASpanThatStartsBeforeItsMove() {
    fixture.bookNorth("booking", 20, 20 + 4 * BookingFixture.HOUR, 17_500);
    fixture.cluster.importRows(
        List.of(
            new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING),
            new FleetImportPart.Row("south-0", "north", DispatchFixture.RATING)),
        true);
    assertEquals(
        7_000, (double) fixture.fetchNorthSchedule().spans().getFirst().missingWattHours(), 10);
  }

  @Test
  void pausesQueriesByTheNumberOfSpansThatTheyProjected() {
    for (int i = 0; i < 1_000; i++) {
      fixture.bookNorth("b" + i, 7_200 + 150 * i, 7_350 + 150 * i, 1_575);
    }
    var query = new DispatchRequest.GetFleet(1_800, Optional.of(fixture.originMillis + 600_000));
    fixture.cluster.runQuery(query, DispatchReply.FleetStatus.class);
    long startMillis = fixture.getNowMillis();
    fixture.fetchStatus("b0");
    assertTrue(fixture.getNowMillis() - startMillis < 8);
    for (int i = 0; i < 20; i++) {
      fixture.cluster.runQuery(query, DispatchReply.FleetStatus.class);
    }
    // In simulated time, a query of 1,000 spans takes about 2 ms, and 6 ms with its pause.
    assertTrue(fixture.getNowMillis() - startMillis >= 20 * 5);
  }

  @Test
  void statesInstructedPowerAtTheTimeOfAnAnswerThatTakesSeveralTasks() {
    for (int i = 0; i < 1_000; i++) {
      fixture.bookNorth("b" + i, 7_200 + 100 * i, 7_300 + 100 * i, i % 2 == 0 ? 1_000 : -1_000);
    }
    int startSecond = (int) ((fixture.getNowMillis() - fixture.originMillis) / 1000) + 1;
    var ramp = new ProfilePoints(new int[] {0, 50_000}, new long[] {0, 50_000});
    cluster.requireAccepted(fixture.createRequest("ramp", startSecond, ramp, "north"));
    fixture.runUntil(startSecond + 1);
    cluster.awaitLeader().environment().setBackgroundDelayNanos(10_000_000);
    long queryMillis = fixture.getNowMillis();
    DispatchReply.FleetStatus status =
        cluster.runQuery(
            new DispatchRequest.GetFleet(6_000, Optional.of(fixture.originMillis + 600_000)),
            DispatchReply.FleetStatus.class);
    assertTrue(status.timeMillis() - queryMillis >= 9, "the query took one task");
    assertEquals(
        status.timeMillis() - fixture.originMillis - 1000L * startSecond,
        status.regions().getFirst().instructedWatts());
  }

  @Test
  void answersAQueryDuringABatchOfAmendments() {
    // The blocks book nearly all energy, so each amendment needs several projections.
    IntFunction<InstructionRequest> createBlock =
        i ->
            fixture.createBooking(
                "b" + i, 7_200 + 300 * (i % 500), 7_500 + 300 * (i % 500), 1_670, "north");
    IntStream.range(0, 500).mapToObj(createBlock).forEach(fixture.cluster::requireAccepted);
    var outcomes =
        IntStream.range(500, 700)
            .mapToObj(
                i ->
                    fixture.cluster.startSubmission(
                        createBlock.apply(i), Optional.of("b" + (i - 1))))
            .toList();
    fixture.cluster.runForMillis(10);
    assertEquals(
        List.of(),
        fixture
            .cluster
            .runQuery(new DispatchRequest.FindOutcome("b699"), DispatchReply.Events.class)
            .events());
    outcomes.forEach(
        outcome ->
            assertInstanceOf(DispatchReply.Accepted.class, fixture.cluster.awaitResult(outcome)));
  }

  @Test
  void warnsOfBookingsWhoseBatteriesMoveAway() {
    cluster.requireAccepted(fixture.createBooking("before", 20, 30, 50_000, "south"));
    cluster.requireAccepted(fixture.createBooking("small", 30, 40, 30_000, "south"));
    cluster.requireAccepted(fixture.createBooking("power", 40, 50, 40_000, "south"));
    cluster.requireAccepted(fixture.createBooking("energy", HOUR, 4 * HOUR, 20_000, "south"));
    assertEquals(List.of(), fetchWarnings());

    moveSouthBatteriesNorth();
    assertLinesMatch(
        List.of("region south .* 2 of its bookings, starting with 'power'.*"), fetchWarnings());
  }

  private List<String> fetchWarnings() {
    return cluster
        .runQuery(new DispatchRequest.ListWarnings(), DispatchReply.Warnings.class)
        .messages();
  }

  private void moveSouthBatteriesNorth() {
    cluster.importRows(
        IntStream.range(0, 4)
            .mapToObj(i -> new FleetImportPart.Row("south-" + i, "north", DispatchFixture.RATING))
            .toList(),
        true);
  }

  private DispatchReply.Refused requireInsufficient(
      int startSecond, int endSecond, long watts, String... regionIds) {
    return fixture.requireRefused(
        RefusalReason.INSUFFICIENT_CAPACITY,
        fixture.createBooking(
            "refused-" + startSecond + watts, startSecond, endSecond, watts, regionIds));
  }

  @Test
  void reportsTheCapacityForTheRemainderOfASpanThatHasBegun() {
    long watts = fetchCapacity(-4 * 3_600, 8 * 3_600).getFirst().exportCapacityWatts();
    assertEquals(17_500, (double) watts, 20);
    fixture.bookNorth("late", -4 * 3_600, 4 * 3_600, watts);
    assertEquals(0, fetchCapacity(-3_600, 1_800).getFirst().exportCapacityWatts());
  }

  private List<DispatchReply.RegionStatus> fetchCapacity(int startSecond, int durationSeconds) {
    return cluster
        .runQuery(
            new DispatchRequest.GetFleet(
                durationSeconds, Optional.of(fixture.originMillis + startSecond * 1000L)),
            DispatchReply.FleetStatus.class)
        .regions();
  }

  private List<Long> listMissingWattHours() {
    return fixture.fetchNorthSchedule().spans().stream()
        .map(DispatchReply.ScheduledSpan::missingWattHours)
        .toList();
  }
}
