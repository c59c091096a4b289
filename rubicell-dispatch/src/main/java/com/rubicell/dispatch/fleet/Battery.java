package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.BatteryRating;

/**
 * An enrolled battery. It is immutable, so that a snapshot copies only references.
 *
 * @param moveIndex the entry at which its last move took effect, or 0
 * @param plannedRegionIndex its region once every journaled change has taken effect, or {@link
 *     #NO_REGION} if it will be retired
 * @param retirementPeriod the first period of a retirement that is in effect, or {@link
 *     #NOT_RETIRED}
 */
public record Battery(
    String batteryId,
    int regionIndex,
    int regionOffset,
    long moveIndex,
    int plannedRegionIndex,
    int shard,
    BatteryRating rating,
    long enrolledFromSecond,
    boolean excluded,
    long retirementPeriod) {
  public static final long NOT_RETIRED = Long.MAX_VALUE;
  public static final int NO_REGION = -1;

  Battery withPosition(int newRegionIndex, int newRegionOffset, long entryIndex) {
    return new Battery(
        batteryId,
        newRegionIndex,
        newRegionOffset,
        entryIndex,
        plannedRegionIndex,
        shard,
        rating,
        enrolledFromSecond,
        excluded,
        retirementPeriod);
  }

  Battery withPlannedRegion(int newRegionIndex) {
    return new Battery(
        batteryId,
        regionIndex,
        regionOffset,
        moveIndex,
        newRegionIndex,
        shard,
        rating,
        enrolledFromSecond,
        excluded,
        retirementPeriod);
  }

  Battery withRating(BatteryRating newRating) {
    return new Battery(
        batteryId,
        regionIndex,
        regionOffset,
        moveIndex,
        plannedRegionIndex,
        shard,
        newRating,
        enrolledFromSecond,
        excluded,
        retirementPeriod);
  }

  public boolean retired() {
    return retirementPeriod != NOT_RETIRED;
  }

  Battery withExclusion(boolean isExcluded) {
    return withStatus(isExcluded, retirementPeriod);
  }

  /** As in settlement, the earliest of several retirements counts. */
  Battery withRetirement(long effectivePeriod) {
    return withStatus(false, Math.min(retirementPeriod, effectivePeriod));
  }

  private Battery withStatus(boolean isExcluded, long newRetirementPeriod) {
    return new Battery(
        batteryId,
        regionIndex,
        regionOffset,
        moveIndex,
        plannedRegionIndex,
        shard,
        rating,
        enrolledFromSecond,
        isExcluded,
        newRetirementPeriod);
  }
}
