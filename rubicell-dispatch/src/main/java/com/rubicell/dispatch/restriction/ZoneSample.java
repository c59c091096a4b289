package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.restriction.RegionRestrictions.Zone;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.List;

/**
 * What a zone was like when its shares were last examined. A comparison with it costs a small part
 * of an examination.
 *
 * @param targetWatts by direction, the limit that the shares had to suit
 * @param conditions by battery, its power limits and in which directions it can run
 */
record ZoneSample(
    Zone zone, BatteryLimits limits, List<Integer> targetWatts, long timeMillis, int[] conditions) {
  /** Charge levels change slowly. */
  private static final long MAX_AGE_MILLIS = 60_000;

  /** Fewer batteries than this part of a zone cannot make new shares worth an entry. */
  private static final int MIN_CHANGE_DIVISOR = 200;

  static ZoneSample createSample(
      Zone zone, Region region, BatteryLimits limits, List<Integer> targetWatts, long timeMillis) {
    int[] conditions = new int[zone.offsets().length];
    for (int i = 0; i < conditions.length; i++) {
      conditions[i] = describeBattery(region, zone.offsets()[i]);
    }
    return new ZoneSample(zone, limits, targetWatts, timeMillis, conditions);
  }

  boolean isOutdated(
      Zone newZone,
      Region region,
      BatteryLimits newLimits,
      List<Integer> newTargetWatts,
      long newTimeMillis) {
    if (!newZone.equals(zone)
        || !newLimits.equals(limits)
        || !newTargetWatts.equals(targetWatts)
        || newTimeMillis - timeMillis >= MAX_AGE_MILLIS) {
      return true;
    }
    int changedCount = 0;
    for (int i = 0; i < conditions.length; i++) {
      changedCount += conditions[i] == describeBattery(region, zone.offsets()[i]) ? 0 : 1;
    }
    return changedCount * MIN_CHANGE_DIVISOR > conditions.length;
  }

  /** A battery takes no new instruction in the two levels at each end of its range. */
  private static int describeBattery(Region region, int offset) {
    int level = RegionAvailability.getChargeLevel(region.getStates()[offset]);
    boolean isNearEnd = level < 2 || level >= RegionAvailability.CHARGE_LEVEL_COUNT - 2;
    return region.getCapacityWattHours(offset) == 0
        ? -1
        : Byte.toUnsignedInt(region.getPowerLimits()[offset]) << Byte.SIZE
            | (isNearEnd ? level : 2);
  }
}
