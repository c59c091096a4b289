package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.fleet.BatteryClasses.Member;
import com.rubicell.dispatch.fleet.EnergyHistogram.Row;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A region's rows for a projection, in which the batteries that restrictions weaken have rows of
 * their own, with power limits for each of the {@link LimitTiers}. Each of the {@link OwnUseBins}
 * has its own rows too. It is valid until the region changes. A <em>column</em> is one direction of
 * one tier.
 */
public final class LimitedRows {
  /** The {@link Row#groupKey} of every weakened battery. No other is this low. */
  private static final long LIMITED_GROUP_KEY = Long.MIN_VALUE;

  /** The charge levels that an unrestricted battery can use between its two ends. */
  private static final int USABLE_LEVEL_COUNT = RegionAvailability.CHARGE_LEVEL_COUNT - 3;

  /** C-rates that differ by less than this part, as after rounding, need no rows of their own. */
  private static final int RATE_TOLERANCE_DIVISOR = 128;

  private final BatteryClasses classes;
  private final BitSet limitedOffsets = new BitSet();
  private final OwnUseTable ownUse;
  private final OwnUseBins bins;
  private final boolean hasHomes;

  // By bin and class, the batteries that are not weakened.
  private final int[][] counts;
  private final long[][] ownUseWatts;

  private final Long2ObjectLinkedOpenHashMap<Group> groupByKey =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Batteries with one destination, charge level and bin, and with 0 W in the same columns. */
  private static final class Group {
    private final int destinationIndex;
    private final int chargeLevel;
    private final long[] sumWatts;
    private final long[] minRates;
    private final long[] maxRates;
    private long capacityWattHours;
    private long reserveWattHours;
    private long ownUseWatts;

    Group(int destinationIndex, int chargeLevel, int columnCount) {
      this.destinationIndex = destinationIndex;
      this.chargeLevel = chargeLevel;
      sumWatts = new long[columnCount];
      minRates = new long[columnCount];
      maxRates = new long[columnCount];
      Arrays.fill(minRates, Long.MAX_VALUE);
    }

    void addBattery(Member member, int[] watts) {
      capacityWattHours += member.capacityWattHours();
      reserveWattHours += member.reserveWattHours();
      for (int column = 0; column < watts.length; column++) {
        long rate = watts[column] * EnergyHistogram.RATE_UNIT / member.capacityWattHours();
        sumWatts[column] += watts[column];
        minRates[column] = Math.min(minRates[column], rate);
        maxRates[column] = Math.max(maxRates[column], rate);
      }
    }

    /** Divides the capacity as a bucket of an {@link EnergyHistogram} does, for every column. */
    void addRows(List<Row> rows) {
      var cuts = new LongRBTreeSet(new long[] {capacityWattHours});
      for (int column = 0; column < sumWatts.length; column++) {
        if ((maxRates[column] - minRates[column]) * RATE_TOLERANCE_DIVISOR > maxRates[column]) {
          cuts.add(
              EnergyHistogram.findFastCapacity(
                  sumWatts[column], capacityWattHours, minRates[column], maxRates[column]));
        }
      }
      long from = 0;
      for (long to : cuts.tailSet(1).toLongArray()) {
        long[] watts = new long[sumWatts.length];
        for (int column = 0; column < watts.length; column++) {
          watts[column] = sumFastWatts(column, to) - sumFastWatts(column, from);
        }
        rows.add(
            new Row(
                LIMITED_GROUP_KEY,
                chargeLevel,
                to - from,
                Proportions.scaleValue(reserveWattHours, to - from, capacityWattHours),
                watts[0],
                watts[1],
                Proportions.scaleValue(ownUseWatts, to - from, capacityWattHours),
                Arrays.copyOfRange(watts, 2, watts.length)));
        from = to;
      }
    }

    private long sumFastWatts(int column, long wattHours) {
      return EnergyHistogram.sumFastWatts(
          sumWatts[column], capacityWattHours, minRates[column], maxRates[column], wattHours);
    }
  }

  /** The tiers are {@code tierLimits}, whose last must be the tightest. */
  public LimitedRows(Region region, List<BatteryLimits> tierLimits) {
    classes = region.getClasses();
    var tightest = new LimitedRegion(region, tierLimits.getLast());
    int[] offsets = tightest.limits().offsets();
    ownUse = region.getOwnUse();
    hasHomes = ownUse.hasNonzeroValue();
    bins = new OwnUseBins(region, hasHomes ? classes.estimateRowCount() : 0);
    counts = new int[bins.getBinCount()][classes.getClassCount()];
    ownUseWatts = new long[bins.getBinCount()][classes.getClassCount()];
    countMembers();
    int[] watts = new int[2 * tierLimits.size()];
    for (int row = 0; row < offsets.length; row++) {
      int classIndex = classes.getClassIndex(offsets[row]);
      if (classIndex == BatteryClasses.NO_CAPACITY) {
        continue;
      }
      Member member = classes.describeMember(classIndex);
      int reserveLevel = tightest.computeReserveLevel(row);
      if (reserveLevel > 0
          || tightest.limits().exportWatts()[row] < member.exportWatts()
          || tightest.limits().importWatts()[row] < member.importWatts()) {
        limitedOffsets.set(offsets[row]);
        int bin = addMember(offsets[row], -1);
        Member weakened = reserveLevel == 0 ? member : deductReserve(member, reserveLevel);
        addBattery(weakened, bin, tierLimits, row, watts).ownUseWatts +=
            ownUse.getWatts(offsets[row]);
      }
    }
  }

