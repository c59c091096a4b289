package com.rubicell.dispatch;

import com.rubicell.model.dispatch.BatteryRating;

/**
 * An enrolled battery. It is immutable, so that a snapshot copies only references.
 *
 * @param moveIndex the entry at which its last move took effect, or 0
 * @param plannedRegionIndex its region once every journaled change has taken effect, or {@link
 *     #NO_REGION} if it will be retired
 */
record Battery(
    String batteryId,
    int regionIndex,
    int regionOffset,
    long moveIndex,
    int plannedRegionIndex,
    int shard,
    BatteryRating rating,
    long enrolledFromSecond,
    boolean excluded,
    boolean retired) {
  static final int NO_REGION = -1;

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
        retired);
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
        retired);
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
        retired);
  }

  Battery withStatus(boolean isExcluded, boolean isRetired) {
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
        isRetired);
  }
}
