package com.rubicell.model.battery;

/**
 * Receives the records that a battery or hub sends. A slot is a battery's number within its
 * connection: 0 for a battery with its own connection, and chosen by the hub otherwise.
 */
public interface ReportHandler {
  /** The battery is online. {@code uptimeMillis} was read just before the message was sent. */
  void handleStatus(
      int slot,
      long bootId,
      long uptimeMillis,
      int stateOfChargeWattHours,
      StatusExtension extension);

  /** The energy exported in a Unix second, and the last instruction followed in it or 0. */
  void handleReading(int slot, long second, int energyJoules, long instructionIndex);

  /**
   * A reading that names its battery, as a hub's must. The id is valid, and is the ASCII text at
   * {@code offset} of {@code batteryId} only during this call.
   */
  void handleNamedReading(
      byte[] batteryId,
      int offset,
      int length,
      long second,
      int energyJoules,
      long instructionIndex);

  /** The answer to a setpoint or renewal, whose boot id, index and deadline it repeats. */
  void handleConfirmation(
      int slot,
      long bootId,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result);

  /** The sender holds a backlog of {@code readingCount} readings. */
  void handleCreditRequest(int readingCount);

  /** A hub assigns a slot to one of its batteries. */
  void handleAttach(int slot, String batteryId);

  /** A hub no longer serves the battery in {@code slot}. */
  void handleDetach(int slot);
}
