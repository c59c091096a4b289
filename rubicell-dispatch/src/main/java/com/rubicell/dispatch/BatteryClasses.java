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

  // By class, so that a fleet in which every rating differs is still read sequentially.
  private final IntArrayList exportLimitWatts = IntArrayList.of(0);
  private final IntArrayList importLimitWatts = IntArrayList.of(0);
  private final IntArrayList capacityWattHours = IntArrayList.of(0);

  /** The sums of {@link #getUsableJoules} over all offsets. */
  private long exportableJoules;

  private long importableJoules;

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
    addToEnergySums(offset, -1);
    int previousClass = classByOffset.set(offset, classIndex);
    addToEnergySums(offset, 1);
    if (previousClass != NO_CAPACITY && --memberCounts.elements()[previousClass] == 0) {
      classByKey.remove(keyByClass.getInt(previousClass));
      capacityWattHours.set(previousClass, 0);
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
    int[] limits = (direction == Direction.EXPORT ? exportLimitWatts : importLimitWatts).elements();
    int[] energies = capacityWattHours.elements();
    int[] keys = keyByClass.elements();
    int[] counts = memberCounts.elements();
    for (int i = 0; i < wattsByClass.length; i++) {
      long watts =
          Math.min(
              limits[i],
              (energies[i] * wattsPerWattHour[keys[i] & (LEVEL_COUNT - 1)]) >>> FRACTION_BITS);
      wattsByClass[i] = (int) watts;
      totalWatts += watts * counts[i];
    }
    return new Capacity(
        direction,
        wattsByClass,
        counts,
        classByOffset.elements(),
        classByOffset.size(),
        totalWatts);
  }

  /** Returns the battery's power limit, or 0 if it has no capacity. */
  int getLimitWatts(int offset, Direction direction) {
    return (direction == Direction.EXPORT ? exportLimitWatts : importLimitWatts)
        .getInt(classByOffset.getInt(offset));
  }

  /**
   * Returns the energy that the battery can move, from the unfavourable end of its charge level.
   */
  long getUsableJoules(int offset, Direction direction) {
    int classIndex = classByOffset.getInt(offset);
    int level = keyByClass.getInt(classIndex) % LEVEL_COUNT;
    long usableLevels = direction == Direction.EXPORT ? level : LEVEL_COUNT - 1 - level;
    return usableLevels * capacityWattHours.getInt(classIndex) * 3600 / LEVEL_COUNT;
  }

  long sumUsableJoules(Direction direction) {
    return direction == Direction.EXPORT ? exportableJoules : importableJoules;
  }

  private void addToEnergySums(int offset, int sign) {
    exportableJoules += sign * getUsableJoules(offset, Direction.EXPORT);
    importableJoules += sign * getUsableJoules(offset, Direction.IMPORT);
  }

  private int addMember(int key) {
    int classIndex = classByKey.getOrDefault(key, NO_CAPACITY);
    if (classIndex == NO_CAPACITY) {
      if (emptyClasses.isEmpty()) {
        emptyClasses.add(keyByClass.size());
        List.of(keyByClass, memberCounts, exportLimitWatts, importLimitWatts, capacityWattHours)
            .forEach(column -> column.add(0));
      }
      classIndex = emptyClasses.popInt();
      keyByClass.set(classIndex, key);
      classByKey.put(key, classIndex);
      Rating rating = ratings.get(key / LEVEL_COUNT);
      exportLimitWatts.set(classIndex, rating.exportLimitWatts());
      importLimitWatts.set(classIndex, rating.importLimitWatts());
      capacityWattHours.set(classIndex, rating.capacityWattHours());
    }
    memberCounts.elements()[classIndex]++;
    return classIndex;
  }
}
