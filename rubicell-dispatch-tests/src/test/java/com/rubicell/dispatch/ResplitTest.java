package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResplitTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(2);

  @Test
  void startsFutureInstructionUnderAnotherLeaderAndNeverResumesOlderOne() {
    fixture.requireAccepted(fixture.createRequest("older", 10_000, "north"));
    fixture.requireAccepted(createProfile("future", 3_000, new int[] {0, 2_000}, -6_000, -6_000));
    fixture.awaitLeader().environment().crash();
    assertPowerAfter(2_500, 10_000);
    assertPowerAfter(1_000, -6_000);
    assertPowerAfter(2_000, 0);
    fixture.disconnectBattery("north-0");
    assertPowerAfter(12_000, 0);
  }

  @Test
  void ceaseCancelsFutureInstruction() {
    fixture.requireAccepted(createProfile("future", 3_000, new int[] {0, 60_000}, 6_000, 6_000));
    fixture.requireAccepted(createProfile("cease", 0, new int[] {0, 1_000}, 0, 0));
    assertPowerAfter(5_000, 0);
  }

  @Test
  void holdsLevelWhileBatteriesLeaveAndReturn() {
    fixture.requireAccepted(fixture.createRequest("a", 30_000, "north"));
    IntStream.range(0, 3).forEach(i -> fixture.disconnectBattery("north-" + i));
    assertPowerAfter(3_000, 30_000);
    IntStream.range(3, 6).forEach(i -> fixture.connectBattery("north-" + i, 0));
    assertPowerAfter(3_000, 20_000);
    assertEquals(10_000, fixture.listRegions().getFirst().shortfallWatts());
    IntStream.range(0, 3).forEach(i -> fixture.connectBattery("north-" + i, 8_000));
    assertPowerAfter(3_000, 30_000);
    assertEquals(0, fixture.listRegions().getFirst().shortfallWatts());
    assertEquals(10_000, fixture.listEvents().getFirst().maxShortfallWatts());
  }

  @Test
  void holdsLevelThatCannotLastToItsEnd() {
    fixture.requireAccepted(createProfile("a", 0, new int[] {0, 14_400_000}, 17_500, 17_500));
    IntStream.range(0, 5).forEach(i -> fixture.disconnectBattery("north-" + i));
    assertPowerAfter(3_000, 17_500);
  }

  @Test
  void resplitsInLaterSegmentOfProfile() {
    fixture.requireAccepted(
        createProfile(
            "a",
            0,
            new int[] {0, 1_000, 8_000, 9_000, 20_000},
            0,
            20_000,
            20_000,
            -12_000,
            -12_000));
    assertPowerAfter(2_000, 20_000);
    fixture.disconnectBattery("north-0");
    assertPowerAfter(3_000, 20_000);
    assertPowerAfter(5_000, -12_000);
    fixture.disconnectBattery("north-1");
    assertPowerAfter(3_000, -12_000);
  }

  @Test
  void appendsNothingWhileShortfallIsUnchanged() {
    fixture.requireAccepted(fixture.createRequest("a", 50_000, "north"));
    fixture.disconnectBattery("north-0");
    assertPowerAfter(2_000, 45_000);
    DeliveryCounts before = fixture.listEvents().getFirst().delivery();
    fixture.runForMillis(12_000);
    DeliveryCounts after = fixture.listEvents().getFirst().delivery();
    assertEquals(before.applied() + before.pending(), after.applied() + after.pending());
  }

  @Test
  void stopsExcludedBattery() {
    fixture.requireAccepted(fixture.createRequest("a", 9_000, "north"));
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of("north-4")));
    assertPowerAfter(1_000, 9_000);
    assertEquals(0, fixture.sumPowerWatts("north-4"));
    assertEquals(1, fixture.listRegions().getFirst().excludedCount());
  }

  @Test
  void includesBatteryWhenItsExclusionEndsUnlessItWasExcludedAgain() {
    long untilMillis = fixture.simulation.getTimeMillis() + 5_000;
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test",
            DispatchRequest.BatteryAction.EXCLUDE,
            List.of("north-4", "north-5"),
            Optional.of(untilMillis)));
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of("north-5")));
    fixture.awaitLeader().environment().crash();
    fixture.runForMillis(4_500);
    assertEquals(2, fixture.listRegions().getFirst().excludedCount());
    fixture.runForMillis(1_000);
    assertEquals(1, fixture.listRegions().getFirst().excludedCount());
  }

  @Test
  void stopsExportAboveTheReserveAndStillCharges() {
    fixture.importRows(
        List.of(
            new FleetImportPart.Row("north-0", "north", DispatchFixture.RATING, Optional.of(3_200)),
            new FleetImportPart.Row(
                "north-new", "north", DispatchFixture.RATING, Optional.of(8_000))),
        true);
    fixture.importRows(DispatchFixture.createRows("north", 10), true);
    fixture.connectBattery("north-0", 8_000);
    fixture.connectBattery("north-new", 8_000);
    fixture.runForMillis(2_000);
    assertEquals(50_000, fixture.listRegions().getFirst().exportCapacityWatts());
    fixture.requireAccepted(fixture.createRequest("export", 50_000, "north"));
    assertPowerAfter(1_000, 50_000);

    fixture.connectBattery("north-0", 3_900);
    assertPowerAfter(3_000, 45_000);
    fixture.requireAccepted(fixture.createRequest("import", -44_000, "north"));
    assertPowerAfter(1_000, -44_000);
  }

  @Test
  void excludesABatteryWhileAnImportIsCompleted() {
    for (int partIndex = 0; partIndex < 100; partIndex++) {
      var _ =
          fixture.startCommand(
              fixture.client,
              new DispatchRequest.Append(
                  new FleetImportPart(
                      "administrator:test",
                      1,
                      partIndex,
                      100,
                      Optional.empty(),
                      false,
                      DispatchFixture.createRows("region" + partIndex, 1))));
      fixture.runForMillis(30);
    }
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of("north-4")));
    assertTrue(fixture.awaitLeader().stateMachine().getBatteryCount() < 120);
    fixture.runForMillis(3_000);
    assertEquals(120, fixture.awaitLeader().stateMachine().getBatteryCount());
    assertEquals(1, fixture.listRegions().getFirst().excludedCount());
  }

  @Test
  void keepsMovedBatteryOutOfOlderInstruction() {
    fixture.requireAccepted(fixture.createRequest("older", 18_000, "north"));
    fixture.requireAccepted(fixture.createRequest("newer", 1_000, "south"));
    fixture.importRows(
        List.of(new FleetImportPart.Row("south-0", "north", DispatchFixture.RATING)), true);
    fixture.runForMillis(DispatchFixture.PERIOD_SECONDS * 1000L);
    fixture.connectBattery("south-0", 8_000);
    fixture.runForMillis(2_000);
    fixture.disconnectBattery("north-0");
    assertPowerAfter(3_000, 18_000);
    assertEquals(0, fixture.sumPowerWatts("south-0"));
    fixture.requireAccepted(fixture.createRequest("next", 50_000, "north"));
    assertPowerAfter(1_000, 45_000);
  }

  private InstructionRequest createProfile(
      String instructionId, long startDelayMillis, int[] offsetsMillis, long... watts) {
    long nowMillis = fixture.simulation.getTimeMillis();
    return new InstructionRequest(
        instructionId,
        nowMillis,
        List.of("north"),
        0,
        startDelayMillis == 0 ? Optional.empty() : Optional.of(nowMillis + startDelayMillis),
        offsetsMillis,
        watts);
  }

  private void assertPowerAfter(long delayMillis, long expectedWatts) {
    fixture.runForMillis(delayMillis);
    assertEquals(expectedWatts, fixture.sumPowerWatts("north"));
  }
}
