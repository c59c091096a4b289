package com.rubicell.model.dispatch;

/**
 * The properties of a battery that do not affect settlement.
 *
 * @param hubId the hub that may serve the battery; empty if there is none
 */
public record BatteryRating(
    int maxChargeWatts, int maxDischargeWatts, int capacityWattHours, String hubId) {
  public static final int MAX_VALUE = 1_000_000_000;

  public BatteryRating {
    Fields.requireRange("max_charge_w", maxChargeWatts, 0, MAX_VALUE);
    Fields.requireRange("max_discharge_w", maxDischargeWatts, 0, MAX_VALUE);
    Fields.requireRange("capacity_wh", capacityWattHours, 1, MAX_VALUE);
    Fields.requireIdentifierOrEmpty("hub_id", hubId);
  }

  /** Returns the rating of the part of the battery above its reserve, which is at least 1 Wh. */
  public BatteryRating deductReserve(int reserveWattHours) {
    return reserveWattHours == 0
        ? this
        : new BatteryRating(
            maxChargeWatts,
            maxDischargeWatts,
            Math.max(1, capacityWattHours - reserveWattHours),
            hubId);
  }
}
