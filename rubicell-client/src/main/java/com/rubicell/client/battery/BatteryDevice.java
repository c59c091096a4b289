package com.rubicell.client.battery;

import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;

/**
 * A battery that a {@link BatteryClient} serves. Methods are called on the client's event loop.
 * {@link BatteryState} implements the rules for setpoints and renewals.
 */
public interface BatteryDevice {
  String getBatteryId();

  /** Returns the random number that the battery chose when it last started. */
  long getBootId();

  long getUptimeMillis();

  int getStateOfChargeWattHours();

  ConfirmationResult applySetpoint(SetpointView setpoint);

  /** Returns whether the battery extended its lease. */
  boolean renewLease(LeaseRenewal renewal);

  /** Returns the battery's present power limits and the optional features that it implements. */
  default StatusExtension getStatusExtension() {
    return StatusExtension.NONE;
  }

  /**
   * Returns whether the battery continued its setpoint. Only one that declares the feature is
   * asked.
   */
  default boolean continueSetpoint(Continuation continuation) {
    return false;
  }

  /**
   * Passes the readings of completed seconds to {@link BatteryClient#addReading}. Called once a
   * second, connected or not, from when journal time is known.
   */
  void collectReadings();

  /** The battery can now report and receive setpoints. */
  void handleAttached();

  void handleDetached();

  /**
   * The reading is committed, so the battery may delete any copy of it. After a crash, the outbox
   * resends recent readings, so this may be called again.
   */
  void handleReadingAcknowledged(long second, int energyJoules);

  void handleReadingRefused(long second, int energyJoules, String reason);
}
