package com.rubicell.simulation;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.BatterySink;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.testkit.SimulatedEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A gateway's delivery logic, with thousands of batteries that confirm each command at once. */
final class InstantGateway implements BatterySink {
  private static final long BOOT_ID = 1;
  private static final int CHARGE_WATT_HOURS = 8_000;
  private static final int STATUS_PHASE_COUNT = 10;

  final SimulatedEnvironment environment;

  private final GatewayDelivery delivery;
  private final List<BatterySession> sessions = new ArrayList<>();
  private final long startNanos;
  private List<Runnable> confirmations = new ArrayList<>();
  private int statusPhase;

  InstantGateway(SimulatedEnvironment environment, ClusterSettings settings) {
    this.environment = environment;
    startNanos = environment.getMonotonicNanos();
    delivery =
        new GatewayDelivery(
            environment, settings, new LeaderTracker(environment, settings), this, List::of);
    environment.scheduleRepeating(
        TimeUnit.SECONDS.toNanos(1) / STATUS_PHASE_COUNT, this::recordStatuses);
  }

  void attachBattery(String batteryId) {
    delivery.lookUpBattery(
        batteryId,
        enrolment -> sessions.add(delivery.attach(enrolment.orElseThrow(), sessions.size())));
  }

  void detachAllBatteries() {
    sessions.forEach(delivery::detach);
    sessions.clear();
  }

  int getBatteryCount() {
    return sessions.size();
  }

  @Override
  public boolean sendSetpoint(BatterySession session, SetpointView setpoint) {
    addConfirmation(session, setpoint.setpointIndex(), setpoint.applyByUptimeMillis());
    return true;
  }

  @Override
  public void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent) {
    if (renewal.setpointIndex() == LeaseRenewal.PROBE_INDEX) {
      addConfirmation(session, renewal.setpointIndex(), renewal.holdUntilUptimeMillis());
    }
  }

  @Override
  public void flush() {
    if (!confirmations.isEmpty()) {
      List<Runnable> flushed = confirmations;
      confirmations = new ArrayList<>();
      environment.execute(() -> flushed.forEach(Runnable::run));
    }
  }

  @Override
  public void closeSession(BatterySession session, String reason) {}

  private void addConfirmation(BatterySession session, long setpointIndex, long deadlineMillis) {
    confirmations.add(
        () ->
            delivery.recordConfirmation(
                session, BOOT_ID, setpointIndex, deadlineMillis, ConfirmationResult.APPLIED));
  }

  private void recordStatuses() {
    long uptimeMillis = TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos() - startNanos);
    statusPhase = (statusPhase + 1) % STATUS_PHASE_COUNT;
    for (int index = statusPhase; index < sessions.size(); index += STATUS_PHASE_COUNT) {
      delivery.recordStatus(
          sessions.get(index), BOOT_ID, uptimeMillis, CHARGE_WATT_HOURS, StatusExtension.NONE);
    }
    flush();
  }
}
