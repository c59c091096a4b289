package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;

/**
 * Chooses the batteries that carry a region's level, starting from their present setpoints. See
 * journal/sparse-split.md.
 *
 * @param isNewLevel false for a re-split of the level that the batteries already follow
 * @param isFrequent whether the region's instructions come faster than its batteries respond
 */
public record SplitPolicy(boolean isNewLevel, boolean isFrequent) {
  public static final int MIN_PREFERRED_LINK_CLASS = RegionAvailability.MARGINAL_LINK_CLASS + 1;

  // Loads are in thousandths of capacity.
  private static final int FULL_LOAD = 1000;

  /**
   * A battery ramps to this load in half the time that full power takes, and converts efficiently.
   */
  private static final int STEADY_LOAD = 500;

  /** Above this load of a region, full power responds hardly later than an equal share. */
  private static final int EMERGENCY_LOAD = 750;

  SetpointColumn keepSetpoints(Capacity capacity, int[] presentWatts) {
    // A battery that cannot be reached holds its setpoint, but would never learn of a new level.
    int minLinkClass =
        !isNewLevel
            ? RegionAvailability.DEPRIORITIZED_LINK_CLASS
            : isFrequent ? RegionAvailability.MARGINAL_LINK_CLASS : MIN_PREFERRED_LINK_CLASS;
    return new SetpointColumn(
        capacity, presentWatts, capacity.computeTargets(minLinkClass, FULL_LOAD));
  }

  /** Makes {@code column} sum to {@code levelWatts}, which is at most the total capacity. */
  void reachLevel(SetpointColumn column, Capacity capacity, long levelWatts) {
    long[] wattsByLinkClass = capacity.sumByLinkClass();
    long preferredWatts =
        Proportions.sumValues(
            Arrays.copyOfRange(
                wattsByLinkClass, MIN_PREFERRED_LINK_CLASS, wattsByLinkClass.length));
    int minLinkClass = MIN_PREFERRED_LINK_CLASS;
    // When most inverters are at a limit, equal shares stay below it.
    if (wattsByLinkClass[RegionAvailability.MARGINAL_LINK_CLASS] > preferredWatts) {
      minLinkClass = RegionAvailability.MARGINAL_LINK_CLASS;
      preferredWatts += wattsByLinkClass[minLinkClass];
    }
    int load =
        (int)
            Math.min(FULL_LOAD, Math.ceilDiv(FULL_LOAD * levelWatts, Math.max(1, preferredWatts)));
    if (!isFrequent && load < EMERGENCY_LOAD) {
      column.approachLevel(
          levelWatts,
          capacity.computeTargets(
              minLinkClass, isNewLevel ? Math.max(STEADY_LOAD, load) : STEADY_LOAD));
    } else if (load >= EMERGENCY_LOAD
        && needsLongLinks(column, capacity, wattsByLinkClass, levelWatts)) {
      // Long links become base load at once, so that later changes need only the shortest.
      column.approachLevel(
          capacity.totalWatts(), capacity.computeTargets(MIN_PREFERRED_LINK_CLASS, FULL_LOAD));
    }
    column.approachLevel(
        levelWatts,
        column.getTotalWatts() < levelWatts
            ? capacity.wattsByClass()
            : new int[capacity.wattsByClass().length]);
    column.mergeSmallRemainder();
  }

  /** Returns whether the level exceeds the room on the shortest quarter of the links. */
  private static boolean needsLongLinks(
      SetpointColumn column, Capacity capacity, long[] wattsByLinkClass, long levelWatts) {
    long missingWatts = levelWatts - column.getTotalWatts();
    if (missingWatts <= 0) {
      return false;
    }
    long[] room = column.sumRoom(capacity.wattsByClass(), 1);
    long remainingWatts = capacity.totalWatts() * (FULL_LOAD - EMERGENCY_LOAD) / FULL_LOAD;
    for (int linkClass = room.length - 1; remainingWatts > 0; linkClass--) {
      remainingWatts -= wattsByLinkClass[linkClass];
      missingWatts -= room[linkClass];
    }
    return missingWatts > 0;
  }
}
