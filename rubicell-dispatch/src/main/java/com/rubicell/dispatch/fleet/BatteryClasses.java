package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Groups a region's batteries by rating, power limits, link class and charge level. The members of
 * a class have equal capacity, so a split does its arithmetic once for each class. Class numbers
 * depend on the order of changes since this replica started, and are not replicated state.
 */
final class BatteryClasses {
  /** The class of every offset that has no capacity, and the rating of one out of service. */
  static final int NO_CAPACITY = 0;

  private static final int LEVEL_COUNT = RegionAvailability.CHARGE_LEVEL_COUNT;
  private static final int MAX_EXACT_ROW_COUNT = 64;
  private static final int FRACTION_BITS = 20;
  private static final long MILLIS_PER_HOUR = 3_600_000;

  /** The capacity is the part above the reserve. The destination is the planned region. */
  private record Rating(
      int exportLimitWatts,
      int importLimitWatts,
      int capacityWattHours,
      int reserveWattHours,
      int destinationIndex) {}

  /** What a projection knows of one battery. */
  record Member(
      int destinationIndex,
      int chargeLevel,
      int capacityWattHours,
      int reserveWattHours,
      int exportWatts,
      int importWatts) {
    EnergyHistogram.Row createRow(long groupKey, long count) {
      return new EnergyHistogram.Row(
          groupKey,
          chargeLevel,
          count * capacityWattHours,
          count * reserveWattHours,
          count * exportWatts,
          count * importWatts);
    }

    void addTo(EnergyHistogram target, int count) {
      target
          .getOrCreateBucket(destinationIndex, exportWatts, importWatts, capacityWattHours)
          .addBattery(
              count, chargeLevel, exportWatts, importWatts, capacityWattHours, reserveWattHours);
    }
  }

  private final List<Rating> ratings =
      new ArrayList<>(List.of(new Rating(0, 0, 0, 0, Battery.NO_REGION)));
  private final Object2IntOpenHashMap<Rating> indexByRating = new Object2IntOpenHashMap<>();
  private final IntArrayList ratingByOffset = new IntArrayList();
  private final IntArrayList classByOffset = new IntArrayList();
  private final long[][] membersByLinkClass = new long[RegionAvailability.LINK_CLASS_COUNT][0];

  /** A key is the rating's index, followed by one byte each for the power limits and the state. */
  private final Long2IntOpenHashMap classByKey = new Long2IntOpenHashMap();

  private final LongArrayList keyByClass = LongArrayList.of(0);
  private final IntArrayList memberCounts = IntArrayList.of(0);
  private final IntArrayList emptyClasses = new IntArrayList();

  // By class, so that a fleet in which every rating differs is still read sequentially.
  private final IntArrayList exportLimitWatts = IntArrayList.of(0);
  private final IntArrayList importLimitWatts = IntArrayList.of(0);
  private final IntArrayList capacityWattHours = IntArrayList.of(0);
  private final IntArrayList linkClasses = IntArrayList.of(0);
  private final IntArrayList reserveWattHours = IntArrayList.of(0);

  private final EnergyHistogram histogram = new EnergyHistogram();

  /** By class. That of {@link #NO_CAPACITY} is null, and that of an empty class is invalid. */
  private EnergyHistogram.Bucket[] buckets = {};

  private final BitSet memberOffsets = new BitSet();
  private int totalMemberCount;
  private int maxRatedWatts;

  private BitSet changedOffsets = new BitSet();

  BitSet takeChangedOffsets() {
    BitSet offsets = changedOffsets;
    changedOffsets = new BitSet(offsets.size());
    return offsets;
  }

  /** Returns the offsets that are available and in service, without copying. */
  BitSet getMemberOffsets() {
    return memberOffsets;
  }

  int getMaxRatedWatts() {
    return maxRatedWatts;
  }

  int countMembers() {
    return totalMemberCount;
  }

  /** Adds offsets that are out of service until there are {@code offsetCount}. */
  void extendTo(int offsetCount) {
    int wordCount = Math.ceilDiv(offsetCount, Long.SIZE);
    if (wordCount > membersByLinkClass[0].length) {
      Arrays.setAll(membersByLinkClass, i -> Arrays.copyOf(membersByLinkClass[i], 2 * wordCount));
    }
    while (classByOffset.size() < offsetCount) {
      ratingByOffset.add(NO_CAPACITY);
      classByOffset.add(NO_CAPACITY);
    }
  }

