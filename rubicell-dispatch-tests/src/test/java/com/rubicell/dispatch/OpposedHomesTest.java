package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Regions in which some homes charge their batteries, and others discharge them. */
class OpposedHomesTest {
  private final DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  /** The battery that can import leaves a remainder that only the other can export. */
  @ParameterizedTest
  @ValueSource(ints = {-1_000, -500, -200})
  void holdsALevelBetweenTwoHomesWhoseBatteriesServeOneDirectionEach(int watts) {
    addHomes(1, 1_200, 800);
    addHomes(1, -1_200, 8_000);
    connectHomes();

    instructPower(watts);

    assertOutputHolds(watts);
  }

  /** Two batteries are empty or nearly so, and the other seven can export 35 kW. */
  @ParameterizedTest
  @ValueSource(ints = {800, 1_600})
  void holdsBatteriesThatChargeThemselvesWhenTheOthersAreAtTheirCapacity(int chargeWattHours) {
    addHomes(2, -3_000, chargeWattHours);
    addHomes(7, 1_200, 8_000);
    connectHomes();

    instructPower(35_000);

    assertOutputHolds(35_000);
    assertEquals(0, inverters.getFirst().outputWatts);
  }

  @Test
  void holdsAnEmptyBatteryThatBeginsToChargeItself() {
    addHomes(1, 0, 800);
    addHomes(7, 1_200, 8_000);
    connectHomes();
    instructPower(35_000);
    fixture.runForMillis(5_000);

    inverters.getFirst().homeWatts = -3_000;
    fixture.runForMillis(8_000);

    assertOutputHolds(35_000);
  }

  private void addHomes(int count, int homeWatts, int chargeWattHours) {
    for (int index = 0; index < count; index++) {
      inverters.add(new TestInverter());
      inverters.getLast().homeWatts = homeWatts;
      inverters.getLast().chargeWattHours = chargeWattHours;
    }
  }

  private void connectHomes() {
    fixture.importRows(DispatchFixture.createRows("north", inverters.size()), false);
    for (int index = 0; index < inverters.size(); index++) {
      fixture.connectInverter("north-" + index, inverters.get(index));
    }
    fixture.runForMillis(12_000);
  }

  private void instructPower(long watts) {
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "level", fixture.simulation.getTimeMillis(), List.of("north"), 0, watts, 600));
  }

  private void assertOutputHolds(int expectedWatts) {
    fixture.runForMillis(2_100);
    for (int second = 2; second < 130; second++) {
      int outputWatts = inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
      assertEquals(expectedWatts, outputWatts, "second " + second);
      fixture.runForMillis(1_000);
    }
  }
}
