package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.CommandResult;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.Append;
import com.rubicell.dispatch.request.DispatchRequest.ListRestrictions;
import com.rubicell.dispatch.request.RestrictionPage;
import com.rubicell.dispatch.request.RestrictionsAdded;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.FleetImportPart.Row;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One region, with the batteries in-0 to in-3 in the zone z, and out-0 to out-3 in none. */
final class RestrictionTest {
  private static final String CALLER = "administrator:test";
  private static final long LEASE_MILLIS = 15_250;
  private static final long HOUR_MILLIS = 3_600_000;

  private final DispatchFixture fixture = new DispatchFixture(5);
  private final long limitEndMillis = getTimeMillis() + HOUR_MILLIS;

  @BeforeEach
  void connectFleet() {
    List<Row> rows =
        IntStream.range(0, 8)
            .mapToObj(i -> i < 4 ? createRow("in-" + i, "z") : createRow("out-" + (i - 4), ""))
            .toList();
    fixture.importRows(rows, false);
    rows.forEach(row -> fixture.connectBattery(row.batteryId(), 12_500));
    fixture.runForMillis(3_000);
  }

  @Test
  void movesPowerOutOfALimitedZoneAndBackAtItsEnd() {
    fixture.requireAccepted(fixture.createRequest("high", 36_000, "north"));
    long requestMillis = getTimeMillis();
    RestrictionsAdded answer = requireAdded(createLimit("limit", 0, 30_000, 7_001));
    assertTrue(answer.guaranteedMillis()[0] >= requestMillis + LEASE_MILLIS);
    assertTrue(answer.guaranteedMillis()[0] <= getTimeMillis() + LEASE_MILLIS);
    fixture.runForMillis(1_000);
    assertEquals(7_001, fixture.sumPowerWatts("in-"));
    assertEquals(20_000, fixture.sumPowerWatts("out-"));
    assertEquals(27_001, fixture.listRegions().getFirst().exportCapacityWatts());
    fixture.runForMillis(30_000);
    assertEquals(36_000, fixture.sumPowerWatts(""));
  }

  @Test
  void acceptsExactlyTheLimitedCapacity() {
    requireAdded(createLimit("loose", 0, HOUR_MILLIS, 9_000));
    requireAdded(createLimit("tight", 0, HOUR_MILLIS, 6_000));
    DispatchReply.Refused refusal =
        assertInstanceOf(
            DispatchReply.Refused.class,
            fixture.submitRequest(fixture.createRequest("more", 26_001, "north")));
    assertEquals(26_000, refusal.availableWatts());
    assertTrue(refusal.detail().contains("restrictions apply to 4 of"), refusal.detail());
    fixture.requireAccepted(fixture.createRequest("all", 26_000, "north"));
  }

  @Test
  void usesTheWholeZoneUntilShortlyBeforeALaterLimit() {
    fixture.requireAccepted(fixture.createRequest("high", 40_000, "north"));
    long startMillis = getTimeMillis() + 40_000;
    assertEquals(
        startMillis,
        requireAdded(createLimit("later", 40_000, HOUR_MILLIS, 4_000)).guaranteedMillis()[0]);
    fixture.runForMillis(startMillis - 10_000 - getTimeMillis());
    assertEquals(20_000, fixture.sumPowerWatts("in-"));
    // The limit needs neither a leader nor a message from now on.
    fixture.getReplicas().forEach(replica -> replica.environment().crash());
    fixture.runForMillis(9_500);
    assertEquals(0, fixture.sumPowerWatts("in-"));
  }

