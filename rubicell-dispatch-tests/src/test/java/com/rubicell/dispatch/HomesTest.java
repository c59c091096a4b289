package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each battery can export 5 kW and import 4 kW, and serves its home while it is released. */
class HomesTest {
  private final DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "20000, 1000, 21",
    "70000, 1000, 20",
    "0, 1000, 40",
    "-20000, 1000, 40",
    "20000, -700, 40",
    "-14000, -700, 21",
    "-54000, -700, 20"
  })
  void reachesALevelWithItsFirstSplitAndHoldsFewBatteries(
      int watts, int homeWatts, int maxHeldCount) {
    connectHomes(40, _ -> homeWatts);
    instructPower(watts);
    assertOutputHolds(watts, 2, 130);
    assertTrue(countHeld() <= maxHeldCount + 1, countHeld() + " batteries are held");
    boolean hasExport = inverters.stream().anyMatch(inverter -> inverter.outputWatts > 0);
    assertTrue(!hasExport || inverters.stream().allMatch(inverter -> inverter.outputWatts >= 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 500, -3_000})
  void holdsALevelOfUnequalHomes(int watts) {
    int[] homeWatts = {200, 3_000, -1_500, 500, -2_500, 2_000};
    connectHomes(homeWatts.length, index -> homeWatts[index]);
    instructPower(watts);
    assertOutputHolds(watts, 10, 200);
  }

  @Test
  void keepsALevelWhileChargingHomesAreReleased() {
    connectHomes(8, _ -> -1_500);
    instructPower(3_000);
    assertOutputHolds(3_000, 2, 70);
    instructPower(-14_000);
    assertOutputHolds(-14_000, 2, 70);
    assertTrue(countHeld() < 8);
  }

  @Test
  void followsAChangeOfTheHomes() {
    connectHomes(20, _ -> 500);
    instructPower(8_000);
    fixture.runForMillis(20_000);
    inverters.forEach(inverter -> inverter.homeWatts = 1_500);
    assertOutputHolds(8_000, 15, 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000, 40_000})
  void keepsBatteriesHeldThroughFailover(int watts) {
    connectHomes(20, _ -> 1_000);
    instructPower(watts);
    fixture.runForMillis(20_000);
    fixture.awaitLeader().environment().crash();
    assertOutputHolds(watts, 0, 20);
    instructPower(watts + 5_000);
    assertOutputHolds(watts + 5_000, 2, 20);
  }

  @Test
  void ceaseReleasesHeldBatteries() {
    connectHomes(10, _ -> 1_000);
    instructPower(0);
    assertOutputHolds(0, 2, 5);
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "cease", fixture.simulation.getTimeMillis(), List.of("north"), 0, 0, 1));
    assertOutputHolds(10_000, 3, 20);
  }

  @Test
  void exclusionReleasesAHeldBattery() {
    connectHomes(10, _ -> 1_000);
    instructPower(0);
    fixture.runForMillis(5_000);
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of("north-0")));
    assertOutputHolds(0, 3, 20);
    assertEquals(1_000, inverters.getFirst().outputWatts);
  }

  private void connectHomes(int batteryCount, IntUnaryOperator homeWattsByIndex) {
    fixture.importRows(DispatchFixture.createRows("north", batteryCount), false);
    for (int index = 0; index < batteryCount; index++) {
      inverters.add(new TestInverter());
      inverters.getLast().homeWatts = homeWattsByIndex.applyAsInt(index);
      fixture.connectInverter("north-" + index, inverters.getLast());
    }
    fixture.runForMillis(12_000);
  }

  private void instructPower(long watts) {
    fixture.requireAccepted(fixture.createRequest("power" + watts, watts, "north"));
  }

  private long countHeld() {
    return inverters.stream()
        .filter(inverter -> inverter.state.isActive(fixture.getUptimeMillis()))
        .count();
  }

  /** Requires the output to be within 1% from {@code firstSecond} to {@code lastSecond}. */
  private void assertOutputHolds(int expectedWatts, int firstSecond, int lastSecond) {
    fixture.runForMillis(firstSecond * 1000L + 100);
    for (int second = firstSecond; second <= lastSecond; second++) {
      assertEquals(
          expectedWatts,
          inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum(),
          Math.abs(expectedWatts) / 100.0,
          "second " + second);
      fixture.runForMillis(1000);
    }
  }
}