  void setRating(Battery battery, int reserve, byte state, byte limits) {
    int offset = battery.regionOffset();
    BatteryRating batteryRating = battery.rating().deductReserve(reserve);
    var rating =
        new Rating(
            batteryRating.maxDischargeWatts(),
            batteryRating.maxChargeWatts(),
            batteryRating.capacityWattHours(),
            reserve,
            battery.plannedRegionIndex());
    int ratingIndex = indexByRating.getOrDefault(rating, ratings.size());
    if (ratingIndex == ratings.size()) {
      indexByRating.put(rating, ratingIndex);
      ratings.add(rating);
      maxRatedWatts =
          Math.max(maxRatedWatts, Math.max(rating.exportLimitWatts(), rating.importLimitWatts()));
    }
    ratingByOffset.set(offset, ratingIndex);
    setState(offset, state, limits);
  }

  void removeFromService(int offset) {
    ratingByOffset.set(offset, NO_CAPACITY);
    setState(offset, RegionAvailability.OFFLINE, PowerLimits.NONE);
  }

  void setState(int offset, byte state, byte limits) {
    int ratingIndex = ratingByOffset.getInt(offset);
    long key =
        ratingIndex == NO_CAPACITY || !RegionAvailability.isAvailable(state)
            ? 0
            : ((long) ratingIndex << Short.SIZE)
                | (Byte.toUnsignedLong(limits) << Byte.SIZE)
                | Byte.toUnsignedLong(state);
    int classIndex = key == 0 ? NO_CAPACITY : addMember(key);
    int previousClass = classByOffset.set(offset, classIndex);
    long previousKey = keyByClass.getLong(previousClass);
    changedOffsets.set(offset);
    memberOffsets.set(offset, classIndex != NO_CAPACITY);
    updateHistogram(classIndex, key, 1);
    updateHistogram(previousClass, previousKey, -1);
    membersByLinkClass[getLinkClass(previousKey)][offset / Long.SIZE] &= ~(1L << offset);
    membersByLinkClass[getLinkClass(key)][offset / Long.SIZE] |= 1L << offset;
    if (previousClass != NO_CAPACITY && --memberCounts.elements()[previousClass] == 0) {
      classByKey.remove(previousKey);
      capacityWattHours.set(previousClass, 0);
      emptyClasses.add(previousClass);
    }
  }

  /**
   * Returns the power that each battery is sure to hold for a duration. The result is valid until
   * the next change.
   */
  Capacity computeCapacity(Direction direction, long durationMillis) {
    return computeCapacity(direction, durationMillis, /* countsPresentLevel= */ false);
  }

  /**
   * With {@code countsPresentLevel}, all of each battery's present charge level counts as usable,
   * so that it keeps its capacity until it reaches the last level.
   */
  Capacity computeCapacity(Direction direction, long durationMillis, boolean countsPresentLevel) {
    long[] wattsPerWattHour = new long[LEVEL_COUNT];
    for (int level = 0; level < LEVEL_COUNT; level++) {
      long usableLevels = countUsableLevels(level, direction, countsPresentLevel);
      long factor =
          ((usableLevels * MILLIS_PER_HOUR) << FRACTION_BITS) / (LEVEL_COUNT * durationMillis);
      // The bound keeps the product with a capacity below 2^63.
      wattsPerWattHour[level] = Math.min(factor, 1L << 32);
    }
    int[] wattsByClass = new int[keyByClass.size()];
    long totalWatts = 0;
    int[] limits = (direction == Direction.EXPORT ? exportLimitWatts : importLimitWatts).elements();
    int[] energies = capacityWattHours.elements();
    long[] keys = keyByClass.elements();
    int[] counts = memberCounts.elements();
    for (int i = 0; i < wattsByClass.length; i++) {
      long watts =
          Math.min(
              limits[i],
              (energies[i] * wattsPerWattHour[RegionAvailability.getChargeLevel((byte) keys[i])])
                  >>> FRACTION_BITS);
      wattsByClass[i] = (int) watts;
      totalWatts += watts * counts[i];
    }
    return new Capacity(
        direction,
        wattsByClass,
        linkClasses.elements(),
        counts,
        classByOffset.elements(),
        membersByLinkClass,
        classByOffset.size(),
        totalWatts);
  }

