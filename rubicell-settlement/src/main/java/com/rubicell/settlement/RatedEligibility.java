package com.rubicell.settlement;

import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.settlement.period.Eligibility;
import com.rubicell.settlement.period.EnergyLimits;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.ToIntFunction;

/** A reading is eligible if its battery was enrolled in that second, and rated for that energy. */
final class RatedEligibility implements Eligibility {
  private final int allowanceJoules;
  private final int[] startSeconds;
  private final int[] chargeWatts;
  private final int[] dischargeWatts;
  private final Map<Integer, NavigableMap<Integer, BatteryRating>> stepsByBattery;

  /**
   * By battery, the energies that are eligible in every second: in the high half their number, and
   * in the low half the negated least one. A reading is then checked with one load.
   */
  private final long[] packedRanges;

  /**
   * Each array is by battery index, and holds the value at the start of the period.
   *
   * @param allowanceJoules what a reading may have beyond 110% of the rating
   * @param stepsByBattery the ratings that apply from a later second offset
   */
  RatedEligibility(
      int allowanceJoules,
      int[] startSeconds,
      int[] chargeWatts,
      int[] dischargeWatts,
      Map<Integer, NavigableMap<Integer, BatteryRating>> stepsByBattery) {
    this.allowanceJoules = allowanceJoules;
    this.startSeconds = startSeconds;
    this.chargeWatts = chargeWatts;
    this.dischargeWatts = dischargeWatts;
    this.stepsByBattery = stepsByBattery;
    packedRanges = new long[startSeconds.length];
    for (int battery = 0; battery < packedRanges.length; battery++) {
      if (startSeconds[battery] == 0) {
        long chargeJoules = computeMaxJoules(chargeWatts[battery]);
        long valueCount = chargeJoules + 1 + computeMaxJoules(dischargeWatts[battery]);
        packedRanges[battery] = (valueCount << Integer.SIZE) | chargeJoules;
      }
    }
    stepsByBattery.keySet().forEach(battery -> packedRanges[battery] = 0);
  }

  @Override
  public boolean isEligible(int battery, int secondOffset, long joules) {
    NavigableMap<Integer, BatteryRating> steps =
        packedRanges[battery] != 0 || stepsByBattery.isEmpty() ? null : stepsByBattery.get(battery);
    Map.Entry<Integer, BatteryRating> step = steps == null ? null : steps.floorEntry(secondOffset);
    return secondOffset >= startSeconds[battery]
        && -joules
            <= computeMaxJoules(
                step == null ? chargeWatts[battery] : step.getValue().maxChargeWatts())
        && joules
            <= computeMaxJoules(
                step == null ? dischargeWatts[battery] : step.getValue().maxDischargeWatts());
  }

  @Override
  public boolean areAlwaysEligible(int[] batteries, int[] energies, int start, int end) {
    long signBits = -1;
    for (int offset = start; offset < end; offset++) {
      long range = packedRanges[batteries[offset]];
      signBits &= Integer.toUnsignedLong(energies[offset] + (int) range) - (range >>> Integer.SIZE);
    }
    return signBits < 0;
  }

  EnergyLimits computeLimits() {
    return new EnergyLimits(
        startSeconds,
        computePeakJoules(chargeWatts, BatteryRating::maxChargeWatts),
        computePeakJoules(dischargeWatts, BatteryRating::maxDischargeWatts));
  }

  private int[] computePeakJoules(int[] initialWatts, ToIntFunction<BatteryRating> selector) {
    int[] joules = new int[initialWatts.length];
    Arrays.setAll(joules, battery -> addMeterError(initialWatts[battery]));
    stepsByBattery.forEach(
        (battery, steps) -> {
          for (BatteryRating rating : steps.values()) {
            joules[battery] = Math.max(joules[battery], addMeterError(selector.applyAsInt(rating)));
          }
        });
    return joules;
  }

  private long computeMaxJoules(int ratedWatts) {
    return (long) addMeterError(ratedWatts) + allowanceJoules;
  }

  /** A meter may read 10% above the rating. */
  private static int addMeterError(int ratedWatts) {
    return (int) (ratedWatts * 110L / 100);
  }
}
