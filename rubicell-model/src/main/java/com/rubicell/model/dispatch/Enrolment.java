package com.rubicell.model.dispatch;

import java.util.List;

/**
 * Adds batteries. Their indexes continue from {@code firstBatteryIndex}, which is the number of
 * batteries enrolled before. An index, id or shard is never changed or reused.
 *
 * @param enrolledFromSecond the first second for which the batteries may report; it may be in the
 *     past
 * @param newRegionIds regions that take the next region indexes, in order
 */
public record Enrolment(
    String caller,
    long enrolledFromSecond,
    List<String> newRegionIds,
    int firstBatteryIndex,
    List<Battery> batteries)
    implements DispatchEntry {
  public Enrolment {
    Fields.requireRange(
        "enrolledFromSecond", enrolledFromSecond, 0, Instruction.MAX_TIME_MILLIS / 1000);
    newRegionIds.forEach(regionId -> Fields.requireIdentifier("region_id", regionId));
  }

  /** One enrolled battery. */
  public record Battery(String batteryId, int regionIndex, int shard, BatteryRating rating) {
    public Battery {
      Fields.requireIdentifier("battery_id", batteryId);
    }
  }
}