  /**
   * Copies the power limits, with 0 for a battery that has no capacity or whose destination fails
   * {@code destinationFilter}.
   */
  LimitSnapshot copyLimits(IntPredicate destinationFilter) {
    int[][] wattsByClass = new int[Direction.values().length][keyByClass.size()];
    for (int i = 1; i < keyByClass.size(); i++) {
      if (destinationFilter.test(getDestinationIndex(i))) {
        wattsByClass[Direction.EXPORT.ordinal()][i] = getClassLimitWatts(i, Direction.EXPORT);
        wattsByClass[Direction.IMPORT.ordinal()][i] = getClassLimitWatts(i, Direction.IMPORT);
      }
    }
    return new LimitSnapshot(classByOffset.toIntArray(), wattsByClass);
  }

  /**
   * Returns the energy that the battery can move, from the unfavourable end of its charge level.
   */
  long getUsableJoules(int offset, Direction direction) {
    return Math.max(
        0,
        UsableEnergy.computeJoules(
            direction, getChargeLevel(classByOffset.getInt(offset)), getCapacityWattHours(offset)));
  }

  /** As {@link EnergyHistogram#listRows}, but a few classes are their own rows, which is exact. */
  List<EnergyHistogram.Row> listRows(IntPredicate destinationFilter) {
    return classByKey.size() > MAX_EXACT_ROW_COUNT
        ? histogram.listRows(destinationFilter)
        : listRows(memberCounts.toIntArray(), new long[getClassCount()], destinationFilter);
  }

  /**
   * As {@link #listRows}, for some members of each class and the sums of their own use. In a
   * histogram's rows, that is pro rata to capacity.
   */
  List<EnergyHistogram.Row> listRows(
      int[] countByClass, long[] ownUseByClass, IntPredicate destinationFilter) {
    List<EnergyHistogram.Row> rows = new ArrayList<>();
    var selected = new EnergyHistogram();
    long totalWatts = 0;
    long totalWattHours = 0;
    for (int i = 1; i < countByClass.length; i++) {
      if (countByClass[i] == 0 || !destinationFilter.test(getDestinationIndex(i))) {
        continue;
      }
      if (classByKey.size() > MAX_EXACT_ROW_COUNT) {
        describeMember(i).addTo(selected, countByClass[i]);
        totalWatts += ownUseByClass[i];
        totalWattHours += (long) countByClass[i] * capacityWattHours.getInt(i);
      } else {
        rows.add(describeMember(i).createRow(i, countByClass[i]).withOwnUse(ownUseByClass[i]));
      }
    }
    for (EnergyHistogram.Row row : selected.listRows(destinationFilter)) {
      rows.add(
          row.withOwnUse(
              Proportions.scaleValue(totalWatts, row.capacityWattHours(), totalWattHours)));
    }
    return rows;
  }

  /** Returns about the size of {@link #listRows}. */
  int estimateRowCount() {
    return classByKey.size() > MAX_EXACT_ROW_COUNT
        ? histogram.listRows(_ -> true).size()
        : classByKey.size();
  }

  int[] copyMemberCounts() {
    return memberCounts.toIntArray();
  }

  long[][] getMembersByLinkClass() {
    return membersByLinkClass;
  }

  int getClassCount() {
    return keyByClass.size();
  }

  int getClassIndex(int offset) {
    return classByOffset.getInt(offset);
  }

  Member describeMember(int classIndex) {
    return new Member(
        getDestinationIndex(classIndex),
        getChargeLevel(classIndex),
        capacityWattHours.getInt(classIndex),
        reserveWattHours.getInt(classIndex),
        exportLimitWatts.getInt(classIndex),
        importLimitWatts.getInt(classIndex));
  }

  private int getDestinationIndex(int classIndex) {
    return ratings.get((int) (keyByClass.getLong(classIndex) >> Short.SIZE)).destinationIndex();
  }