  @Test
  void lendsTheShareOfASilentBatteryOnlyAfterItsLeaseAlsoThroughAFailover() {
    requireAdded(createLimit("limit", 0, HOUR_MILLIS, 8_000));
    fixture.requireAccepted(fixture.createRequest("all", 28_000, "north"));
    var silent = new TestInverter();
    fixture.connectInverter("in-0", silent);
    silent.chargeWattHours = 12_500;
    silent.sendsReadings = false;
    fixture.runForMillis(20_000);
    assertEquals(2_000, silent.state.getPowerWatts(fixture.getUptimeMillis()));
    fixture.disconnectBattery("in-0");
    fixture.runForMillis(4_000);
    fixture.restartReplica(fixture.awaitLeader());
    fixture.simulation.runUntil(
        () -> {
          long watts = fixture.sumPowerWatts("in-");
          assertTrue(watts + silent.state.getPowerWatts(fixture.getUptimeMillis()) <= 8_000);
          return watts == 8_000;
        },
        Duration.ofSeconds(40));
  }

  @Test
  void lendsAtOnceInAnIdleRegionAndKeepsSharesDeliverable() {
    requireAdded(createLimit("limit", 0, HOUR_MILLIS, 250));
    fixture.disconnectBattery("in-2");
    fixture.disconnectBattery("in-3");
    fixture.runForMillis(7_000);
    fixture.requireAccepted(fixture.createRequest("all", 20_250, "north"));
    fixture.runForMillis(1_000);
    assertEquals(125, fixture.sumPowerWatts("in-0"));
  }

  @Test
  void gathersSharesThatALowerLimitLeavesUndeliverable() {
    requireAdded(createLimit("usual", 0, HOUR_MILLIS, 20_000));
    requireAdded(createLimit("works", 0, HOUR_MILLIS, 200));
    fixture.runForMillis(7_000);
    fixture.requireAccepted(fixture.createRequest("all", 20_200, "north"));
    fixture.runForMillis(1_000);
    assertEquals(
        List.of(0L, 0L, 100L, 100L),
        IntStream.range(0, 4).mapToObj(i -> fixture.sumPowerWatts("in-" + i)).sorted().toList());
  }

  @Test
  void keepsTheSharesOfABookingThatPrecedesALowerLimit() {
    fixture.connectBattery("in-0", 2_500);
    fixture.connectBattery("in-1", 2_500);
    fixture.runForMillis(3_000);
    requireAdded(createLimit("usual", 0, 2 * HOUR_MILLIS, 20_000));
    requireAdded(createLimit("works", HOUR_MILLIS / 2 + 15_000, 2 * HOUR_MILLIS, 1_000));
    fixture.requireAccepted(
        new InstructionRequest(
            "booking",
            getTimeMillis(),
            List.of("north"),
            0,
            Optional.of(getTimeMillis() + 85_000),
            new int[] {0, 40_000},
            new long[] {40_000, 40_000}));
    fixture.runForMillis(87_000);
    assertEquals(40_000, fixture.sumPowerWatts(""));
    fixture.runForMillis(35_000);
    assertEquals(40_000, fixture.sumPowerWatts(""));
  }

  @Test
  void givesABookingItsPowerAsSoonAsALowerLimitEnds() {
    requireAdded(createLimit("usual", 0, HOUR_MILLIS, 20_000));
    long startMillis = getTimeMillis() + 60_000;
    fixture.requireAccepted(
        new InstructionRequest(
            "booking",
            getTimeMillis(),
            List.of("north"),
            0,
            Optional.of(startMillis),
            new int[] {0, 90_000},
            new long[] {40_000, 40_000}));
    requireAdded(createLimit("works", 0, 59_000, 200));
    fixture.runForMillis(startMillis + 2_000 - getTimeMillis());
    assertEquals(40_000, fixture.sumPowerWatts(""));
    fixture.runForMillis(35_000);
    assertEquals(40_000, fixture.sumPowerWatts(""));
  }

  @Test
  void spreadsGatheredSharesAsSoonAsABookingNeedsThem() {
    requireAdded(createLimit("usual", 0, HOUR_MILLIS, 20_000));
    requireAdded(createLimit("works", 0, 30_000, 200));
    fixture.runForMillis(10_000);
    long startMillis = getTimeMillis() + 25_000;
    assertEquals(30_000, queryOffer(startMillis));
    fixture.requireAccepted(
        new InstructionRequest(
            "booking",
            getTimeMillis(),
            List.of("north"),
            0,
            Optional.of(startMillis),
            new int[] {0, 600_000},
            new long[] {30_000, 30_000}));

    fixture.runForMillis(7_000);

    assertEquals(40_000, queryOffer(startMillis));
  }

