package com.rubicell.dispatch.split;

import com.rubicell.dispatch.delivery.leader.LostRoster;
import com.rubicell.dispatch.delivery.leader.RegionSetpoints;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.schedule.Profile;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * One region's batteries whose gateway was lost before it had a level's setpoints. They are no
 * capacity for that level, and the others offset their output. See journal/changing-gateway.md.
 *
 * @param heldOffsets those that still follow earlier setpoints, and so serve no home
 * @param watts the sum of those setpoints
 */
public record LostBatteries(BitSet offsets, BitSet heldOffsets, long watts) {
  static final LostBatteries NONE = new LostBatteries(new BitSet(), new BitSet(), 0);

  /**
   * Returns those of {@code rosters} that lack the entry {@code startIndex}. The split holds {@code
   * reservedOffsets} in any case.
   */
  public static LostBatteries collectBatteries(
      List<LostRoster> rosters, long startIndex, BitSet reservedOffsets, long timeMillis) {
    var offsets = new BitSet();
    var heldOffsets = new BitSet();
    long watts = 0;
    for (LostRoster roster : rosters) {
      RegionSetpoints setpoints = roster.setpoints().orElse(null);
      if (setpoints != null && setpoints.setpointIndex() >= startIndex) {
        continue;
      }
      var rosterOffsets = (BitSet) roster.offsets().clone();
      rosterOffsets.andNot(reservedOffsets);
      offsets.or(rosterOffsets);
      if (setpoints != null && timeMillis < setpoints.getEndMillis()) {
        watts += sumSetpoints(setpoints, rosterOffsets, heldOffsets, timeMillis);
      }
    }
    return new LostBatteries(offsets, heldOffsets, watts);
  }

  /** Also adds to {@code heldOffsets} those of {@code offsets} that the setpoints hold. */
  private static long sumSetpoints(
      RegionSetpoints setpoints, BitSet offsets, BitSet heldOffsets, long timeMillis) {
    BitSet namedOffsets = BitSet.valueOf(setpoints.heldOffsets());
    namedOffsets.and(offsets);
    heldOffsets.or(namedOffsets);
    int[] assignedOffsets = offsets.get(0, setpoints.batteryCount()).stream().toArray();
    long[] wattsByColumn =
        setpoints.columns().get().stream()
            .mapToLong(column -> column.sumValues(assignedOffsets, heldOffsets))
            .toArray();
    long[] wattsByPoint = new long[setpoints.pointOffsetsMillis().length];
    Arrays.setAll(wattsByPoint, point -> wattsByColumn[setpoints.columnIndexByPoint()[point]]);
    return new Profile(setpoints.startMillis(), setpoints.pointOffsetsMillis(), wattsByPoint)
        .computeWatts(timeMillis);
  }

  /** Returns the own use of those that follow no setpoint. */
  public long sumReleasedWatts(OwnUseTable ownUse) {
    var releasedOffsets = (BitSet) offsets.clone();
    releasedOffsets.andNot(heldOffsets);
    return ownUse.estimateWatts(releasedOffsets, /* defaultWatts= */ 0);
  }

  /** Returns {@code region} as if these batteries had opted out. */
  LimitedRegion limitRegion(LimitedRegion region) {
    if (offsets.isEmpty()) {
      return region;
    }
    BatteryLimits limits = region.limits();
    var addedOffsets = (BitSet) offsets.clone();
    Arrays.stream(limits.offsets()).forEach(addedOffsets::clear);
    int[] added = addedOffsets.stream().toArray();
    int firstAddedRow = limits.offsets().length;
    int rowCount = firstAddedRow + added.length;
    var merged =
        new BatteryLimits(
            Arrays.copyOf(limits.offsets(), rowCount),
            Arrays.copyOf(limits.exportWatts(), rowCount),
            Arrays.copyOf(limits.importWatts(), rowCount),
            Arrays.copyOf(limits.reserveWattHours(), rowCount),
            (BitSet) limits.releasedOffsets().clone());
    System.arraycopy(added, 0, merged.offsets(), firstAddedRow, added.length);
    for (int row = 0; row < firstAddedRow; row++) {
      if (offsets.get(limits.offsets()[row])) {
        merged.exportWatts()[row] = 0;
        merged.importWatts()[row] = 0;
      }
    }
    merged.releasedOffsets().or(offsets);
    return new LimitedRegion(region.region(), merged);
  }

  /** Returns {@code correction} with these batteries' setpoints in place of their own use. */
  Correction applyTo(Correction correction) {
    return heldOffsets.isEmpty()
        ? correction
        : correction.addReleasedWatts(
            watts - correction.ownUse().estimateWatts(heldOffsets, correction.homeWatts()));
  }
}
