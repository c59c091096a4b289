package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;

/**
 * A battery that checks P2 whenever it starts a setpoint. Commands in flight survive a
 * disconnection.
 */
final class TestBattery {
  int delayMillis = 1;

  /** A status takes this much longer than a confirmation, as in a hub's large report. */
  int statusUploadMillis;

  TestHub hub;
  int driftPpm;
  int stateOfChargeWattHours = 8000;
  int deliveredPercent = 100;
  StatusExtension extension = StatusExtension.NONE;
  boolean isReachable = true;
  boolean sendsReadings = true;
  int receivedSetpointCount;
  private final DeliveryCluster cluster;
  private final int batteryIndex;
  private BatteryState state;
  private long bootNanos;
  TestGateway gateway;
  BatterySession session;

  TestBattery(DeliveryCluster cluster, int batteryIndex) {
    this.cluster = cluster;
    this.batteryIndex = batteryIndex;
    reboot();
    cluster.scheduleTask(cluster.simulation.getRandom().nextInt(1000), this::sendReadings);
  }

  void reboot() {
    state = new BatteryState(cluster.simulation.getRandom().nextLong());
    bootNanos = cluster.simulation.getElapsedNanos();
  }

  void connectTo(TestGateway target) {
    disconnect();
    target.environment.execute(
        () ->
            target.delivery.lookUpBattery(
                Integer.toString(batteryIndex),
                enrolment -> {
                  disconnect();
                  session = target.delivery.attach(enrolment.orElseThrow(), batteryIndex);
                  gateway = target;
                  sendStatus();
                }));
  }

  void disconnect() {
    if (session != null) {
      TestGateway target = gateway;
      BatterySession closedSession = session;
      target.environment.execute(() -> target.delivery.detach(closedSession));
      session = null;
    }
  }

  void handleClosed(TestGateway source, BatterySession closedSession) {
    if (closedSession.equals(session)) {
      connectTo(source);
    }
  }

  int getPowerWatts() {
    return state.getPowerWatts(getUptimeMillis());
  }

  long getInstructionIndex() {
    return state.getInstructionIndex(getUptimeMillis());
  }

  void transmitSetpoint(TestGateway source, BatterySession sourceSession, SetpointView setpoint) {
    transmit(
        () -> {
          receivedSetpointCount++;
          ConfirmationResult result = state.applySetpoint(setpoint, getUptimeMillis());
          if (result == ConfirmationResult.APPLIED) {
            cluster.checkStart(batteryIndex, setpoint.instructionIndex());
          }
          transmitTo(
              source,
              () ->
                  source.delivery.recordConfirmation(
                      sourceSession,
                      setpoint.bootId(),
                      setpoint.setpointIndex(),
                      setpoint.applyByUptimeMillis(),
                      result));
        });
  }

  void transmitRenewal(TestGateway source, BatterySession sourceSession, LeaseRenewal renewal) {
    transmit(
        () -> {
          if (!state.renewLease(renewal, getUptimeMillis())) {
            transmitRefusal(source, sourceSession, renewal, renewal.setpointIndex());
          }
        });
  }

  void transmitContinuation(
      TestGateway source, BatterySession sourceSession, Continuation continuation) {
    transmit(
        () -> {
          int expectedWatts = getPowerWatts();
          if (!state.continueSetpoint(continuation, getUptimeMillis())) {
            transmitRefusal(
                source, sourceSession, continuation.renewal(), continuation.nextSetpointIndex());
          }
          assertEquals(expectedWatts, getPowerWatts());
        });
  }

  private void transmitRefusal(
      TestGateway target, BatterySession targetSession, LeaseRenewal renewal, long setpointIndex) {
    transmitTo(
        target,
        () ->
            target.delivery.recordConfirmation(
                targetSession,
                renewal.bootId(),
                setpointIndex,
                renewal.holdUntilUptimeMillis(),
                ConfirmationResult.EXPIRED));
  }

  private void sendReadings() {
    cluster.scheduleTask(1000, this::sendReadings);
    if (session != null) {
      sendStatus();
      TestGateway target = gateway;
      BatterySession targetSession = session;
      long second = cluster.simulation.getTimeMillis() / 1000 - 1;
      long instructionIndex = getInstructionIndex();
      int joules = getPowerWatts() * deliveredPercent / 100;
      if (sendsReadings) {
        transmitTo(
            target,
            () -> target.delivery.recordReading(targetSession, second, joules, instructionIndex));
      }
    }
  }

  void sendStatus() {
    TestGateway target = gateway;
    BatterySession targetSession = session;
    long bootId = state.getBootId();
    long uptimeMillis = getUptimeMillis();
    transmitTo(
        target,
        statusUploadMillis,
        () ->
            target.delivery.recordStatus(
                targetSession, bootId, uptimeMillis, stateOfChargeWattHours, extension));
  }

  private void transmitTo(TestGateway target, Runnable handler) {
    transmitTo(target, 0, handler);
  }

  private void transmitTo(TestGateway target, int uploadMillis, Runnable handler) {
    if (isReachable) {
      cluster.scheduleTask(
          delayMillis + uploadMillis + target.inputLagMillis,
          () -> target.environment.execute(handler));
    }
  }

  private void transmit(Runnable handler) {
    if (isReachable) {
      cluster.scheduleTask(delayMillis, handler);
    }
  }

  private long getUptimeMillis() {
    long elapsedNanos = cluster.simulation.getElapsedNanos() - bootNanos;
    return (elapsedNanos + elapsedNanos * driftPpm / 1_000_000) / 1_000_000;
  }
}