  /** The leader visits the regions in turn, so each delay starts with another. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void givesTheSharesToTheZonesOwnRegionDuringAPendingMove(int delayMillis) {
    fixture.importRows(DispatchFixture.createRows("south", 1), false);
    requireAdded(createOptOut("away", 0, HOUR_MILLIS, "south-0"));
    fixture.runForMillis(30_000 - getTimeMillis() % 30_000 + 1_000 + delayMillis);
    fixture.importRows(List.of(createRow("south-0", "z")), true);
    requireAdded(createLimit("limit", 0, HOUR_MILLIS, 8_000));
    assertEquals(28_000, fixture.listRegions().getFirst().exportCapacityWatts());
  }

  @Test
  void limitsABatteryThatJoinsTheZone() {
    requireAdded(createLimit("limit", 0, HOUR_MILLIS, 8_000));
    fixture.requireAccepted(fixture.createRequest("all", 28_000, "north"));
    fixture.importRows(List.of(createRow("out-0", "z")), true);
    fixture.runForMillis(1_000);
    assertEquals(8_000, fixture.sumPowerWatts("in-") + fixture.sumPowerWatts("out-0"));
  }

  @Test
  void releasesABatteryThatOptsOut() {
    TestInverter inverter = connectInverter("out-0", 12_500);
    fixture.requireAccepted(fixture.createRequest("high", 34_000, "north"));
    fixture.runForMillis(1_000);
    assertTrue(isHeld(inverter));
    requireAdded(createOptOut("away", 0, HOUR_MILLIS, "out-0"));
    fixture.runForMillis(1_000);
    assertFalse(isHeld(inverter));
    assertEquals(34_000, fixture.sumPowerWatts(""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsABatteryUntilShortlyBeforeItsOptOut(boolean isOptOutFirst) {
    TestInverter inverter = connectHome("in-0", 12_500);
    long startMillis = getTimeMillis() + 100_000;
    Restriction optOut = createOptOut("away", 100_000, HOUR_MILLIS, "in-0");
    if (isOptOutFirst) {
      requireAdded(optOut);
    }
    fixture.requireAccepted(fixture.createRequest("hold", 0, "north"));
    requireAdded(optOut);
    fixture.runForMillis(1_000);
    while (getTimeMillis() < startMillis - 21_000) {
      assertTrue(isHeld(inverter), (startMillis - getTimeMillis()) + " ms before the opt-out");
      fixture.runForMillis(500);
    }
    fixture.runForMillis(startMillis - getTimeMillis());
    assertFalse(isHeld(inverter));
  }

  @Test
  void holdsHomesThatNoOtherBatteryCouldOffsetUntilTheLastSeconds() {
    TestInverter inverter = connectHome("in-0", 12_500);
    IntStream.range(0, 4).forEach(i -> fixture.disconnectBattery("out-" + i));
    IntStream.range(1, 4).forEach(i -> fixture.disconnectBattery("in-" + i));
    fixture.requireAccepted(fixture.createRequest("hold", 0, "north"));
    long startMillis = getTimeMillis() + 60_000;
    requireAdded(createOptOut("away", 60_000, HOUR_MILLIS, "in-0"));
    fixture.runForMillis(startMillis - 10_000 - getTimeMillis());
    assertTrue(isHeld(inverter));
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 35_000})
  void keepsOtherBatteriesRunningThroughAShortOutageAtTheStartOfAnOptOut(int levelWatts) {
    fixture.requireAccepted(fixture.createRequest("level", levelWatts, "north"));
    long startMillis = getTimeMillis() + 40_000;
    requireAdded(createOptOut("away", 40_000, HOUR_MILLIS, "in-0"));
    fixture.runForMillis(startMillis - 7_000 - getTimeMillis());
    fixture.getReplicas().forEach(replica -> replica.environment().crash());
    fixture.runForMillis(8_000);
    assertEquals(levelWatts, fixture.sumPowerWatts(""));
    assertEquals(0, fixture.sumPowerWatts("in-0"));
  }

  /** Setpoints end a second before a restriction, and are replaced a second before that. */
  @ParameterizedTest
  @CsvSource({"2000, 100", "0, 2100"})
  void keepsABookingsPowerBeforeAnOptOutThatFollowsIt(int delayMillis, int leadMillis) {
    var bookings = new BookingFixture(fixture, getTimeMillis());
    requireAdded(createOptOut("away", 45_000 + delayMillis, HOUR_MILLIS, "in-0"));
    bookings.bookNorth("first", 5, 45, 40_000);
    bookings.bookNorth("second", 45, 85, 20_000);

    fixture.runForMillis(bookings.originMillis + 45_000 - leadMillis - getTimeMillis());

    assertEquals(40_000, fixture.sumPowerWatts(""));
    fixture.runForMillis(leadMillis - 50);
    assertTrue(fixture.sumPowerWatts("") >= 35_000);
    bookings.runUntil(47);
    assertEquals(20_000, fixture.sumPowerWatts(""));
    assertEquals(0, fixture.sumPowerWatts("in-0"));
  }

