package com.rubicell.model.dispatch;

/**
 * The current power ratings of consecutive batteries. It precedes a cluster's first version 2
 * ruleset, because settlement's registry lacks the {@link RatingChange} entries before that.
 */
public record RatingRestatement(
    String caller, int firstBatteryIndex, int[] maxChargeWatts, int[] maxDischargeWatts)
    implements DispatchEntry {
  public RatingRestatement {
    Fields.requireEqual(
        "maxDischargeWatts.length", maxDischargeWatts.length, maxChargeWatts.length);
    for (int i = 0; i < maxChargeWatts.length; i++) {
      Fields.requireRange("max_charge_w", maxChargeWatts[i], 0, BatteryRating.MAX_VALUE);
      Fields.requireRange("max_discharge_w", maxDischargeWatts[i], 0, BatteryRating.MAX_VALUE);
    }
  }
}
