package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule.Assignment;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import java.util.function.Supplier;

/**
 * Setpoints obey every restriction that overlaps their profile, for their whole duration. So none
 * depends on a later entry, which a failure could delay.
 */
public final class SetpointLimits {
  /** Setpoints are extended 5 s before they end, so they must last longer than that. */
  private static final long MIN_DURATION_MILLIS = 8_000;

  /**
   * If the level needs no more power than a restriction leaves, setpoints are extended past its
   * start this long before their end. That covers a default lease, so no shorter outage stops the
   * other batteries.
   */
  private static final long EARLY_EXTENSION_MILLIS = 16_000;

  private static final long MIN_AMPLE_DURATION_MILLIS = EARLY_EXTENSION_MILLIS + 3_000;

  private SetpointLimits() {}

  /** Returns the region as setpoints from {@code timeMillis} to {@code endMillis} may use it. */
  public static LimitedRegion limitRegion(
      DispatchState state, int regionIndex, long timeMillis, long endMillis) {
    return new LimitedRegion(
        state.getFleet().getRegion(regionIndex),
        state
            .getRestrictions()
            .getSetpointLimits(regionIndex, new Span(timeMillis, Math.max(timeMillis, endMillis))));
  }

  /** Ends the profile of a re-split before the next restriction, which then cannot act early. */
  public static Level shortenLevel(DispatchState state, Level level, long timeMillis) {
    Profile profile = level.profile();
    long endMillis = findEndMillis(state, level.regionIndex(), timeMillis, profile.getEndMillis());
    if (endMillis < Math.min(profile.getEndMillis(), timeMillis + MIN_AMPLE_DURATION_MILLIS)) {
      long laterEndMillis =
          findEndMillis(
              state,
              level.regionIndex(),
              timeMillis,
              MIN_AMPLE_DURATION_MILLIS,
              profile.getEndMillis());
      if (hasAmplePower(
          limitRegion(state, level.regionIndex(), timeMillis, laterEndMillis), profile)) {
        endMillis = laterEndMillis;
      }
    }
    if (endMillis == profile.getEndMillis()) {
      return level;
    }
    ProfilePoints points = profile.extractPoints(new Span(profile.startMillis(), endMillis));
    return new Level(
        level.regionIndex(),
        level.instructionIndex(),
        level.issuedAtMillis(),
        new Profile(profile.startMillis(), points.offsetsMillis(), points.watts()),
        level.span(),
        level.setpointCount());
  }

  /**
   * Returns whether setpoints that end at {@code assignedEndMillis}, for a restriction, should be
   * replaced now by longer ones for the level from {@code levelSource}.
   */
  public static boolean isEarlyExtensionDue(
      DispatchState state,
      int regionIndex,
      long assignedEndMillis,
      Supplier<Level> levelSource,
      long timeMillis) {
    return timeMillis >= assignedEndMillis - EARLY_EXTENSION_MILLIS
        && findEndMillis(state, regionIndex, timeMillis, assignedEndMillis + 1) == assignedEndMillis
        && shortenLevel(state, levelSource.get(), timeMillis).profile().getEndMillis()
            > assignedEndMillis;
  }

  /**
   * Returns whether {@code extended} would lose power to a restriction that starts only after its
   * span. Setpoints that end at {@code assignedEndMillis} then stay to the span's end or, if they
   * end within the margin before it, until that margin before their own end.
   */
  public static boolean isExtensionPremature(
      DispatchState state, Level extended, long assignedEndMillis, long timeMillis) {
    long marginMillis = RegionRestrictions.TIMING_MARGIN_MILLIS;
    long spanEndMillis = extended.span().endMillis();
    if (assignedEndMillis < spanEndMillis
        && (assignedEndMillis < spanEndMillis - marginMillis
            || timeMillis >= assignedEndMillis - marginMillis)) {
      return false;
    }
    LimitedRegion later =
        limitRegion(state, extended.regionIndex(), timeMillis, extended.profile().getEndMillis());
    BatteryLimits presentLimits =
        limitRegion(state, extended.regionIndex(), timeMillis, assignedEndMillis).limits();
    return !later.limits().equals(presentLimits) && !hasAmplePower(later, extended.profile());
  }

  /** Returns whether the batteries have the power for the level and the released homes. */
  private static boolean hasAmplePower(LimitedRegion region, Profile level) {
    long homeWatts = region.findUncontrolledHomes().ownUseWatts();
    for (Direction direction : Direction.values()) {
      long watts = level.computePeakWatts(direction) + direction.getMagnitude(-homeWatts);
      if (watts > 0
          && watts > region.computeCapacity(direction, MIN_AMPLE_DURATION_MILLIS).totalWatts()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the latest end, up to {@code maxEndMillis}, that avoids the next restriction. */
  static long findEndMillis(
      DispatchState state, int regionIndex, long timeMillis, long maxEndMillis) {
    return findEndMillis(state, regionIndex, timeMillis, MIN_DURATION_MILLIS, maxEndMillis);
  }

  private static long findEndMillis(
      DispatchState state, int regionIndex, long timeMillis, long minMillis, long maxEndMillis) {
    RestrictionLedger ledger = state.getRestrictions();
    long marginMillis = RegionRestrictions.TIMING_MARGIN_MILLIS;
    return ledger.isEmpty()
        ? maxEndMillis
        : Math.min(
            maxEndMillis,
            ledger.getRegion(regionIndex).findNextStartMillis(timeMillis + minMillis + marginMillis)
                - marginMillis);
  }

  /**
   * Returns whether the setpoints release a battery because of an opt-out that a re-split would end
   * before. Those of an instruction's own entry cannot be shortened.
   */
  static boolean releasesEarly(DispatchState state, Assignment assignment, long timeMillis) {
    int regionIndex = assignment.split().regionIndex();
    long assignedEndMillis = assignment.profile().getEndMillis();
    long endMillis =
        findEndMillis(state, regionIndex, timeMillis, MIN_AMPLE_DURATION_MILLIS, assignedEndMillis);
    return endMillis < assignedEndMillis
        && !limitRegion(state, regionIndex, timeMillis, endMillis)
            .limits()
            .releasedOffsets()
            .equals(
                limitRegion(state, regionIndex, timeMillis, assignedEndMillis)
                    .limits()
                    .releasedOffsets());
  }

  /** Returns whether a setpoint that has not ended exceeds its limit, or defies an opt-out. */
  static boolean exceedsLimits(DispatchState state, Assignment assignment, long timeMillis) {
    Profile profile = assignment.profile();
    RegionSplit split = assignment.split();
    if (timeMillis >= profile.getEndMillis()) {
      return false;
    }
    BatteryLimits limits =
        limitRegion(state, split.regionIndex(), timeMillis, profile.getEndMillis()).limits();
    if (split.decodeHeld().intersects(limits.releasedOffsets())) {
      return true;
    }
    int pointCount = profile.watts().length;
    for (int point = pointCount - profile.dropSegmentsBefore(timeMillis).watts().length;
        point < pointCount && !limits.isEmpty();
        point++) {
      int[] setpoints = split.decodeSetpoints(point);
      for (int row = 0; row < limits.offsets().length; row++) {
        int offset = limits.offsets()[row];
        if (offset < setpoints.length
            && (setpoints[offset] > limits.exportWatts()[row]
                || -setpoints[offset] > limits.importWatts()[row])) {
          return true;
        }
      }
    }
    return false;
  }
}
