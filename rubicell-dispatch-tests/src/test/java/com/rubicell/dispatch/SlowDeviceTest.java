package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty inverters of 5 kW whose response or whose readings are slow, coarse or missing. */
class SlowDeviceTest {
  private static final int BATTERY_COUNT = 20;

  private final DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1_800, 4_500, 9_000, 10_800, 18_000, 22_500})
  void holdsALevelWithAnyMeterStep(int stepJoules) {
    connectFleet(
        inverter -> {
          inverter.homeWatts = 210 + 20 * inverters.size();
          inverter.meterStepJoules = stepJoules;
        });
    fixture.runForMillis(45_000);

    instructPower(4_000);
    fixture.runForMillis(30_000);
    assertWindows(4_000, 10, 600);

    instructPower(30_000);
    fixture.runForMillis(30_000);
    assertWindows(30_000, 10, 900);
  }

  @ParameterizedTest
  @CsvSource({"250, 3600", "500, 3600", "150, 3600", "50, 1"})
  void takesARampForNoLoss(int rampWattsPerSecond, int stepJoules) {
    connectFleet(
        inverter -> {
          inverter.rampWattsPerSecond = rampWattsPerSecond;
          inverter.meterStepJoules = stepJoules;
        });

    instructPower(80_000);
    assertTrue(measureOutput(120).getMax() <= 1.02 * 80_000);
    instructPower(40_000);
    assertTrue(measureOutput(120).getMin() >= 0.98 * 40_000);
    assertWindows(40_000, 1, 400);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 30, 45})
  void addsTheDeadTimeToTheTimeOfAMeterStep(int delaySeconds) {
    connectFleet(
        inverter -> {
          inverter.delaySeconds = delaySeconds;
          inverter.meterStepJoules = 36_000;
          inverter.extension = new StatusExtension(1_500, 1_500, 0);
        });

    instructPower(16_000);
    fixture.runForMillis(120_000);

    assertEquals(0, getRegion().notDeliveringCount());
  }

  @Test
  void keepsInvertersThatRampTowardsAReversal() {
    connectFleet(inverter -> inverter.rampWattsPerSecond = 90);
    instructPower(95_000);
    fixture.runForMillis(57_000);

    instructPower(-75_000);
    fixture.runForMillis(110_000);

    assertEquals(0, getRegion().notDeliveringCount());
    assertWindows(-75_000, 3, 1_500);
  }

  @Test
  void takesALateReadingForNoPresentOne() {
    connectFleet(inverter -> inverter.homeWatts = 400);
    instructPower(30_000);
    fixture.runForMillis(20_000);
    inverters.forEach(inverter -> inverter.readingDelaySeconds = 20);
    fixture.runForMillis(30_000);

    instructPower(4_000);
    fixture.runForMillis(5_000);

    assertEquals(0, getRegion().meteredWatts());
    assertEquals(0, getRegion().excessWatts());
    assertWindows(4_000, 6, 40);
  }

  @Test
  void reportsNoShortfallForHomesWithoutReadings() {
    connectFleet(inverter -> inverter.homeWatts = 400);
    instructPower(7_000);
    fixture.runForMillis(10_000);

    inverters.forEach(inverter -> inverter.sendsReadings = false);
    fixture.runForMillis(20_000);

    assertWindows(7_000, 1, 70);
    assertEquals(0, getRegion().shortfallWatts());
    assertEquals(0, getRegion().excessWatts());
  }

  @ParameterizedTest
  @CsvSource({"18, 8", "30, 8", "40, 20"})
  void takesALateResponseForNoHome(int delaySeconds, int highSeconds) {
    connectSlowHomes(delaySeconds);
    instructPower(90_000);
    fixture.runForMillis(1_000L * highSeconds);

    instructPower(10_000);
    fixture.runForMillis(1_000L * (delaySeconds + 2));

    assertWindows(10_000, 12, 200);
  }

  @Test
  void takesTheResponseToAnotherGatewayForNoHome() {
    connectSlowHomes(18);
    instructPower(90_000);
    fixture.runForMillis(30_000);
    instructPower(10_000);
    fixture.runForMillis(2_000);

    fixture.restartGateway();
    reconnectFleet();
    fixture.runForMillis(18_000);

    assertWindows(10_000, 12, 200);
  }

  /** They have been stuck since before the instruction, so their output looked like a home's. */
  @ParameterizedTest
  @CsvSource({"3, 2000", "20, 2000", "3, 500"})
  void reportsTheOutputThatIgnoredAnInstructionAfterACease(int stuckCount, int firstWatts) {
    connectFleet(
        inverter -> {
          inverter.homeWatts = 400;
          if (inverters.size() < stuckCount) {
            inverter.response = _ -> firstWatts;
          }
        });
    instructPower(90_000);
    if (firstWatts != 2_000) {
      // A change after a battery's first reading at a gateway looks like a response.
      fixture.restartGateway();
      reconnectFleet();
      fixture.runForMillis(3_000);
    }
    inverters.subList(0, stuckCount).forEach(inverter -> inverter.response = _ -> 2_000);
    fixture.runForMillis(25_000);

    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "cease", fixture.simulation.getTimeMillis(), List.of("north"), 0, 0, 1));

    for (int seconds = 10; seconds <= 120; seconds += 10) {
      fixture.runForMillis(10_000);
      RegionStatus region = getRegion();
      long homeWatts = region.releasedWatts() - region.unresponsiveWatts();
      // A battery's former own use counts until its output has had time to settle.
      long formerWatts = firstWatts == 2_000 || seconds > 50 ? 0 : firstWatts;
      assertEquals(
          2_000.0 * stuckCount,
          (double) (region.meteredWatts() - homeWatts),
          (double) (formerWatts * stuckCount),
          "at " + seconds);
    }
    inverters.forEach(inverter -> inverter.response = watts -> watts);
    fixture.runForMillis(10_000);
    assertEquals(0, getRegion().unresponsiveWatts());
    assertTrue(getRegion().releasedWatts() > 0);
  }

  private void connectSlowHomes(int delaySeconds) {
    connectFleet(
        inverter -> {
          inverter.homeWatts = 400;
          inverter.delaySeconds = delaySeconds;
        });
    fixture.runForMillis(1_000L * delaySeconds);
  }

  private void connectFleet(Consumer<TestInverter> configurer) {
    fixture.importRows(DispatchFixture.createRows("north", BATTERY_COUNT), false);
    while (inverters.size() < BATTERY_COUNT) {
      var inverter = new TestInverter();
      inverter.delaySeconds = 2;
      configurer.accept(inverter);
      inverter.uncountedJoules = fixture.simulation.getRandom().nextInt(inverter.meterStepJoules);
      inverters.add(inverter);
    }
    reconnectFleet();
    fixture.runForMillis(15_000);
  }

  private void reconnectFleet() {
    for (int index = 0; index < inverters.size(); index++) {
      fixture.connectInverter("north-" + index, inverters.get(index));
    }
  }

  private RegionStatus getRegion() {
    return fixture.listRegions().getFirst();
  }

  private void instructPower(long watts) {
    fixture.requireAccepted(fixture.createRequest("power" + watts, watts, "north"));
  }

  private IntSummaryStatistics measureOutput(int seconds) {
    var statistics = new IntSummaryStatistics();
    for (int second = 0; second < seconds; second++) {
      fixture.runForMillis(1_000);
      statistics.accept(inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum());
    }
    return statistics;
  }

  /** Checks the mean of the true output in each of the next windows of 10 s. */
  private void assertWindows(int expectedWatts, int windowCount, int toleranceWatts) {
    for (int window = 0; window < windowCount; window++) {
      double meanWatts = measureOutput(10).getAverage();
      assertEquals(expectedWatts, meanWatts, toleranceWatts, "window " + window);
    }
  }
}
