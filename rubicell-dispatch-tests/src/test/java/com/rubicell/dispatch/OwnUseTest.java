package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home's own use stays known when its battery's gateway, its region or the leader changes. */
class OwnUseTest {
  private static final int BATTERY_COUNT = 40;

  private final DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {-5_000, 8_000, 100_000})
  void reachesALevelAfterAGatewayAndTheLeaderHaveRestarted(int watts) {
    connectHomes(index -> 220 + 40 * index);
    instructPower(0);
    fixture.runForMillis(10_000);
    fixture.restartGateway();
    reconnectHomes();
    fixture.runForMillis(15_000);
    fixture.awaitLeader().environment().crash();
    fixture.runForMillis(15_000);

    instructPower(watts);

    assertOutputHolds(watts, 2, 80);
  }

  @Test
  void keepsALevelWhenTheLeaderAndAGatewayFailTogether() {
    connectHomes(_ -> 800);
    instructPower(16_000);
    fixture.runForMillis(10_000);

    fixture.awaitLeader().environment().crash();
    fixture.restartGateway();
    reconnectHomes();

    assertOutputHolds(16_000, 0, 30);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 11_000, 16_500, 23_000, -9_000})
  void holdsALevelOfLargeHomesWhoseMeanIsNearZero(int watts) {
    connectHomes(index -> index % 2 == 0 ? -3_000 : 2_950);

    instructPower(watts);

    assertOutputHolds(watts, 3, 50);
  }

  @Test
  void offsetsFailedBatteriesThatWereHeldAtZeroBeforeTheNextRotation() {
    connectHomes(_ -> 1_000);
    instructPower(8_000);
    fixture.runForMillis(20_000);
    List<TestInverter> failed =
        inverters.stream().filter(inverter -> inverter.outputWatts == 0).limit(2).toList();

    // The leader journals this as it would a refusal of every setpoint.
    failed.forEach(inverter -> inverter.response = _ -> 1_000);
    int[] offsets = failed.stream().mapToInt(inverters::indexOf).toArray();
    byte state = PowerLimits.FAILED_IN_BOTH_DIRECTIONS;
    var entry =
        new PowerLimitEntry(List.of(new RegionAvailability(0, offsets, new byte[] {state, state})));
    fixture
        .awaitLeader()
        .journal()
        .append(entry.getType(), entry.getHeaderPeriod(), entry.encode());

    assertOutputHolds(8_000, 8, 30);
  }

  /** The mean says little about the homes that a split holds. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 30_000, 70_000})
  void reachesALevelOfUnequalHomesWithItsOwnSplit(int watts) {
    connectHomes(index -> index < BATTERY_COUNT / 2 ? 150 : 1_950);

    instructPower(watts);

    assertOutputHolds(watts, 2, 130);
  }

  @Test
  void reportsTheHomesOfBatteriesThatHaveJustChangedGateway() {
    connectHomes(_ -> 800);
    instructPower(40_000);
    fixture.runForMillis(10_000);
    long releasedWatts = fixture.listRegions().getFirst().releasedWatts();

    fixture.restartGateway();
    reconnectHomes();
    fixture.runForMillis(4_000);

    assertTrue(releasedWatts >= 20_000, "releasedWatts=" + releasedWatts);
    assertEquals(BATTERY_COUNT, fixture.listRegions().getFirst().reportingCount());
    assertEquals(releasedWatts, fixture.listRegions().getFirst().releasedWatts());
  }

  @Test
  void replacesTheHomesOfRetiredBatteries() {
    connectHomes(_ -> 1_000);
    instructPower(60_000);
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test",
            DispatchRequest.BatteryAction.RETIRE,
            IntStream.range(30, BATTERY_COUNT).mapToObj(index -> "north-" + index).toList()));
    long periodMillis = 1000L * DispatchFixture.PERIOD_SECONDS;

    fixture.runForMillis(periodMillis - fixture.simulation.getTimeMillis() % periodMillis);
    inverters.subList(30, BATTERY_COUNT).clear();

    assertOutputHolds(60_000, 5, 60);
  }

  @Test
  void countsTheHomesOfBatteriesThatStayOffline() {
    connectHomes(_ -> 1_000);
    IntStream.range(30, BATTERY_COUNT).forEach(i -> fixture.disconnectBattery("north-" + i));
    inverters.subList(30, BATTERY_COUNT).clear();
    fixture.runForMillis(60_000);

    instructPower(60_000);

    assertOutputHolds(50_000, 2, 20);
    assertEquals(10_000, fixture.listRegions().getFirst().shortfallWatts());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dropsTheHomeOfAnOfflineBatteryThatIsExcluded(boolean isExcluded) {
    fixture.importRows(DispatchFixture.createRows("north", 2), false);
    for (int index = 0; index < 2; index++) {
      inverters.add(new TestInverter());
      inverters.getLast().homeWatts = 1_000;
    }
    reconnectHomes();
    fixture.runForMillis(12_000);
    fixture.disconnectBattery("north-1");
    inverters.removeLast();

    if (isExcluded) {
      fixture.runCommand(
          new DispatchRequest.ChangeBatteries(
              "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of("north-1")));
    }
    fixture.runForMillis(2_000L * DispatchFixture.PERIOD_SECONDS);
    instructPower(4_000);

    assertOutputHolds(isExcluded ? 4_000 : 3_000, 2, 10);
  }

  @Test
  void reportsAValueThatHasChangedByLessThanAStepWithinSeconds() {
    connectHomes(_ -> 900);
    inverters.forEach(inverter -> inverter.homeWatts = 980);
    fixture.runForMillis(9_000);
    instructPower(60_000);
    fixture.runForMillis(1_000);

    fixture.restartGateway();
    reconnectHomes();

    assertOutputHolds(60_000, 1, 20);
  }

  /** Full batteries cannot offset homes that draw power, and empty ones not those with panels. */
  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void holdsMoreHomesWhenNoBatteryCanOffsetThem(int sign) {
    connectHomes(_ -> sign * 800);
    inverters.forEach(inverter -> inverter.chargeWattHours = sign > 0 ? 15_900 : 100);
    fixture.runForMillis(3_000);
    instructPower(sign * 16_000L);
    fixture.runForMillis(5_000);

    inverters.forEach(inverter -> inverter.homeWatts = sign * 1_300);

    assertOutputHolds(sign * 16_000, 6, 30);
  }

  private void connectHomes(IntUnaryOperator homeWattsByIndex) {
    fixture.importRows(DispatchFixture.createRows("north", BATTERY_COUNT), false);
    for (int index = 0; index < BATTERY_COUNT; index++) {
      inverters.add(new TestInverter());
      inverters.getLast().homeWatts = homeWattsByIndex.applyAsInt(index);
    }
    reconnectHomes();
    fixture.runForMillis(12_000);
  }

  private void reconnectHomes() {
    for (int index = 0; index < inverters.size(); index++) {
      fixture.connectInverter("north-" + index, inverters.get(index));
    }
  }

  private void instructPower(long watts) {
    fixture.requireAccepted(fixture.createRequest("power" + watts, watts, "north"));
  }

  /** Requires the output to be within 1% from {@code firstSecond} to {@code lastSecond}. */
  private void assertOutputHolds(int expectedWatts, int firstSecond, int lastSecond) {
    fixture.runForMillis(firstSecond * 1000L + 100);
    for (int second = firstSecond; second <= lastSecond; second++) {
      int outputWatts = inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
      assertEquals(expectedWatts, outputWatts, Math.abs(expectedWatts) / 100.0, "second " + second);
      fixture.runForMillis(1000);
    }
  }
}
