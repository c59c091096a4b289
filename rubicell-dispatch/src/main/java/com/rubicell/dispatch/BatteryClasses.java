package com.rubicell.dispatch;

import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Groups a region's batteries by rating and charge level. The members of a class have equal
 * capacity, so a split does its arithmetic once for each class. Class numbers depend on the order
 * of changes since this replica started, and are not replicated state.
 */
final class BatteryClasses {
  /** The class of every offset that has no capacity, and the rating of one out of service. */
  static final int NO_CAPACITY = 0;

  private static final int LEVEL_COUNT = RegionAvailability.CHARGE_LEVEL_COUNT;
  private static final int FRACTION_BITS = 20;
  private static final long MILLIS_PER_HOUR = 3_600_000;

  private record Rating(int exportLimitWatts, int importLimitWatts, int capacityWattHours) {}

  private final List<Rating> ratings = new ArrayList<>(List.of(new Rating(0, 0, 0)));
  private final Object2IntOpenHashMap<Rating> indexByRating = new Object2IntOpenHashMap<>();
  private final IntArrayList ratingByOffset = new IntArrayList();
  private final IntArrayList classByOffset = new IntArrayList();

  /** A key is {@code ratingIndex * LEVEL_COUNT + level}. */
  private final Int2IntOpenHashMap classByKey = new Int2IntOpenHashMap();

  private final IntArrayList keyByClass = IntArrayList.of(0);
  private final IntArrayList memberCounts = IntArrayList.of(0);
  private final IntArrayList emptyClasses = new IntArrayList();

  /** Adds offsets that are out of service until there are {@code offsetCount}. */
  void extendTo(int offsetCount) {
    while (classByOffset.size() < offsetCount) {
      ratingByOffset.add(NO_CAPACITY);
      classByOffset.add(NO_CAPACITY);
    }
  }

  void setRating(int offset, BatteryRating batteryRating, byte state) {
    var rating =
        new Rating(
            batteryRating.maxDischargeWatts(),
            batteryRating.maxChargeWatts(),
            batteryRating.capacityWattHours());
    int ratingIndex = indexByRating.getOrDefault(rating, ratings.size());
    if (ratingIndex == ratings.size()) {
      indexByRating.put(rating, ratingIndex);
      ratings.add(rating);
    }
    ratingByOffset.set(offset, ratingIndex);
    setState(offset, state);
  }

  void removeFromService(int offset) {
    ratingByOffset.set(offset, NO_CAPACITY);
    setState(offset, RegionAvailability.OFFLINE);
  }

  void setState(int offset, byte state) {
    int ratingIndex = ratingByOffset.getInt(offset);
    int classIndex =
        ratingIndex == NO_CAPACITY || state < RegionAvailability.AVAILABLE
            ? NO_CAPACITY
            : addMember(ratingIndex * LEVEL_COUNT + state - RegionAvailability.AVAILABLE);
    int previousClass = classByOffset.set(offset, classIndex);
    if (previousClass != NO_CAPACITY && --memberCounts.elements()[previousClass] == 0) {
      classByKey.remove(keyByClass.set(previousClass, 0));
      emptyClasses.add(previousClass);
    }
  }

  /**
   * Returns the power that each battery can hold for a duration, from the unfavourable end of its
   * charge level. The result is valid until the next change.
   */
  Capacity computeCapacity(Direction direction, long durationMillis) {
    long[] wattsPerWattHour = new long[LEVEL_COUNT];
    for (int level = 0; level < LEVEL_COUNT; level++) {
      long usableLevels = direction == Direction.EXPORT ? level : LEVEL_COUNT - 1 - level;
      long factor =
          ((usableLevels * MILLIS_PER_HOUR) << FRACTION_BITS) / (LEVEL_COUNT * durationMillis);
      // The bound keeps the product with a capacity below 2^63.
      wattsPerWattHour[level] = Math.min(factor, 1L << 32);
    }
    int[] wattsByClass = new int[keyByClass.size()];
    long totalWatts = 0;
    for (int classIndex = 0; classIndex < wattsByClass.length; classIndex++) {
      int key = keyByClass.getInt(classIndex);
      Rating rating = ratings.get(key / LEVEL_COUNT);
      long watts =
          Math.min(
              direction == Direction.EXPORT ? rating.exportLimitWatts() : rating.importLimitWatts(),
              (rating.capacityWattHours() * wattsPerWattHour[key % LEVEL_COUNT]) >>> FRACTION_BITS);
      wattsByClass[classIndex] = (int) watts;
      totalWatts += watts * memberCounts.getInt(classIndex);
    }
    return new Capacity(
        direction,
        wattsByClass,
        memberCounts.elements(),
        classByOffset.elements(),
        classByOffset.size(),
        totalWatts);
  }

  private int addMember(int key) {
    int classIndex = classByKey.getOrDefault(key, NO_CAPACITY);
    if (classIndex == NO_CAPACITY) {
      if (emptyClasses.isEmpty()) {
        emptyClasses.add(keyByClass.size());
        keyByClass.add(0);
        memberCounts.add(0);
      }
      classIndex = emptyClasses.popInt();
      keyByClass.set(classIndex, key);
      classByKey.put(key, classIndex);
    }
    memberCounts.elements()[classIndex]++;
    return classIndex;
  }
}
