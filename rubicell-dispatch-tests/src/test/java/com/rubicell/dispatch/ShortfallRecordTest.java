package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A home of 1,000 W gives most of a level of 1,500 W, after the other battery was excluded. */
class ShortfallRecordTest {
  private final DispatchFixture fixture = new DispatchFixture(1);
  private final TestInverter home = new TestInverter();

  ShortfallRecordTest() {
    fixture.importRows(DispatchFixture.createRows("north", 2), false);
    home.homeWatts = 1_000;
    fixture.connectInverter("north-0", home);
    fixture.connectInverter("north-1", new TestInverter());
    changeBattery(DispatchRequest.BatteryAction.EXCLUDE, "north-0");
    fixture.runForMillis(12_000);
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "level", fixture.simulation.getTimeMillis(), List.of("north"), 0, 1_500, 3_600));
    changeBattery(DispatchRequest.BatteryAction.EXCLUDE, "north-1");
    fixture.runForMillis(5_000);
    assertEquals(500, getMaxShortfallWatts());
  }

  @Test
  void followsAHomeThatNoBatteryCanOffset() {
    home.homeWatts = 200;

    fixture.runForMillis(15_000);

    assertEquals(1_300, getMaxShortfallWatts());
  }

  @Test
  void countsNoHomeOnceAllBatteriesHaveLeft() {
    changeBattery(DispatchRequest.BatteryAction.RETIRE, "north-0", "north-1");

    fixture.runForMillis(DispatchFixture.PERIOD_SECONDS * 1000 + 5_000);

    assertEquals(1_500, getMaxShortfallWatts());
  }

  private void changeBattery(DispatchRequest.BatteryAction action, String... batteryIds) {
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries("administrator:test", action, List.of(batteryIds)));
  }

  private long getMaxShortfallWatts() {
    return fixture.listEvents().getFirst().maxShortfallWatts();
  }
}