  /** Returns the work of the constructor, in steps of about 6 ns. */
  public long getStepCount() {
    return (hasHomes ? 2L * classes.countMembers() : 0) + (long) counts.length * counts[0].length;
  }

  private void countMembers() {
    if (!hasHomes) {
      counts[0] = classes.copyMemberCounts();
      return;
    }
    BitSet offsets = classes.getMemberOffsets();
    for (int offset = offsets.nextSetBit(0); offset >= 0; offset = offsets.nextSetBit(offset + 1)) {
      addMember(offset, 1);
    }
  }

  /** Adds a battery to its class, or removes it if {@code sign} is -1. Returns its bin. */
  private int addMember(int offset, int sign) {
    int watts = ownUse.getWatts(offset);
    int bin = bins.findBin(watts, classes.getCapacityWattHours(offset));
    int classIndex = classes.getClassIndex(offset);
    counts[bin][classIndex] += sign;
    ownUseWatts[bin][classIndex] += (long) sign * watts;
    return bin;
  }

  /** {@code watts} is a buffer with a value for each column. Returns the battery's group. */
  private Group addBattery(
      Member member, int bin, List<BatteryLimits> tierLimits, int row, int[] watts) {
    long key =
        ((long) member.destinationIndex() * OwnUseBins.MAX_BIN_COUNT + bin)
                * RegionAvailability.CHARGE_LEVEL_COUNT
            + member.chargeLevel();
    for (int column = 0; column < watts.length; column++) {
      BatteryLimits limits = tierLimits.get(column / 2);
      boolean isExport = column % 2 == 0;
      watts[column] = isExport ? member.exportWatts() : member.importWatts();
      if (!limits.isEmpty()) {
        watts[column] =
            Math.min(watts[column], (isExport ? limits.exportWatts() : limits.importWatts())[row]);
      }
      key = 2 * key + Integer.signum(watts[column]);
    }
    Group group = groupByKey.get(key);
    if (group == null) {
      group = new Group(member.destinationIndex(), member.chargeLevel(), watts.length);
      groupByKey.put(key, group);
    }
    group.addBattery(member, watts);
    return group;
  }

  /** See {@link BatteryClasses#listRows}. */
  public List<Row> listRows(IntPredicate destinationFilter) {
    if (limitedOffsets.isEmpty() && !hasHomes) {
      return classes.listRows(destinationFilter);
    }
    List<Row> rows = new ArrayList<>();
    for (int bin = 0; bin < counts.length; bin++) {
      rows.addAll(classes.listRows(counts[bin], ownUseWatts[bin], destinationFilter));
    }
    for (Group group : groupByKey.values()) {
      if (destinationFilter.test(group.destinationIndex)) {
        group.addRows(rows);
      }
    }
    return rows;
  }

  /** Returns the {@link Row#groupKey} of a battery that has capacity. */
  public long getGroupKey(int offset) {
    return limitedOffsets.get(offset) ? LIMITED_GROUP_KEY : classes.getGroupKey(offset);
  }

  /**
   * A battery with a reserve stands as a smaller one, whose levels divide the energy above the
   * reserve into one part more, so that rounding overstates neither direction.
   */
  private static Member deductReserve(Member member, int reserveLevel) {
    int level = member.chargeLevel();
    int wattHours = member.capacityWattHours();
    int remainingLevelCount = USABLE_LEVEL_COUNT - reserveLevel;
    boolean canExport = level > reserveLevel && remainingLevelCount > 0;
    if (canExport) {
      level =
          Math.min(
              Math.max(level, USABLE_LEVEL_COUNT + 1),
              1 + (level - reserveLevel - 1) * (USABLE_LEVEL_COUNT + 1) / remainingLevelCount);
      wattHours =
          (int) Math.max(1, (long) wattHours * remainingLevelCount / (USABLE_LEVEL_COUNT + 1));
    }
    return new Member(
        member.destinationIndex(),
        level,
        wattHours,
        member.reserveWattHours(),
        canExport ? member.exportWatts() : 0,
        member.importWatts());
  }
}
