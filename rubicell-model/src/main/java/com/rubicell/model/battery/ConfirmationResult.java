package com.rubicell.model.battery;

/** A battery's answer to a setpoint. */
public enum ConfirmationResult {
  /** The battery follows the setpoint. */
  APPLIED,
  /** The battery has already taken a newer setpoint. */
  STALE,
  /** The setpoint arrived after its deadline or its end, or was meant for another boot. */
  EXPIRED
}
