package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
    fixture.awaitLeader();
    for (int count = 0; !areAllAvailable(); count++) {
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
