package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A region as restrictions leave it. Each query costs that of the region, and a step for each
 * restricted battery.
 */
public record LimitedRegion(Region region, BatteryLimits limits) {
  /** See {@link Region#computeCapacity}. */
  public Capacity computeCapacity(Direction direction, long durationMillis) {
    return applyLimits(
        region.computeCapacity(direction, durationMillis),
        durationMillis,
        /* countsPresentLevel= */ false);
  }

  /** See {@link Region#computeResplitCapacity}. */
  public Capacity computeResplitCapacity(
      Direction direction, long durationMillis, long instructionIndex, boolean countsPresentLevel) {
    return applyLimits(
        region.computeResplitCapacity(
            direction, durationMillis, instructionIndex, countsPresentLevel),
        durationMillis,
        countsPresentLevel);
  }

  /**
   * Returns the homes whose output counts towards a level. An offline battery may be switched off,
   * so no level rests on its home.
   */
  public UncontrolledHomes findUncontrolledHomes() {
    return findHomes(/* includesOffline= */ false);
  }

  /** As {@link #findUncontrolledHomes}, with the offline ones, which a baseline includes. */
  public UncontrolledHomes findUncontrolledAndOfflineHomes() {
    return findHomes(/* includesOffline= */ true);
  }

  /** An offline battery without a known own use, such as one that never connected, has no home. */
  private UncontrolledHomes findHomes(boolean includesOffline) {
    var offsets = new BitSet(region.getOffsetCount());
    offsets.set(0, region.getOffsetCount());
    offsets.andNot(region.getVacatedOffsets());
    int homeCount = offsets.cardinality();
    offsets.andNot(region.getClasses().getMemberOffsets());
    offsets.or(limits.releasedOffsets());
    byte[] states = region.getStates();
    long offlineWatts = 0;
    for (int offset = offsets.nextSetBit(0); offset >= 0; offset = offsets.nextSetBit(offset + 1)) {
      if (states[offset] == RegionAvailability.OFFLINE) {
        boolean isKnown = region.getOwnUse().isKnown(offset);
        homeCount -= isKnown ? 0 : 1;
        offsets.set(offset, includesOffline && isKnown);
        offlineWatts += includesOffline ? 0 : region.getOwnUse().getWatts(offset);
      }
    }
    return new UncontrolledHomes(
        region.getOwnUse().estimateWatts(offsets, /* defaultWatts= */ 0),
        offsets.cardinality(),
        homeCount,
        offlineWatts);
  }

  /**
   * Returns the batteries that a re-split of {@code instructionIndex} can hold at 0 W, which obeys
   * every restriction except an opt-out.
   */
  public BitSet findHoldableOffsets(long instructionIndex) {
    BitSet offsets =
        region
            .computeResplitCapacity(
                Direction.EXPORT,
                /* durationMillis= */ 1,
                instructionIndex,
                /* countsPresentLevel= */ true)
            .findMemberOffsets();
    offsets.andNot(limits.releasedOffsets());
    region.removeFailedOffsets(offsets);
    return offsets;
  }

  /** See {@link Capacity#membersByLinkClass}. */
  public long[][] getMembersByLinkClass() {
    return region.getClasses().getMembersByLinkClass();
  }

  /** Returns the available batteries that must not discharge any further. */
  public BitSet findOffsetsAtReserve() {
    BatteryClasses classes = region.getClasses();
    var offsets = new BitSet();
    for (int row = 0; row < limits.offsets().length; row++) {
      int offset = limits.offsets()[row];
      if (limits.reserveWattHours()[row] > 0
          && classes.getClassIndex(offset) != BatteryClasses.NO_CAPACITY
          && classes.getChargeLevel(classes.getClassIndex(offset)) <= computeReserveLevel(row)) {
        offsets.set(offset);
      }
    }
    return offsets;
  }

  int computeReserveLevel(int row) {
    int offset = limits.offsets()[row];
    return limits.reserveWattHours()[row] == 0
        ? 0
        : limits.computeReserveLevel(
            row,
            region.getClasses().getReserveWattHours(offset),
            region.getCapacityWattHours(offset));
  }

  /** Moves each battery whose capacity falls to a class of its own. */
  private Capacity applyLimits(Capacity capacity, long durationMillis, boolean countsPresentLevel) {
    if (limits.isEmpty()) {
      return capacity;
    }
    Direction direction = capacity.direction();
    int[] offsets = limits.offsets();
    int[] limitWatts = limits.getWatts(direction);
    int classCount = capacity.wattsByClass().length;
    int[] wattsByClass = Arrays.copyOf(capacity.wattsByClass(), classCount + offsets.length);
    int[] linkClasses = Arrays.copyOf(capacity.linkClassByClass(), wattsByClass.length);
    int[] memberCounts = Arrays.copyOf(capacity.memberCounts(), wattsByClass.length);
    int[] classByOffset = Arrays.copyOf(capacity.classByOffset(), capacity.offsetCount());
    long totalWatts = capacity.totalWatts();
    for (int row = 0; row < offsets.length; row++) {
      int classIndex = classByOffset[offsets[row]];
      int watts = Math.min(wattsByClass[classIndex], limitWatts[row]);
      if (watts > 0 && direction == Direction.EXPORT && limits.reserveWattHours()[row] > 0) {
        watts =
            (int)
                Math.min(watts, computeWattsAboveReserve(row, durationMillis, countsPresentLevel));
      }
      if (watts < wattsByClass[classIndex]) {
        totalWatts -= wattsByClass[classIndex] - watts;
        memberCounts[classIndex]--;
        classByOffset[offsets[row]] = watts == 0 ? BatteryClasses.NO_CAPACITY : classCount;
        if (watts > 0) {
          wattsByClass[classCount] = watts;
          linkClasses[classCount] = linkClasses[classIndex];
          memberCounts[classCount++] = 1;
        }
      }
    }
    return new Capacity(
        direction,
        Arrays.copyOf(wattsByClass, classCount),
        linkClasses,
        memberCounts,
        classByOffset,
        capacity.membersByLinkClass(),
        capacity.offsetCount(),
        totalWatts);
  }

  private long computeWattsAboveReserve(int row, long durationMillis, boolean countsPresentLevel) {
    BatteryClasses classes = region.getClasses();
    int offset = limits.offsets()[row];
    int level = classes.getChargeLevel(classes.getClassIndex(offset)) - computeReserveLevel(row);
    long joules =
        UsableEnergy.computeJoules(
            Direction.EXPORT,
            countsPresentLevel ? level + 1 : level,
            classes.getCapacityWattHours(offset));
    return Math.max(0, joules) * 1000 / durationMillis;
  }
}