  @Test
  void gathersSharesForABookingThatStartsJustBeforeALowerLimit() {
    long startMillis = getTimeMillis() + 85_000;
    requireAdded(createLimit("works", 90_000, HOUR_MILLIS, 200));
    requireAdded(createLimit("usual", 0, HOUR_MILLIS, 20_000));
    fixture.requireAccepted(
        new InstructionRequest(
            "booking",
            getTimeMillis(),
            List.of("north"),
            0,
            Optional.of(startMillis),
            new int[] {0, 120_000},
            new long[] {20_200, 20_200}));
    fixture.runForMillis(startMillis + 6_000 - getTimeMillis());
    assertEquals(
        List.of(0L, 0L, 100L, 100L),
        IntStream.range(0, 4).mapToObj(i -> fixture.sumPowerWatts("in-" + i)).sorted().toList());
  }

  @Test
  void keepsTheSharesOfAStepThatShortenedSetpointsDoNotCover() {
    requireAdded(createLimit("usual", 0, HOUR_MILLIS, 20_000));
    long startMillis = getTimeMillis() + 5_000;
    fixture.requireAccepted(
        new InstructionRequest(
            "booking",
            getTimeMillis(),
            List.of("north"),
            0,
            Optional.of(startMillis),
            new int[] {0, 90_000, 91_000, 180_000},
            new long[] {100, 100, 35_000, 35_000}));
    requireAdded(createLimit("works", 1_200_000, HOUR_MILLIS, 100));
    requireAdded(createOptOut("away", 90_000, HOUR_MILLIS, "out-0"));
    fixture.runForMillis(startMillis + 93_000 - getTimeMillis());
    assertEquals(35_000, fixture.sumPowerWatts(""));
  }

  @Test
  void holdsABatteryThatAZoneLimitLeavesWithoutCapacity() {
    TestInverter full = connectHome("in-0", 15_900);
    requireAdded(createLimit("no-export", 0, HOUR_MILLIS, 0));
    fixture.requireAccepted(fixture.createRequest("hold", 0, "north"));
    fixture.runForMillis(2_000);
    assertTrue(isHeld(full));
    assertEquals(0, full.outputWatts);
  }

