package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The level of 20 inverters whose meters count in steps. */
class CoarseMeterLevelTest {
  private static final int BATTERY_COUNT = 20;

  private final DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  private record Window(double trueWatts, double reportedWatts) {}

  @Test
  void reportsAndCorrectsAnUndeclaredLimit() {
    connectFleet(2, 36_000, 0);
    instructPower(60_000);
    fixture.runForMillis(50_000);

    for (int index = 0; index < BATTERY_COUNT; index += 2) {
      inverters.get(index).response = watts -> Math.min(watts, 1_000);
    }
    fixture.runForMillis(30_000);

    Window window = measureWindow(20);
    assertEquals(window.trueWatts(), window.reportedWatts(), 6_000);
    assertEquals(60_000, measureWindow(10).trueWatts(), 1_200);
  }

  /** Some meters have made no step when the level starts, so their homes are taken for idle. */
  @ParameterizedTest
  @CsvSource({
    "10, 9000, 30000, 2",
    "30, 9000, 30000, 2",
    "10, 9000, -10000, 2",
    "10, 7200, -10000, 2",
    "30, 36000, -10000, 2",
    "30, 36000, 30000, 7"
  })
  void holdsALevelOfSlowInvertersSoonAfterTheyHaveConnected(
      int delaySeconds, int stepJoules, int watts, int tolerancePercent) {
    connectFleet(delaySeconds, stepJoules, 400);

    instructPower(watts);
    fixture.runForMillis(1000L * delaySeconds + 2_000);

    for (int second = 0; second < 130; second += 10) {
      double toleranceWatts = Math.abs(watts) * tolerancePercent / 100.0;
      assertEquals(watts, measureWindow(10).trueWatts(), toleranceWatts, "second " + second);
    }
  }

  private void connectFleet(int delaySeconds, int stepJoules, int homeWatts) {
    var random = new SplittableRandom(BATTERY_COUNT);
    fixture.importRows(DispatchFixture.createRows("north", BATTERY_COUNT), false);
    for (int index = 0; index < BATTERY_COUNT; index++) {
      var inverter = new TestInverter();
      inverter.delaySeconds = delaySeconds;
      inverter.meterStepJoules = stepJoules;
      inverter.homeWatts = homeWatts;
      inverter.uncountedJoules = random.nextInt(stepJoules);
      // The home has been served for the dead time before the connection.
      for (int second = 0; second < delaySeconds; second++) {
        inverter.advanceSecond(0);
      }
      inverters.add(inverter);
      fixture.connectInverter("north-" + index, inverter);
    }
    fixture.runForMillis(18_000);
  }

  private void instructPower(long watts) {
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "level", fixture.simulation.getTimeMillis(), List.of("north"), 0, watts, 1_800));
  }

  private Window measureWindow(int seconds) {
    double trueJoules = 0;
    double reportedJoules = 0;
    for (int second = 0; second < seconds; second++) {
      fixture.runForMillis(1_000);
      trueJoules += inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
      DispatchReply.RegionStatus status = fixture.listRegions().getFirst();
      reportedJoules += status.instructedWatts() - status.shortfallWatts() + status.excessWatts();
    }
    return new Window(trueJoules / seconds, reportedJoules / seconds);
  }
}
