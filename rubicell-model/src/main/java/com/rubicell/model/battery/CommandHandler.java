package com.rubicell.model.battery;

/** Receives the records that a gateway sends on the command and reply topics. */
public interface CommandHandler {
  /** {@code setpoint} is valid only during this call. */
  void handleSetpoint(int slot, SetpointView setpoint);

  void handleRenewal(int slot, LeaseRenewal renewal);

  void handleContinuation(int slot, Continuation continuation);

  /** Journal time, which defines the seconds that readings name. */
  void handleTime(long unixMillis);

  /** The receiver may send one backlog message of up to {@code readingCount} readings. */
  void handleCredit(int readingCount);

  /** The gateway cannot send setpoints, and advises a connection to another. */
  void handleFailover();

  void handleAttached(int slot);

  /** The gateway refused to attach the slot, or ended its attachment. */
  void handleDetached(int slot, String reason);

  /** The reading is not journaled. This precedes the PUBACK of the message that carried it. */
  void handleReadingRefused(int slot, long second, String reason);

  /** As {@link #handleReadingRefused}, for a hub. */
  void handleNamedReadingRefused(String batteryId, long second, String reason);

  /** The gateway rejected a message. */
  void handleError(String message);
}
