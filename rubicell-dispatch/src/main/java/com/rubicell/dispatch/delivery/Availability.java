package com.rubicell.dispatch.delivery;

/** A battery's availability in one byte. A greater value is a better state. */
final class Availability {
  static final byte OFFLINE = 0;
  static final byte SLOW_LINK = 1;
  static final byte NOT_DELIVERING = 2;

  private Availability() {}

  static byte fromStateOfCharge(int stateOfChargeWattHours, int capacityWattHours) {
    return (byte)
        (16 + Math.clamp(16L * stateOfChargeWattHours / Math.max(1, capacityWattHours), 0, 15));
  }
}
