package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.WaterFilling;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Restricts a split to the batteries whose use leaves the most energy for later bookings. */
final class OrderedCapacity {
  private OrderedCapacity() {}

  /**
   * Returns little more than {@code requiredWatts} of {@code limits}, on the batteries with the
   * longest time to go. Deprioritized links stay as a last resort.
   *
   * @param joules the usable energy by offset
   * @param joulesByGroup if not empty, the proportions in which groups of batteries share the power
   */
  static Capacity selectBatteries(
      IntToLongFunction groupKeySource,
      Capacity limits,
      long[] joules,
      Long2LongMap joulesByGroup,
      long requiredWatts,
      long durationMillis) {
    long seconds = Math.ceilDiv(durationMillis, 1000);
    long[] watts = new long[limits.offsetCount()];
    long[] maxShares = new long[watts.length];
    for (int i = 0; i < watts.length; i++) {
      watts[i] = limits.getWatts(i);
      maxShares[i] = isDeprioritized(limits, i) ? 0 : watts[i] * seconds;
    }
    long[] shares = new long[maxShares.length];
    long missingJoules = requiredWatts * seconds;
    if (!joulesByGroup.isEmpty()) {
      fillGroups(shares, groupKeySource, joulesByGroup, missingJoules, maxShares, joules, watts);
      // A share is raised to the least setpoint, which would move energy that the plan does not.
      Arrays.setAll(shares, i -> 2 * shares[i] < Capacity.MIN_WATTS * seconds ? 0 : shares[i]);
      missingJoules -= Proportions.sumValues(shares);
    }
    // Pass 0 starts no further battery, and pass 2 takes energy that they are not sure to have.
    for (int pass = joulesByGroup.isEmpty() ? 1 : 0; pass < 3 && missingJoules > 0; pass++) {
      long[] addedShares = new long[shares.length];
      long[] remainingJoules = new long[shares.length];
      for (int i = 0; i < shares.length; i++) {
        long maxShare = pass < 2 ? Math.clamp(joules[i], 0, maxShares[i]) : maxShares[i];
        addedShares[i] = pass == 0 && shares[i] == 0 ? 0 : maxShare - shares[i];
        remainingJoules[i] = joules[i] - shares[i];
      }
      missingJoules =
          new WaterFilling().reduceShares(addedShares, missingJoules, remainingJoules, watts);
      for (int i = 0; i < shares.length; i++) {
        shares[i] += addedShares[i];
      }
    }
    int[] newWatts = new int[shares.length];
    for (int i = 0; i < shares.length; i++) {
      // A deprioritized battery has no share, and keeps its limit.
      newWatts[i] =
          (int)
              (shares[i] == maxShares[i]
                  ? watts[i]
                  : shares[i] == 0
                      ? 0
                      : Math.min(
                          watts[i],
                          Math.max(Capacity.MIN_WATTS, Math.ceilDiv(shares[i], seconds))));
    }
    return limits.reduceWatts(newWatts);
  }

  private static void fillGroups(
      long[] shares,
      IntToLongFunction groupKeySource,
      Long2LongMap joulesByGroup,
      long requiredJoules,
      long[] maxShares,
      long[] joules,
      long[] watts) {
    long plannedJoules = Math.max(1, joulesByGroup.values().longStream().sum());
    Long2ObjectOpenHashMap<IntArrayList> offsetsByGroup = new Long2ObjectOpenHashMap<>();
    for (int offset = 0; offset < shares.length; offset++) {
      if (maxShares[offset] > 0) {
        offsetsByGroup
            .computeIfAbsent(groupKeySource.applyAsLong(offset), _ -> new IntArrayList())
            .add(offset);
      }
    }
    for (var entry : offsetsByGroup.long2ObjectEntrySet()) {
      IntArrayList offsets = entry.getValue();
      long[] groupShares =
          offsets.intStream().mapToLong(i -> Math.clamp(joules[i], 0, maxShares[i])).toArray();
      new WaterFilling()
          .reduceShares(
              groupShares,
              Proportions.scaleValue(
                  joulesByGroup.get(entry.getLongKey()), requiredJoules, plannedJoules),
              offsets.intStream().mapToLong(i -> joules[i]).toArray(),
              offsets.intStream().mapToLong(i -> watts[i]).toArray());
      for (int i = 0; i < groupShares.length; i++) {
        shares[offsets.getInt(i)] = groupShares[i];
      }
    }
  }

  private static boolean isDeprioritized(Capacity capacity, int offset) {
    return capacity.getLinkClass(offset) == RegionAvailability.DEPRIORITIZED_LINK_CLASS;
  }
}
