package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.fleet.BatteryClasses.Member;
import com.rubicell.dispatch.fleet.EnergyHistogram.Row;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A region's rows for a projection, in which the batteries that restrictions weaken have rows of
 * their own. It is valid until the region changes.
 */
public final class LimitedRows {
  /** The {@link Row#groupKey} of every weakened battery. No other is this low. */
  private static final long LIMITED_GROUP_KEY = Long.MIN_VALUE;

  /** The charge levels that an unrestricted battery can use between its two ends. */
  private static final int USABLE_LEVEL_COUNT = RegionAvailability.CHARGE_LEVEL_COUNT - 3;

  private static final int MAX_EXACT_ROW_COUNT = 16;

  private final BatteryClasses classes;
  private final BitSet limitedOffsets = new BitSet();
  private final int[] removedCountByClass;
  private final Object2IntLinkedOpenHashMap<Member> countByMember =
      new Object2IntLinkedOpenHashMap<>();
  private final EnergyHistogram histogram = new EnergyHistogram();

  public LimitedRows(LimitedRegion region) {
    classes = region.region().getClasses();
    BatteryLimits limits = region.limits();
    removedCountByClass = new int[limits.isEmpty() ? 0 : classes.getClassCount()];
    for (int row = 0; row < limits.offsets().length; row++) {
      int classIndex = classes.getClassIndex(limits.offsets()[row]);
      if (classIndex == BatteryClasses.NO_CAPACITY) {
        continue;
      }
      Member member = classes.describeMember(classIndex);
      Member limited =
          limitMember(
              member,
              Math.min(member.exportWatts(), limits.exportWatts()[row]),
              Math.min(member.importWatts(), limits.importWatts()[row]),
              region.computeReserveLevel(row));
      if (!limited.equals(member)) {
        limitedOffsets.set(limits.offsets()[row]);
        removedCountByClass[classIndex]++;
        if (limited.exportWatts() > 0 || limited.importWatts() > 0) {
          limited.addTo(histogram, 1);
          if (countByMember.size() <= MAX_EXACT_ROW_COUNT) {
            countByMember.addTo(limited, 1);
          }
        }
      }
    }
  }

  /** See {@link BatteryClasses#listRows}. */
  public List<Row> listRows(IntPredicate destinationFilter) {
    if (limitedOffsets.isEmpty()) {
      return classes.listRows(destinationFilter);
    }
    List<Row> rows =
        new ArrayList<>(classes.listRowsWithout(removedCountByClass, destinationFilter));
    if (countByMember.size() <= MAX_EXACT_ROW_COUNT) {
      countByMember.forEach(
          (member, count) -> {
            if (destinationFilter.test(member.destinationIndex())) {
              rows.add(member.createRow(LIMITED_GROUP_KEY, count));
            }
          });
    } else {
      for (Row row : histogram.listRows(destinationFilter)) {
        rows.add(
            new Row(
                LIMITED_GROUP_KEY,
                row.chargeLevel(),
                row.capacityWattHours(),
                row.reserveWattHours(),
                row.exportLimitWatts(),
                row.importLimitWatts()));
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
  private static Member limitMember(
      Member member, int exportWatts, int importWatts, int reserveLevel) {
    int level = member.chargeLevel();
    int wattHours = member.capacityWattHours();
    int remainingLevelCount = USABLE_LEVEL_COUNT - reserveLevel;
    boolean canExport = reserveLevel == 0 || (level > reserveLevel && remainingLevelCount > 0);
    if (reserveLevel > 0 && canExport) {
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
        canExport ? exportWatts : 0,
        importWatts);
  }
}
