package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Inverters reconnect before they have responded to a level. */
class ReconnectedInverterTest {
  private static final int BATTERY_COUNT = 20;

  private final DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"30, 4", "45, 4", "45, 20", "45, 30"})
  void flagsNoHealthyInverterWithinItsDeadTime(int delaySeconds, int reconnectionSecond) {
    fixture.importRows(DispatchFixture.createRows("north", BATTERY_COUNT), false);
    for (int index = 0; index < BATTERY_COUNT; index++) {
      inverters.add(new TestInverter());
      inverters.getLast().delaySeconds = delaySeconds;
    }
    connectInverters();
    fixture.runForMillis(50_000);
    fixture.requireAccepted(fixture.createRequest("level", 30_000, "north"));
    fixture.runForMillis(1000L * reconnectionSecond);

    connectInverters();

    for (int second = reconnectionSecond + 1; second < 150; second++) {
      fixture.runForMillis(1_000);
      assertEquals(0, fixture.listRegions().getFirst().notDeliveringCount(), "second " + second);
      if (second > delaySeconds + 1) {
        assertEquals(30_000, sumOutputWatts(), "second " + second);
      }
    }
  }

  /** The level needs the battery, so it gets its setpoint again. */
  @ParameterizedTest
  @CsvSource({"0, false", "-15, false", "0, true", "7, true"})
  void flagsADeadInverterThatReconnectsAfterThirtySeconds(int standbyWatts, boolean restarts) {
    fixture.importRows(DispatchFixture.createRows("north", 1), false);
    var inverter = new TestInverter();
    inverter.response = _ -> standbyWatts;
    fixture.connectInverter("north-0", inverter);
    fixture.runForMillis(5_000);
    fixture.requireAccepted(fixture.createRequest("level", 3_000, "north"));
    fixture.runForMillis(30_000);

    if (restarts) {
      fixture.restartGateway();
    }
    fixture.connectInverter("north-0", inverter);

    fixture.runForMillis(15_000);
    assertEquals(0, fixture.listRegions().getFirst().notDeliveringCount());
    fixture.runForMillis(15_000);
    assertEquals(1, fixture.listRegions().getFirst().notDeliveringCount());
  }

  @Test
  void findsHomesThatChangedDuringAChangeOfGateway() {
    changeHomesAndGateway(50_000);
    fixture.runForMillis(12_000);

    assertEquals(8_000, sumOutputWatts());
  }

  /** Until then, their output may be a late response to the setpoints before the level. */
  @Test
  void findsSuchHomesAfterTheLongestDeadTimeIfTheLevelIsNew() {
    changeHomesAndGateway(20_000);
    fixture.runForMillis(55_000);

    assertEquals(8_000, sumOutputWatts());
  }

  private void changeHomesAndGateway(int levelMillis) {
    fixture.importRows(DispatchFixture.createRows("north", BATTERY_COUNT), false);
    for (int index = 0; index < BATTERY_COUNT; index++) {
      inverters.add(new TestInverter());
      inverters.getLast().homeWatts = 800;
    }
    connectInverters();
    fixture.runForMillis(15_000);
    fixture.requireAccepted(fixture.createRequest("level", 8_000, "north"));
    fixture.runForMillis(levelMillis);
    inverters.forEach(inverter -> inverter.homeWatts = 1_800);
    fixture.runForMillis(2_000);
    fixture.restartGateway();
    connectInverters();
  }

  private int sumOutputWatts() {
    return inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
  }

  private void connectInverters() {
    for (int index = 0; index < BATTERY_COUNT; index++) {
      fixture.connectInverter("north-" + index, inverters.get(index));
    }
  }
}
