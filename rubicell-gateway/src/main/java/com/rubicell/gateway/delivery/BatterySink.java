package com.rubicell.gateway.delivery;

import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;

/** The gateway's connections to batteries, as {@link GatewayDelivery} uses them. */
public interface BatterySink {
  int NO_WRITE_GROUP = -1;

  /**
   * A hub's continuations wait about this long for other commands. A late packet delays all behind
   * it, so a write for each instruction of a burst doubles the share of setpoints that expire.
   */
  int HUB_CONTINUATION_DELAY_MILLIS = 30;

  /**
   * Queues a setpoint for the next {@link #flush}.
   *
   * @param setpoint valid only during this call
   * @return false if this setpoint filled the slice, so that the caller must flush and yield
   */
  boolean sendSetpoint(BatterySession session, SetpointView setpoint);

  /**
   * Queues a continuation for the next {@link #flush}, or a later write to a hub. Only a battery
   * whose status declares that feature gets one.
   *
   * @return false if it filled the slice
   */
  default boolean sendContinuation(BatterySession session, Continuation continuation) {
    throw new UnsupportedOperationException("the batteries of this sink declare no continuations");
  }

  /**
   * Queues a lease renewal.
   *
   * @param isUrgent true to send it on the next {@link #flush}; otherwise it may wait up to a
   *     second for other traffic to the same connection
   */
  void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent);

  /** Returns whether a renewal would share a write that is due anyway, within a second. */
  default boolean isWriteImminent(BatterySession session) {
    return false;
  }

  /**
   * Returns a number that the sessions whose commands share a write have in common, or {@link
   * #NO_WRITE_GROUP}. A group gets all its commands, even if the first one filled the slice.
   * Numbers must be reused, because delivery keeps a record of each.
   */
  default int getWriteGroup(int handle) {
    return NO_WRITE_GROUP;
  }

  /**
   * Returns a number that the sessions of one shared connection have in common, or {@link
   * #NO_WRITE_GROUP}. A connection may have several write groups. Numbers must be reused.
   */
  default int getConnectionNumber(int handle) {
    return getWriteGroup(handle);
  }

  /** Returns an upper bound of the time for which batteries' messages currently wait to be read. */
  default long getInputLagMillis() {
    return 0;
  }

  /** Sets whether an acknowledgement waits for a confirmation, which must then be read at once. */
  default void setInputUrgent(boolean isUrgent) {}

  /** Writes the queued setpoints and urgent renewals, and starts a new slice. */
  void flush();

  /** Disconnects a battery whose session is already detached. */
  void closeSession(BatterySession session, String reason);
}
