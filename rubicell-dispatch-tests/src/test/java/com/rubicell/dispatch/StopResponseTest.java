package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a cease, the output of four batteries is either their homes' or a stuck inverter's. */
class StopResponseTest {
  private static final int BATTERY_COUNT = 4;

  private final DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 3_600})
  void reportsAnInverterThatIsStuckAtItsSetpoint(int meterStepJoules) {
    int stuckWatts = stickFirstInverter(meterStepJoules);

    assertEquals(stuckWatts, (double) getRegion().unresponsiveWatts(), stuckWatts / 10.0);
    inverters.getFirst().response = watts -> watts;
    fixture.runForMillis(15_000);
    assertEquals(0, getRegion().unresponsiveWatts());
  }

  @Test
  void reportsAStuckInverterThatHasChangedGateway() {
    int stuckWatts = stickFirstInverter(1);
    fixture.restartGateway();
    reconnectHomes();
    fixture.runForMillis(60_000);

    long unresponsiveWatts = getRegion().unresponsiveWatts();
    KnownIssue.expectFailure(
        "a stuck inverter that changes gateway is taken for its home's use",
        () -> assertEquals(stuckWatts, unresponsiveWatts));
  }

  @ParameterizedTest
  @CsvSource({"1, 400, 0", "1, 400, 30", "1, 4400, 0", "3600, 400, 0", "36000, 400, 0"})
  void reportsNoHealthyInverter(int meterStepJoules, int laterHomeWatts, int delaySeconds) {
    connectHomes(400, meterStepJoules);
    inverters.forEach(inverter -> inverter.delaySeconds = delaySeconds);
    holdLevel(19_000);
    inverters.forEach(inverter -> inverter.homeWatts = laterHomeWatts);
    cease();

    for (int second = 0; second < 120; second++) {
      fixture.runForMillis(1_000);
      assertEquals(0, getRegion().unresponsiveWatts(), "second " + second);
    }
  }

  /** The meters of 10 Wh show nothing of these homes before the instruction. */
  @Test
  void keepsOfferingHomesThatUseAboutTheirSetpoint() {
    connectHomes(900, 36_000);
    holdLevel(3_600);
    cease();

    for (int second = 0; second < 400; second += 10) {
      fixture.runForMillis(10_000);
      assertEquals(BATTERY_COUNT, getRegion().availableCount(), "second " + second);
    }
  }

  /** Returns its output, a minute after the cease. */
  private int stickFirstInverter(int meterStepJoules) {
    connectHomes(400, meterStepJoules);
    holdLevel(19_000);
    int stuckWatts = inverters.getFirst().outputWatts;
    inverters.getFirst().response = _ -> stuckWatts;
    cease();
    fixture.runForMillis(60_000);
    return stuckWatts;
  }

  private void connectHomes(int homeWatts, int meterStepJoules) {
    fixture.importRows(DispatchFixture.createRows("north", BATTERY_COUNT), false);
    while (inverters.size() < BATTERY_COUNT) {
      var inverter = new TestInverter();
      inverter.delaySeconds = 0;
      inverter.homeWatts = homeWatts;
      inverter.meterStepJoules = meterStepJoules;
      inverters.add(inverter);
    }
    reconnectHomes();
    fixture.runForMillis(30_000);
  }

  private void reconnectHomes() {
    for (int index = 0; index < inverters.size(); index++) {
      fixture.connectInverter("north-" + index, inverters.get(index));
    }
  }

  private void holdLevel(long watts) {
    fixture.requireAccepted(fixture.createRequest("level", watts, "north"));
    fixture.runForMillis(200_000);
  }

  private void cease() {
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "cease", fixture.simulation.getTimeMillis(), List.of("north"), 0, 0, 1));
  }

  private RegionStatus getRegion() {
    return fixture.listRegions().getFirst();
  }
}
