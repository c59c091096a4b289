package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One battery misses the setpoint that ends its instruction. */
class MissedStopTest {
  private final DispatchFixture fixture = new DispatchFixture(1);
  private final TestInverter inverter = new TestInverter();

  MissedStopTest() {
    fixture.importRows(DispatchFixture.createRows("north", 1), false);
    fixture.connectInverter("north-0", inverter);
    fixture.runForMillis(5_000);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1000, true"})
  void stopsBatteryThatReconnectsAfterTheNewerInstructionHasEnded(
      int watts, boolean sendsReadings) {
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    fixture.runForMillis(1_000);
    fixture.disconnectBattery("north-0");
    instructForOneSecond(watts);
    fixture.runForMillis(2_000);
    inverter.sendsReadings = sendsReadings;
    fixture.connectInverter("north-0", inverter);
    fixture.runForMillis(500);
    assertEquals(3_000, fixture.sumPowerWatts("north"));

    fixture.runForMillis(sendsReadings ? 1_000 : 3_000);
    assertEquals(0, fixture.sumPowerWatts("north"));
    long stopIndex = inverter.state.getSetpointIndex();
    fixture.runForMillis(8_000);
    assertTrue(fixture.awaitLeader().journal().getNextIndex() - stopIndex < 6, "the stop recurs");
  }

  @Test
  void ceaseDoesNotWaitForThePreviousConfirmation() {
    startWithLateConfirmation();
    instructForOneSecond(0);
    fixture.runForMillis(50);
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @Test
  void revokesUnconfirmedSetpointWhoseSuccessorEndedUnsent() {
    startWithLateConfirmation();
    instructForOneSecond(1_000);
    fixture.runForMillis(3_500);
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @Test
  void stopsBatteryThatWasMovedWhileItWasDisconnected() {
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    fixture.importRows(
        List.of(new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING)), true);
    disconnectAcrossPeriodStart();
    reconnectBattery();
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 600})
  void stopsDisconnectedBatteryThatMovedIntoAnInstructedRegion(int durationSeconds) {
    fixture.importRows(DispatchFixture.createRows("south", 1), false);
    fixture.connectBattery("south-0", 8_000);
    fixture.runForMillis(3_000);
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "other",
            fixture.simulation.getTimeMillis(),
            List.of("south"),
            0,
            1_000,
            durationSeconds));
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    fixture.importRows(
        List.of(new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING)), true);
    disconnectAcrossPeriodStart();
    fixture.restartGateway();
    reconnectBattery();
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @Test
  void stopsBatteryThatWasRetiredWhileItWasDisconnected() {
    retireAfterDisconnection();
    reconnectBattery();
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @Test
  void stopsRetiredBatteryThatReconnectsToAnotherGateway() {
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    retireBattery();
    disconnectAcrossPeriodStart();
    fixture.restartGateway();
    reconnectBattery();
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsBatteryThatMissedItsRetirementAndReconnectsToARunningGateway(boolean isHalfOpen) {
    Runnable gatewaySwitch = fixture.startSecondGateway();
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    runUntilBeforePeriodStart();
    if (isHalfOpen) {
      fixture.silenceBattery("north-0");
    } else {
      fixture.disconnectBattery("north-0");
    }
    fixture.dropsRenewals = true;
    retireBattery();
    fixture.runForMillis(500);
    fixture.dropsRenewals = false;
    assertEquals(3_000, inverter.state.getPowerWatts(fixture.getUptimeMillis()));

    gatewaySwitch.run();
    reconnectBattery();
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @Test
  void batteryRunsAtAnotherGatewayUntilItsRetirement() {
    Runnable gatewaySwitch = fixture.startSecondGateway();
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    long periodMillis = DispatchFixture.PERIOD_SECONDS * 1000L;
    fixture.runForMillis(periodMillis - fixture.simulation.getTimeMillis() % periodMillis - 5_000);
    fixture.silenceBattery("north-0");
    retireBattery();
    gatewaySwitch.run();
    fixture.connectInverter("north-0", inverter);

    assertFalse(
        fixture.simulation.tryRunUntil(
            () -> inverter.state.getPowerWatts(fixture.getUptimeMillis()) == 0,
            Duration.ofMillis(4_800)));
    fixture.runForMillis(500);
    assertEquals(0, inverter.state.getPowerWatts(fixture.getUptimeMillis()));
  }

  /** No running gateway knows its setpoint, so it runs as long as if it had stayed away. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaseStopsBatteryThatMissedItsRetirementAndAGatewayRestart(boolean reconnects) {
    retireAfterDisconnection();
    fixture.restartGateway();
    if (reconnects) {
      fixture.connectInverter("north-0", inverter);
    }

    fixture.runForMillis(14_500);

    assertEquals(0, inverter.state.getPowerWatts(fixture.getUptimeMillis()));
  }

  @Test
  void stopsRetiredBatteryThatReconnectsToARestartedGateway() {
    retireAfterDisconnection();
    fixture.restartGateway();
    reconnectBattery();

    KnownIssue.expectFailure(
        "a retired battery that returns to a restarted gateway runs until its lease ends",
        () -> assertEquals(0, inverter.state.getPowerWatts(fixture.getUptimeMillis())));
  }

  @Test
  void stopsBatteryThatMovedIntoAnUninstructedRegionAndReconnectsToAnotherGateway() {
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    fixture.importRows(
        List.of(new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING)), true);
    disconnectAcrossPeriodStart();
    fixture.restartGateway();
    reconnectBattery();
    assertEquals(0, fixture.sumPowerWatts("north"));

    var hasNewSetpoints = new AtomicBoolean();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof GatewayUpdate update && !update.regions().isEmpty()) {
                hasNewSetpoints.set(true);
              }
              return true;
            });
    fixture.runForMillis(8_000);
    assertFalse(hasNewSetpoints.get(), "the stop recurs");
    fixture.requireAccepted(fixture.createRequest("first", 2_000, "south"));
    fixture.runForMillis(500);
    assertEquals(2_000, fixture.sumPowerWatts("north"));
  }

  @Test
  void revokesTheLeaseOfAnEarlierSessionWhenTheLastOneConfirmedNothing() {
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    long periodMillis = DispatchFixture.PERIOD_SECONDS * 1000L;
    fixture.runForMillis(periodMillis - fixture.simulation.getTimeMillis() % periodMillis - 4_000);
    fixture.disconnectBattery("north-0");
    fixture.dropsSetpoints = true;
    fixture.connectInverter("north-0", inverter);
    fixture.runForMillis(3_000);
    disconnectBeforePeriodStart();
    retireBattery();
    fixture.runForMillis(500);
    reconnectBattery();
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @Test
  void stopsBatteryWhoseHubChangedWhileItWasDisconnected() {
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    fixture.runForMillis(1_000);
    fixture.disconnectBattery("north-0");
    changeHub();
    instructForOneSecond(0);
    fixture.runForMillis(2_000);
    fixture.restartGateway();
    reconnectBattery();
    assertEquals(0, fixture.sumPowerWatts("north"));
  }

  @Test
  void stopsBatteryWhoseHubChangesAfterMoreChangesThanAnUpdateHolds() {
    fixture.importRegion("south", 50_000, DispatchFixture.RATING);
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    fixture.runForMillis(1_000);
    var isBlocked = new AtomicBoolean(true);
    fixture
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(isBlocked.get() && message instanceof GatewayUpdate));
    fixture.importRegion("south", 50_000, new BatteryRating(4_001, 5_000, 16_000, ""));
    changeHub();
    assertEquals(3_000, inverter.state.getPowerWatts(fixture.getUptimeMillis()));
    isBlocked.set(false);
    fixture.runForMillis(500);
    assertEquals(0, inverter.state.getPowerWatts(fixture.getUptimeMillis()));
  }

  @Test
  void stopsBatteryWhoseHubChanges() {
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    fixture.runForMillis(1_000);
    changeHub();
    fixture.runForMillis(500);
    assertEquals(0, inverter.state.getPowerWatts(fixture.getUptimeMillis()));
  }

  private void changeHub() {
    var rating = new BatteryRating(4_000, 5_000, 16_000, "other-hub");
    fixture.importRows(List.of(new FleetImportPart.Row("north-0", "north", rating)), true);
  }

  private void retireBattery() {
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.RETIRE, List.of("north-0")));
  }

  private void retireAfterDisconnection() {
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    disconnectBeforePeriodStart();
    retireBattery();
    fixture.runForMillis(500);
  }

  private void reconnectBattery() {
    fixture.connectInverter("north-0", inverter);
    fixture.runForMillis(3_000);
  }

  private void disconnectAcrossPeriodStart() {
    disconnectBeforePeriodStart();
    fixture.runForMillis(500);
  }

  private void disconnectBeforePeriodStart() {
    runUntilBeforePeriodStart();
    fixture.disconnectBattery("north-0");
  }

  private void runUntilBeforePeriodStart() {
    long periodMillis = DispatchFixture.PERIOD_SECONDS * 1000L;
    fixture.runForMillis(periodMillis - fixture.simulation.getTimeMillis() % periodMillis - 200);
    assertEquals(3_000, fixture.sumPowerWatts("north"));
  }

  private void startWithLateConfirmation() {
    fixture.confirmationDelayMillis = 4_000;
    fixture.requireAccepted(fixture.createRequest("export", 3_000, "north"));
    fixture.runForMillis(500);
    assertEquals(3_000, fixture.sumPowerWatts("north"));
  }

  private void instructForOneSecond(int watts) {
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "newer", fixture.simulation.getTimeMillis(), List.of("north"), 0, watts, 1));
  }
}
