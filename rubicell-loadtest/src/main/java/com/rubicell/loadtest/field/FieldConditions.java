package com.rubicell.loadtest.field;

/**
 * How simulated links and batteries behave. Servers are told none of this.
 *
 * @param hasLinkDelay if false, links ignore both their round trip and {@code linkModel}
 * @param hasHouseholds whether a battery without a setpoint serves a {@link Household}, or idles
 */
public record FieldConditions(
    boolean hasLinkDelay,
    LinkModel linkModel,
    BatteryModel batteryModel,
    boolean hasHouseholds,
    Firmware firmware) {
  public static final FieldConditions DEFAULT =
      new FieldConditions(true, LinkModel.FIELD, BatteryModel.IDEAL, false, Firmware.CURRENT);

  public FieldConditions withHouseholds() {
    return new FieldConditions(hasLinkDelay, linkModel, batteryModel, true, firmware);
  }
}