  /** Returns the battery's enrolled reserve, or 0 if it has no capacity. */
  int getReserveWattHours(int offset) {
    return reserveWattHours.getInt(classByOffset.getInt(offset));
  }

  /** Returns the {@link EnergyHistogram.Row#groupKey} of a battery that has capacity. */
  long getGroupKey(int offset) {
    int classIndex = classByOffset.getInt(offset);
    return classByKey.size() > MAX_EXACT_ROW_COUNT
        ? buckets[classIndex].getGroupKey(getChargeLevel(classIndex))
        : classIndex;
  }

  EnergyHistogram getHistogram() {
    return histogram;
  }

  private int getClassLimitWatts(int classIndex, Direction direction) {
    return (direction == Direction.EXPORT ? exportLimitWatts : importLimitWatts).getInt(classIndex);
  }

  /** A battery stops on reaching the last level, and may be about to leave its present one. */
  private static int countUsableLevels(int level, Direction direction, boolean countsPresentLevel) {
    int levelCount = direction == Direction.EXPORT ? level : LEVEL_COUNT - 1 - level;
    return countsPresentLevel ? levelCount : Math.max(0, levelCount - 1);
  }

  int getChargeLevel(int classIndex) {
    return RegionAvailability.getChargeLevel((byte) keyByClass.getLong(classIndex));
  }

  /** Returns the battery's rated energy, or 0 if it has no capacity. */
  int getCapacityWattHours(int offset) {
    return capacityWattHours.getInt(classByOffset.getInt(offset));
  }

  /** Returns the rating of a battery that is in service, whatever its state, and otherwise 0. */
  int getRatedWatts(int offset, Direction direction) {
    Rating rating = ratings.get(ratingByOffset.getInt(offset));
    return direction == Direction.EXPORT ? rating.exportLimitWatts() : rating.importLimitWatts();
  }

  private static int getLinkClass(long key) {
    return key == 0 ? 0 : RegionAvailability.getLinkClass((byte) key);
  }

  /** It reads the rating, because each column by class would be a further cache miss. */
  private void updateHistogram(int classIndex, long key, int sign) {
    if (classIndex != NO_CAPACITY) {
      Rating rating = ratings.get((int) (key >> Short.SIZE));
      byte limits = (byte) (key >> Byte.SIZE);
      totalMemberCount += sign;
      buckets[classIndex].addBattery(
          sign,
          RegionAvailability.getChargeLevel((byte) key),
          PowerLimits.applyLimit(limits, 1, rating.exportLimitWatts()),
          PowerLimits.applyLimit(limits, -1, rating.importLimitWatts()),
          rating.capacityWattHours(),
          rating.reserveWattHours());
    }
  }

  private int addMember(long key) {
    int classIndex = classByKey.getOrDefault(key, NO_CAPACITY);
    if (classIndex == NO_CAPACITY) {
      if (emptyClasses.isEmpty()) {
        emptyClasses.add(keyByClass.size());
        keyByClass.add(0);
        List.of(
                linkClasses,
                memberCounts,
                exportLimitWatts,
                importLimitWatts,
                capacityWattHours,
                reserveWattHours)
            .forEach(column -> column.add(0));
        buckets = ObjectArrays.grow(buckets, keyByClass.size());
      }
      classIndex = emptyClasses.popInt();
      keyByClass.set(classIndex, key);
      classByKey.put(key, classIndex);
      Rating rating = ratings.get((int) (key >> Short.SIZE));
      byte limits = (byte) (key >> Byte.SIZE);
      exportLimitWatts.set(
          classIndex, PowerLimits.applyLimit(limits, 1, rating.exportLimitWatts()));
      importLimitWatts.set(
          classIndex, PowerLimits.applyLimit(limits, -1, rating.importLimitWatts()));
      linkClasses.set(classIndex, RegionAvailability.getLinkClass((byte) key));
      capacityWattHours.set(classIndex, rating.capacityWattHours());
      reserveWattHours.set(classIndex, rating.reserveWattHours());
      buckets[classIndex] =
          histogram.getOrCreateBucket(
              rating.destinationIndex(),
              exportLimitWatts.getInt(classIndex),
              importLimitWatts.getInt(classIndex),
              rating.capacityWattHours());
    }
    memberCounts.elements()[classIndex]++;
    return classIndex;
  }
}
