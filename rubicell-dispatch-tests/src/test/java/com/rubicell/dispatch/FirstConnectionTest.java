package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A region has a baseline as soon as its batteries can be instructed for the first time. */
class FirstConnectionTest {
  private static final int BATTERY_COUNT = 4;

  private final DispatchFixture fixture = new DispatchFixture(3);
  private final List<TestInverter> inverters = new ArrayList<>();

  @BeforeEach
  void enrolBatteries() {
    fixture.importRows(DispatchFixture.createRows("north", 2 * BATTERY_COUNT), false);
    fixture.runForMillis(2_000);
  }

  @ParameterizedTest
  @CsvSource({"700, 1, 0", "700, 1, 2", "0, 1, 0", "0, 1, 2", "3600, 3600, 0", "3600, 3600, 2"})
  void hasABaselineForAnInstructionAtTheFirstAvailability(
      int homeWatts, int meterStepJoules, int startSecond) {
    connectHomes(homeWatts);
    inverters.forEach(inverter -> inverter.meterStepJoules = meterStepJoules);
    // The first status precedes the first reading.
    inverters.forEach(inverter -> inverter.readingDelaySeconds = 1);
    waitForAvailability();

    long originMillis = fixture.simulation.getTimeMillis() / 1000 * 1000;
    var bookings = new BookingFixture(fixture, originMillis);
    if (startSecond == 0) {
      bookings.dispatchNow("first", 600, 19_000);
    } else {
      bookings.bookNorth("first", startSecond + 4, 600, 19_000);
    }

    assertBaselineHolds((long) BATTERY_COUNT * homeWatts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_050, 1_100, 1_150, 1_200, 1_400, 1_600, 1_800, 2_000, 2_050})
  void hasABaselineIfTheLeaderFailsDuringTheFirstMeasurement(int delayMillis) {
    connectHomes(700);
    fixture.runForMillis(delayMillis);
    DispatchFixture.Replica leader = fixture.awaitLeader();
    leader.environment().crash();
    waitForAvailability();
    fixture.startReplica(leader.environment().getNodeId(), leader.disk());

    instructExport();

    assertBaselineHolds(BATTERY_COUNT * 700);
  }

  @Test
  void hasABaselineOfZeroForBatteriesThatReportNoReadingBeforeTheirFirstSetpoint() {
    connectHomes(0);
    inverters.forEach(inverter -> inverter.sendsReadings = false);
    waitForAvailability();

    instructExport();
    inverters.forEach(inverter -> inverter.sendsReadings = true);

    assertBaselineHolds(0);
  }

  @Test
  void addsBatteriesThatFirstConnectDuringAnInstructionBeforeItHoldsThem() {
    connectHomes(700);
    fixture.runForMillis(15_000);
    instructExport();
    fixture.runForMillis(5_000);

    connectHomes(1_500);
    inverters.forEach(inverter -> inverter.response = _ -> inverter.homeWatts);
    fixture.runForMillis(3_500);

    assertBaselineHolds(BATTERY_COUNT * (700 + 1_500));
  }

  /** Their first readings are 0 J. Six readings give each home's use to within 600 W. */
  @Test
  void measuresCoarseMetersThatFirstConnectDuringAnInstruction() {
    connectHomes(700);
    fixture.runForMillis(15_000);
    instructExport();
    fixture.runForMillis(5_000);

    connectHomes(1_200);
    inverters
        .subList(BATTERY_COUNT, 2 * BATTERY_COUNT)
        .forEach(each -> each.meterStepJoules = 3_600);
    waitForAvailability();
    fixture.requireAccepted(fixture.createRequest("second", 39_000, "north"));
    fixture.runForMillis(2_000);

    assertEquals(
        BATTERY_COUNT * (700 + 1_200),
        (double) fixture.findJournaledBaselineWatts().orElseThrow(),
        2_400);
  }

  /** One of the four meters of 1 Wh steps in each second, so three first read 0 J. */
  @Test
  void measuresCoarseMetersWhoseNeighboursShowHomes() {
    connectHomes(900);
    for (int index = 0; index < BATTERY_COUNT; index++) {
      inverters.get(index).meterStepJoules = 3_600;
      inverters.get(index).uncountedJoules = 900L * index;
    }
    waitUntil(() -> fixture.listRegions().getFirst().availableCount() >= 3);

    fixture.requireAccepted(fixture.createRequest("first", 15_000, "north"));
    fixture.runForMillis(20_000);

    assertEquals(3_600, (double) fixture.findJournaledBaselineWatts().orElseThrow(), 600);
  }

  @Test
  void measuresCoarseMetersThatAllFirstReadZero() {
    connectHomes(900);
    inverters.forEach(inverter -> inverter.meterStepJoules = 3_600);
    waitForAvailability();

    instructExport();
    fixture.runForMillis(20_000);

    long watts = fixture.findJournaledBaselineWatts().orElseThrow();
    KnownIssue.expectFailure(
        "homes whose meters all first read 0 J count as 0 W in an immediate instruction",
        () -> assertEquals(3_600, (double) watts, 1_200));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void measuresBatteriesWhoseReadingsAreLate(int delaySeconds) {
    connectHomes(700);
    inverters.forEach(inverter -> inverter.readingDelaySeconds = delaySeconds);
    waitForAvailability();

    instructExport();

    assertBaselineHolds(BATTERY_COUNT * 700);
  }

  /** No constant power explains six readings of these meters of 1 Wh. */
  @Test
  void offersBatteriesWhoseOwnUseIsNeverSteady() {
    connectHomes(0);
    inverters.forEach(inverter -> inverter.meterStepJoules = 3_600);
    for (int second = 0; second < 12; second++) {
      int homeWatts = second % 2 == 0 ? 7_200 : -7_200;
      inverters.forEach(inverter -> inverter.homeWatts = homeWatts);
      fixture.runForMillis(1_000);
    }

    assertTrue(areAllAvailable());
  }

  private void connectHomes(int homeWatts) {
    for (int count = 0; count < BATTERY_COUNT; count++) {
      var inverter = new TestInverter();
      inverter.delaySeconds = 0;
      inverter.rampWattsPerSecond = 20_000;
      inverter.homeWatts = homeWatts;
      fixture.connectInverter("north-" + inverters.size(), inverter);
      inverters.add(inverter);
    }
  }

  private void waitForAvailability() {
    waitUntil(this::areAllAvailable);
  }

  private void waitUntil(BooleanSupplier isAvailable) {
    fixture.awaitLeader();
    for (int count = 0; !isAvailable.getAsBoolean(); count++) {
      assertTrue(count < 1_000, "the batteries are not available after 10 s");
      fixture.simulation.runFor(Duration.ofMillis(10));
    }
  }

  private boolean areAllAvailable() {
    return fixture.listRegions().getFirst().availableCount() == inverters.size();
  }

  private void instructExport() {
    fixture.requireAccepted(fixture.createRequest("first", 19_000, "north"));
  }

  /** Checks each of three periods, across a change of leader. */
  private void assertBaselineHolds(long expectedWatts) {
    for (int count = 0; count < 3; count++) {
      assertEquals(
          Optional.of(expectedWatts), fixture.findJournaledBaselineWatts(), "period " + count);
      fixture.restartReplica(fixture.awaitLeader());
      fixture.runForMillis(1000L * DispatchFixture.PERIOD_SECONDS);
    }
  }
}
