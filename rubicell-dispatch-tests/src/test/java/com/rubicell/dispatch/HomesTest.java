package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Resplit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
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

  /** The batteries ramp down slowly after leases that the new gateway never saw. */
  @Test
  void takesTheEndOfAnotherGatewaysSetpointForNoHome() {
    connectHomes(10, _ -> 0);
    inverters.forEach(inverter -> inverter.rampWattsPerSecond = 200);
    instructPower(50_000);
    fixture.runForMillis(30_000);
    fixture.restartGateway();
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "cease", fixture.simulation.getTimeMillis(), List.of("north"), 0, 0, 1));
    reconnectHomes();
    fixture.runForMillis(12_000);
    instructPower(2_500);
    fixture.runForMillis(2_000);
    assertEquals(2_500, fixture.sumPowerWatts("north"));
    assertEquals(1, countHeld());
  }

  @Test
  void compensatesOneStuckInverterAmongHomesThroughAGatewayRestart() {
    int[] homeWatts = {-2_500, 300, 700, 2_000, 700};
    connectHomes(20, index -> index == 0 ? 5_000 : homeWatts[index % homeWatts.length]);
    inverters.getFirst().response = _ -> 5_000;
    instructPower(-10_000);
    assertOutputHolds(-10_000, 25, 45);
    fixture.runForMillis(20_000);
    fixture.restartGateway();
    fixture.runForMillis(6_000);
    reconnectHomes();
    for (int second = 0; second < 20; second++) {
      fixture.runForMillis(1_000);
      assertEquals(-10_000, sumOutputWatts(), 20_000.0, "second " + second);
    }
    assertOutputHolds(-10_000, 0, 10);
    instructPower(60_000);
    assertOutputHolds(60_000, 30, 100);
  }

  @Test
  void coversTheExclusionOfHomesThatARestartedGatewayDoesNotKnow() {
    for (int index = 0; index < 30; index++) {
      inverters.add(new TestInverter());
      inverters.getLast().homeWatts = 200 + 40 * index;
      inverters.getLast().meterStepJoules = index % 3 == 0 ? 3_600 : 1;
    }
    fixture.importRows(DispatchFixture.createRows("north", inverters.size()), false);
    reconnectHomes();
    fixture.runForMillis(30_000);
    instructPower(80_000);
    fixture.runForMillis(20_000);
    fixture.restartGateway();
    reconnectHomes();
    fixture.runForMillis(30_000);
    instructPower(10_000);
    fixture.runForMillis(30_000);
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test",
            DispatchRequest.BatteryAction.EXCLUDE,
            List.of("north-0", "north-1", "north-2")));
    for (int second = 0; second < 30; second++) {
      fixture.runForMillis(1_000);
      int toleranceWatts = second < 8 ? 2_000 : 1_000;
      assertEquals(10_000, sumOutputWatts(), toleranceWatts, "second " + second);
    }
  }

  /** Their leases end, and no setpoint with power is lost that would cause a re-split. */
  @Test
  void offsetsTheHomesOfBatteriesThatGoOfflineWhileHeldAtZero() {
    connectHomes(10, _ -> 1_000);
    instructPower(0);
    fixture.runForMillis(20_000);
    IntStream.range(0, 3).forEach(index -> fixture.disconnectBattery("north-" + index));
    fixture.runForMillis(5_000);
    assertEquals(-3_000, (double) fixture.sumPowerWatts("north"), 30);
  }

  /** Each ramp passes 0 W, the released output and the capacity, which all get a point. */
  @ParameterizedTest
  @ValueSource(ints = {20_011, 23_029, 250_007})
  void statesARampsLevelWithinTwoWattsAtEachFurtherPoint(int rampMillis) {
    connectHomes(10, index -> 300 + 137 * index);
    int[] offsetsMillis = IntStream.range(0, 8).map(point -> point * rampMillis).toArray();
    long[] watts = {37_591, -29_843, 39_443, -31_378, 37_141, -25_553, 41_017, -30_011};
    long startMillis =
        fixture
            .requireAccepted(
                new InstructionRequest(
                    "ramps",
                    fixture.simulation.getTimeMillis(),
                    List.of("north"),
                    0,
                    Optional.empty(),
                    offsetsMillis,
                    watts))
            .startMillis();
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test",
            DispatchRequest.BatteryAction.EXCLUDE,
            IntStream.range(0, 7).mapToObj(index -> "north-" + index).toList()));
    fixture.runForMillis(Math.min(7L * rampMillis - 1_000, 400_000));
    List<Resplit> resplits =
        fixture.readEntries().stream()
            .flatMap(
                entry -> DispatchEntry.decode(entry).flatMap(DispatchEntry::findResplit).stream())
            .toList();
    assertTrue(resplits.size() > 2 && resplits.size() < 60, resplits.size() + " re-splits");
    for (Resplit resplit : resplits) {
      for (int point = 0; point < resplit.shortfallWatts().length; point++) {
        long offsetMillis =
            resplit.startMillis() + resplit.pointOffsetsMillis()[point] - startMillis;
        int segment = (int) Math.min(6, offsetMillis / rampMillis);
        double fraction = (double) offsetMillis / rampMillis - segment;
        assertEquals(
            watts[segment] + fraction * (watts[segment + 1] - watts[segment]),
            (double) (resplit.split().levelWatts()[point] + resplit.shortfallWatts()[point]),
            2);
      }
    }
  }

  private void reconnectHomes() {
    for (int index = 0; index < inverters.size(); index++) {
      fixture.connectInverter("north-" + index, inverters.get(index));
    }
  }

  private int sumOutputWatts() {
    return inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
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
          expectedWatts, sumOutputWatts(), Math.abs(expectedWatts) / 100.0, "second " + second);
      fixture.runForMillis(1000);
    }
  }
}
