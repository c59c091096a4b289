package com.rubicell.loadtest.conformance;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.StatusExtension;

/** Something that the device under test did. */
sealed interface DeviceEvent {
  record Subscription() implements DeviceEvent {}

  /** {@code receivedMillis} is on the test's monotonic clock. */
  record Status(long bootId, long uptimeMillis, long receivedMillis, StatusExtension extension)
      implements DeviceEvent {}

  record Reading(long second, int energyJoules, long instructionIndex) implements DeviceEvent {}

  record Confirmation(
      long bootId, long setpointIndex, long deadlineMillis, ConfirmationResult result)
      implements DeviceEvent {}

  /** A breach of a rule that applies at all times. */
  record ProtocolError(String description) implements DeviceEvent {}
}