  @Test
  void holdsABatteryAtItsReserveWithAndWithoutAnInstruction() {
    TestInverter low = connectInverter("in-0", 8_500);
    TestInverter high = connectInverter("in-1", 9_500);
    low.homeWatts = 700;
    high.homeWatts = 700;
    requireAdded(
        new Restriction(
            "storm",
            "z",
            List.of(),
            Optional.empty(),
            getTimeMillis() + HOUR_MILLIS,
            Optional.empty(),
            Optional.empty(),
            Optional.of(8_000)));
    fixture.runForMillis(1_000);
    for (int second = 0; second < 40; second++) {
      assertTrue(isHeld(low) && !isHeld(high), "after " + second + " s");
      fixture.runForMillis(1_000);
    }
    fixture.restartReplica(fixture.awaitLeader());
    for (int second = 0; second < 620; second++) {
      assertEquals(0, low.outputWatts, "after a failover and " + second + " s");
      fixture.runForMillis(1_000);
    }
    assertEquals(700, high.outputWatts);
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "short", getTimeMillis(), List.of("north"), 0, 30_000, 10));
    fixture.runForMillis(2_000);
    assertTrue(isHeld(low));
    assertEquals(0, fixture.sumPowerWatts("in-0"));
    high.chargeWattHours = 8_900;
    fixture.runForMillis(12_000);
    assertTrue(isHeld(low) && isHeld(high));
    assertEquals(0, fixture.sumPowerWatts(""));
    fixture.appendEntry(new RestrictionEnd(CALLER, List.of("storm")));
    fixture.runForMillis(2_000);
    assertFalse(isHeld(low) || isHeld(high));
  }

  @Test
  void countsNoReserveHoldAmongTheSetpointsOfAnInstructionThatHasEnded() {
    connectInverter("in-0", 8_500);
    requireAdded(
        new Restriction(
            "storm",
            "",
            List.of("in-0"),
            Optional.empty(),
            getTimeMillis() + HOUR_MILLIS,
            Optional.empty(),
            Optional.empty(),
            Optional.of(8_000)));
    var bookings = new BookingFixture(fixture, getTimeMillis());
    bookings.bookNorth("short", 5, 15, 10_000);
    bookings.runUntil(10);
    fixture.disconnectBattery("out-3");
    bookings.runUntil(60);
    DeliveryCounts counts = bookings.fetchStatus("short").delivery();

    bookings.runUntil(700);

    assertEquals(0, counts.pending());
    assertEquals(counts, bookings.fetchStatus("short").delivery());
  }

  @Test
  void reportsTheBookingThatItPutsAtRiskAndReducesOnlyTheOffersThatItOverlaps() {
    long startMillis = getTimeMillis() + 2 * HOUR_MILLIS;
    requireAdded(createOptOut("away", 2 * HOUR_MILLIS, 3 * HOUR_MILLIS, "out-0"));
    assertEquals(35_000, queryOffer(startMillis));
    assertEquals(40_000, queryOffer(startMillis - 600_000));
    long bookingIndex =
        fixture
            .requireAccepted(
                new InstructionRequest(
                    "evening",
                    getTimeMillis(),
                    List.of("north"),
                    0,
                    Optional.of(startMillis),
                    new int[] {0, 1_800_000},
                    new long[] {35_000, 35_000}))
            .index();
    List<EnergyDeficit> expected = List.of(new EnergyDeficit(bookingIndex, 0, 6_000));
    assertEquals(
        expected, requireAdded(createLimit("works", HOUR_MILLIS, 4 * HOUR_MILLIS, 8_000)).atRisk());
    DispatchReply.EventStatus event = fixture.listEvents().getLast();
    assertInstanceOf(DispatchEvent.RestrictionsChanged.class, event.event());
    assertEquals(expected, event.getChange().atRisk());
    assertEquals(40_000, queryOffer(getTimeMillis() + 600_000));
    assertEquals(28_000, queryOffer(getTimeMillis() + HOUR_MILLIS));
  }

  @Test
  void addsAllOrNoneAndAnswersARepeatAlike() {
    Restriction limit = createLimit("limit", 0, HOUR_MILLIS, 8_000);
    Rejected rejection =
        assertInstanceOf(
            Rejected.class, addRestrictions(limit, createOptOut("away", 0, HOUR_MILLIS, "nobody")));
    assertEquals("away", rejection.batteryErrors().getFirst().batteryId());
    assertEquals(List.of(), listIds());
    RestrictionsAdded first = requireAdded(limit);
    fixture.getReplicas().forEach(fixture::restartReplica);
    RestrictionsAdded repeat = requireAdded(limit);
    assertEquals(List.of(1, 0), List.of(first.addedCount(), repeat.addedCount()));
    assertEquals(first.guaranteedMillis()[0], repeat.guaranteedMillis()[0]);
    Restriction other = createLimit("limit", 0, HOUR_MILLIS, 9_000);
    assertInstanceOf(Rejected.class, addRestrictions(other));
    assertInstanceOf(
        Rejected.class, fixture.appendEntry(new RestrictionEnd(CALLER, List.of("limit", "typo"))));
    assertEquals(List.of("limit"), listIds());
    fixture.appendEntry(new RestrictionEnd(CALLER, List.of("limit")));
    assertEquals(List.of(), listIds());
    assertEquals(1, requireAdded(other).addedCount());
  }

  @Test
  void skipsTheListedFormOfARestrictionThatBeganAtOnce() {
    requireAdded(createManyLimits(1).getFirst());
    long startMillis =
        fixture
            .runQuery(
                new ListRestrictions(ListRestrictions.Filter.NONE, "", false, "", 1),
                RestrictionPage.class)
            .restrictions()
            .getFirst()
            .startMillis();
    long nowMillis = getTimeMillis();

    Restriction listed =
        createLimit("limit-0", startMillis - nowMillis, limitEndMillis - nowMillis, 8_000);

    assertEquals(0, requireAdded(listed).addedCount());
  }

  @Test
  void addsALargeRequestInPartsBetweenWhichInstructionsPass() {
    requireAdded(createManyLimits(1).getFirst());
    var addition = new RestrictionAddition(CALLER, createManyLimits(5_501));
    var result =
        fixture.startCommand(fixture.client, new Append(RestrictionParts.divideAddition(addition)));
    waitForAdditions(2);
    long instructionIndex =
        fixture.requireAccepted(fixture.createRequest("i", 900, "north")).index();

    var answer = (RestrictionsAdded) fixture.awaitResult(result).orElseThrow();

    assertEquals(5_500, answer.addedCount());
    assertEquals(5_501, Arrays.stream(answer.guaranteedMillis()).filter(time -> time > 0).count());
    assertEquals(
        List.of(1, 999, 1_000, 1_000, 1_000, 1_000, 501),
        listAdditions().stream().map(part -> part.restrictions().size()).toList());
    assertTrue(instructionIndex < answer.index());
    assertEquals(
        List.of(1, 1_999, 1_000, 1_000, 1_000, 501),
        fixture.listEvents().stream()
            .map(DispatchReply.EventStatus::event)
            .filter(DispatchEvent.RestrictionsChanged.class::isInstance)
            .map(event -> ((DispatchEvent.RestrictionsChanged) event).restrictionCount())
            .toList());
  }

  @Test
  void changesNoPartOfALargeRequestWhoseLastRowIsInvalid() {
    List<Restriction> limits = createManyLimits(2_000);
    var invalid = new ArrayList<>(limits);
    invalid.add(limits.getFirst());
    assertInstanceOf(
        Rejected.class,
        fixture.appendEntry(
            RestrictionParts.divideAddition(new RestrictionAddition(CALLER, invalid))));
    assertEquals(List.of(), listIds());

    fixture.appendEntry(RestrictionParts.divideAddition(new RestrictionAddition(CALLER, limits)));
    List<String> ids = limits.stream().map(Restriction::restrictionId).toList();
    List<String> firstIds = listIds();
    var unknownEnd =
        new RestrictionEnd(CALLER, Stream.concat(ids.stream(), Stream.of("typo")).toList());
    assertInstanceOf(Rejected.class, fixture.appendEntry(RestrictionParts.divideEnd(unknownEnd)));
    assertEquals(firstIds, listIds());
    fixture.appendEntry(RestrictionParts.divideEnd(new RestrictionEnd(CALLER, ids)));
    assertEquals(List.of(), listIds());
  }

  @Test
  void nextLeaderAddsTheRemainingPartsWithoutTheCaller() {
    var addition = new RestrictionAddition(CALLER, createManyLimits(4_000));
    var _ =
        fixture.startCommand(fixture.client, new Append(RestrictionParts.divideAddition(addition)));
    waitForAdditions(1);

    fixture
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(message instanceof DispatchCall));
    fixture.getReplicas().forEach(fixture::restartReplica);
    fixture.runForMillis(3_000);

    assertEquals(
        addition.restrictions(),
        listAdditions().stream().flatMap(part -> part.restrictions().stream()).toList());
  }

  private List<Restriction> createManyLimits(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Restriction(
                    "limit-" + i,
                    "z",
                    List.of(),
                    Optional.empty(),
                    limitEndMillis,
                    Optional.of(8_000),
                    Optional.empty(),
                    Optional.empty()))
        .toList();
  }

  private void waitForAdditions(int count) {
    for (int millis = 0; millis < 1_000 && listAdditions().size() < count; millis++) {
      fixture.runForMillis(1);
    }
    // Reading the journal takes time, in which another part may follow.
    assertTrue(List.of(count, count + 1).contains(listAdditions().size()));
  }

  private List<RestrictionAddition> listAdditions() {
    return fixture.readEntries().stream()
        .flatMap(entry -> DispatchEntry.decode(entry).stream())
        .filter(RestrictionAddition.class::isInstance)
        .map(RestrictionAddition.class::cast)
        .toList();
  }

  private TestInverter connectInverter(String batteryId, int chargeWattHours) {
    var inverter = new TestInverter();
    inverter.chargeWattHours = chargeWattHours;
    fixture.connectInverter(batteryId, inverter);
    fixture.runForMillis(4_000);
    return inverter;
  }

  /** Connects the battery of a home that uses 800 W, and waits until that use is measured. */
  private TestInverter connectHome(String batteryId, int chargeWattHours) {
    TestInverter inverter = connectInverter(batteryId, chargeWattHours);
    inverter.homeWatts = 800;
    fixture.runForMillis(20_000);
    return inverter;
  }

  private boolean isHeld(TestInverter inverter) {
    return inverter.state.isActive(fixture.getUptimeMillis());
  }

  private long queryOffer(long startMillis) {
    return fixture
        .runQuery(
            new DispatchRequest.GetFleet(600, Optional.of(startMillis)),
            DispatchReply.FleetStatus.class)
        .regions()
        .getFirst()
        .exportCapacityWatts();
  }

  private List<String> listIds() {
    return fixture
        .runQuery(
            new ListRestrictions(ListRestrictions.Filter.BATTERY_ID, "in-0", false, "", 10),
            RestrictionPage.class)
        .restrictions()
        .stream()
        .map(summary -> summary.restriction().restrictionId())
        .toList();
  }

  private CommandResult addRestrictions(Restriction... restrictions) {
    return fixture.appendEntry(new RestrictionAddition(CALLER, List.of(restrictions)));
  }

  private RestrictionsAdded requireAdded(Restriction restriction) {
    CommandResult result = addRestrictions(restriction);
    return assertInstanceOf(RestrictionsAdded.class, result, result::toString);
  }

  private Restriction createLimit(String id, long fromMillis, long toMillis, int exportWatts) {
    return new Restriction(
        id,
        "z",
        List.of(),
        Optional.of(getTimeMillis() + fromMillis),
        getTimeMillis() + toMillis,
        Optional.of(exportWatts),
        Optional.empty(),
        Optional.empty());
  }

  private Restriction createOptOut(String id, long fromMillis, long toMillis, String batteryId) {
    return new Restriction(
        id,
        "",
        List.of(batteryId),
        Optional.of(getTimeMillis() + fromMillis),
        getTimeMillis() + toMillis,
        Optional.of(0),
        Optional.of(0),
        Optional.empty());
  }

  private long getTimeMillis() {
    return fixture.simulation.getTimeMillis();
  }

  private static Row createRow(String batteryId, String zoneId) {
    return new Row(
        batteryId,
        "north",
        DispatchFixture.RATING,
        Optional.empty(),
        Optional.of(zoneId),
        Optional.empty());
  }
}
