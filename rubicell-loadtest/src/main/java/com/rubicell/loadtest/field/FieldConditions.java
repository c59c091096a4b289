package com.rubicell.loadtest.field;

/**
 * How simulated links and batteries behave. Servers are told none of this.
 *
 * @param hasLinkDelay if false, links ignore both their round trip and {@code linkModel}
 */
public record FieldConditions(
    boolean hasLinkDelay, LinkModel linkModel, BatteryModel batteryModel, Firmware firmware) {
  public static final FieldConditions DEFAULT =
      new FieldConditions(true, LinkModel.FIELD, BatteryModel.IDEAL, Firmware.CURRENT);
}
