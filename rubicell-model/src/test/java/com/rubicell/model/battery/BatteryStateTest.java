package com.rubicell.model.battery;

import static com.rubicell.model.battery.ConfirmationResult.APPLIED;
import static com.rubicell.model.battery.ConfirmationResult.EXPIRED;
import static com.rubicell.model.battery.ConfirmationResult.STALE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class BatteryStateTest {
  private static final long BOOT_ID = 42;

  private final BatteryState battery = new BatteryState(BOOT_ID);

  @Test
  void neverReturnsToOlderSetpointAfterReconnectOrReboot() {
    assertEquals(APPLIED, battery.applySetpoint(createSetpoint(1, 7, 5000), 10));
    assertEquals(APPLIED, battery.applySetpoint(createSetpoint(1, 8, 0), 20));

    assertEquals(STALE, battery.applySetpoint(createSetpoint(1, 7, 5000), 30));
    assertEquals(0, battery.getPowerWatts(30));
    assertEquals(
        EXPIRED, new BatteryState(BOOT_ID + 1).applySetpoint(createSetpoint(1, 7, 5000), 5));
  }

  @Test
  void discardsSetpointAfterItsDeadline() {
    assertEquals(EXPIRED, battery.applySetpoint(createSetpoint(1, 7, 5000), 251));
    assertEquals(0, battery.getInstructionIndex(251));
    assertEquals(APPLIED, new BatteryState(BOOT_ID).applySetpoint(createSetpoint(1, 7, 5000), 250));
  }

  @Test
  void ordersSetpointsByEpochBeforeIndex() {
    battery.applySetpoint(createSetpoint(1, 900, 5000), 0);

    assertEquals(APPLIED, battery.applySetpoint(createSetpoint(2, 3, 1000), 0));
    assertEquals(STALE, battery.applySetpoint(createSetpoint(1, 901, 5000), 0));
  }

  @Test
  void renewalExtendsOnlyActiveNamedSetpointAndNotBeyondItsEnd() {
    battery.applySetpoint(createSetpoint(1, 7, 5000), 0);

    assertFalse(battery.renewLease(new LeaseRenewal(BOOT_ID, 1, 8, 30_000), 10_000));
    assertFalse(battery.renewLease(new LeaseRenewal(BOOT_ID + 1, 1, 7, 30_000), 10_000));
    assertEquals(15_000, battery.getStopUptimeMillis());
    assertTrue(battery.renewLease(new LeaseRenewal(BOOT_ID, 1, 7, 90_000), 10_000));
    assertEquals(60_000, battery.getStopUptimeMillis());
  }

  @Test
  void renewalWithPastTimeStopsSetpoint() {
    battery.applySetpoint(createSetpoint(1, 7, 5000), 0);

    assertTrue(battery.renewLease(new LeaseRenewal(BOOT_ID, 1, 7, 0), 2000));
    assertEquals(2000, battery.getStopUptimeMillis());
  }

  @Test
  void renewalDoesNotResumeExpiredLease() {
    battery.applySetpoint(createSetpoint(1, 7, 5000), 0);

    assertFalse(battery.renewLease(new LeaseRenewal(BOOT_ID, 1, 7, 30_000), 15_000));
    assertEquals(0, battery.getPowerWatts(15_000));
  }

  @Test
  void continuationMovesIndexesAndEndButNotPower() {
    battery.applySetpoint(createSetpoint(1, 7, 5000), 0);
    assertTrue(battery.continueSetpoint(createContinuation(7, 9), 10_000));
    assertEquals(5000, battery.getPowerWatts(24_000));
    assertEquals(8, battery.getInstructionIndex(24_000));
    assertEquals(25_000, battery.getStopUptimeMillis());
    assertEquals(5_000_000, battery.computeEnergyMillijoules(10_000, 11_000));
    assertFalse(battery.renewLease(new LeaseRenewal(BOOT_ID, 1, 7, 99_000), 20_000));
    assertTrue(battery.renewLease(new LeaseRenewal(BOOT_ID, 1, 9, 99_000), 20_000));
    assertEquals(80_000, battery.getStopUptimeMillis());
  }

  @Test
  void continuationNeedsTheNamedActiveConstantSetpointAndAHigherIndex() {
    assertFalse(battery.continueSetpoint(createContinuation(0, 9), 0));
    battery.applySetpoint(createSetpoint(1, 7, 5000), 0);
    assertFalse(battery.continueSetpoint(createContinuation(6, 9), 1000));
    assertFalse(battery.continueSetpoint(createContinuation(7, 7), 1000));
    assertFalse(battery.continueSetpoint(createContinuation(7, 9), 15_000));
    assertEquals(0, battery.getPowerWatts(15_000));

    var ramping = new BatteryState(BOOT_ID);
    MutableSetpoint ramp = createSetpoint(1, 7, 5000);
    ramp.setPoint(1, 60_000, 1000);
    ramping.applySetpoint(ramp, 0);
    assertFalse(ramping.continueSetpoint(createContinuation(7, 9), 1000));
  }

  private static Continuation createContinuation(long setpointIndex, long nextSetpointIndex) {
    return new Continuation(
        new LeaseRenewal(BOOT_ID, 1, setpointIndex, 25_000), nextSetpointIndex, 8, 80_000);
  }

  @Test
  void integratesRampFromApplicationToLeaseExpiry() {
    MutableSetpoint ramp = createSetpoint(1, 7, 0);
    ramp.setPoint(1, 1000, -2000);
    ramp.setPoint(2, 60_000, -2000);
    battery.applySetpoint(ramp, 200);

    assertEquals(-1000, battery.getPowerWatts(500));
    assertEquals(-1200L * 800 - 2000L * 14_000, battery.computeEnergyMillijoules(0, 20_000));
  }

  private static MutableSetpoint createSetpoint(int epoch, long index, int watts) {
    MutableSetpoint setpoint = new MutableSetpoint();
    setpoint.setSource(epoch, index, index);
    setpoint.setTimes(BOOT_ID, 0, 250, 15_000);
    setpoint.setPoint(0, 0, watts);
    setpoint.setPoint(1, 60_000, watts);
    return setpoint;
  }
}
