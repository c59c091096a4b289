package com.rubicell.client.battery;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Passes the exceptions of a device's callbacks to a listener, so that they do not close the
 * connection of a hub's other devices. A getter has no safe substitute, and still throws.
 */
record GuardedDevice(BatteryDevice device, Consumer<RuntimeException> failureListener)
    implements BatteryDevice {
  @Override
  public String getBatteryId() {
    return device.getBatteryId();
  }

  @Override
  public long getBootId() {
    return device.getBootId();
  }

  @Override
  public long getUptimeMillis() {
    return device.getUptimeMillis();
  }

  @Override
  public int getStateOfChargeWattHours() {
    return device.getStateOfChargeWattHours();
  }

  @Override
  public StatusExtension getStatusExtension() {
    return device.getStatusExtension();
  }

  @Override
  public ConfirmationResult applySetpoint(SetpointView setpoint) {
    return callDevice(() -> device.applySetpoint(setpoint), ConfirmationResult.EXPIRED);
  }

  @Override
  public boolean renewLease(LeaseRenewal renewal) {
    return callDevice(() -> device.renewLease(renewal), false);
  }

  @Override
  public boolean continueSetpoint(Continuation continuation) {
    return callDevice(() -> device.continueSetpoint(continuation), false);
  }

  @Override
  public void collectReadings() {
    runCallback(device::collectReadings);
  }

  @Override
  public void handleAttached() {
    runCallback(device::handleAttached);
  }

  @Override
  public void handleDetached() {
    runCallback(device::handleDetached);
  }

  @Override
  public void handleReadingAcknowledged(long second, int energyJoules) {
    runCallback(() -> device.handleReadingAcknowledged(second, energyJoules));
  }

  @Override
  public void handleReadingRefused(long second, int energyJoules, String reason) {
    runCallback(() -> device.handleReadingRefused(second, energyJoules, reason));
  }

  private void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException e) {
      failureListener.accept(e);
    }
  }

  private <T> T callDevice(Supplier<T> call, T failureResult) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      failureListener.accept(e);
      return failureResult;
    }
  }
}
