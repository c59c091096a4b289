package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/**
 * Compares one region's applied setpoints with its batteries, again and again. It reads each column
 * once, and then only the batteries that have changed or did not fit. See journal/resplit-cost.md.
 */
final class SetpointFit {
  /**
   * An error above 1/200 of the level is corrected at once. Settlement's default tolerance is 1/50.
   */
  private static final long MATERIAL_ERROR_DIVISOR = 200;

  enum Misfit {
    NONE,
    MINOR,
    MATERIAL
  }

  private final Schedule.Assignment assignment;
  private final int[][] setpointsByColumn;
  private final BitSet heldOffsets;
  private final boolean needsRefinement;

  /** By column, the offsets that may exceed their capacity, or null if any may. */
  private final BitSet[] candidatesByColumn;

  private BatteryLimits limits = BatteryLimits.NONE;

  /** The released output under {@link #summedCorrection} if every held battery is connected. */
  private long allHeldWatts;

  private Correction summedCorrection = Correction.NONE;

  SetpointFit(Schedule.Assignment assignment, int[][] setpointsByColumn) {
    this.assignment = assignment;
    this.setpointsByColumn = setpointsByColumn;
    heldOffsets = assignment.split().decodeHeld();
    candidatesByColumn = new BitSet[setpointsByColumn.length];
    needsRefinement = assignment.setpointIndex() == assignment.instructionIndex() && isCoarse();
  }

  long getSetpointIndex() {
    return assignment.setpointIndex();
  }

  boolean holdsAnyOf(BitSet offsets) {
    return heldOffsets.intersects(offsets);
  }

  /** Returns the correction under these setpoints. An offline battery serves its home. */
  Correction applyHeldOffsets(Correction correction, Region region) {
    if (!correction.equals(summedCorrection)) {
      summedCorrection = correction;
      allHeldWatts = correction.applyHeldOffsets(heldOffsets).releasedWatts();
    }
    var offlineOffsets = (BitSet) heldOffsets.clone();
    offlineOffsets.andNot(region.copyConnectedOffsets());
    return new Correction(
        correction.trimThousandths(),
        allHeldWatts + correction.ownUse().estimateWatts(offlineOffsets, correction.homeWatts()));
  }

  /**
   * Compares setpoints with capacities at the remaining peak in each direction. The error is the
   * power that is assigned but cannot be delivered, or is not needed, or that could be delivered in
   * addition, whichever is greater. A peak at the capacity hides a change of trim, so the present
   * power is compared too.
   */
  Misfit assessMisfit(
      LimitedRegion limited, Profile level, Correction correction, long timeMillis) {
    int trimThousandths = correction.trimThousandths();
    Region region = limited.region();
    // A battery that moved here while it was disconnected runs on until it gets a setpoint of 0 W.
    if (needsRefinement || region.hasArrivalFrom(setpointsByColumn[0].length)) {
      return Misfit.MATERIAL;
    }
    Profile assigned = assignment.profile().dropSegmentsBefore(timeMillis);
    byte[] columnIndexes = assignment.split().columnIndexes();
    int droppedPointCount = columnIndexes.length - assigned.watts().length;
    if (region.hasOffsetOutOfService(heldOffsets)
        || holdsFailedBatteryAtZero(limited)
        || canHoldOpposedHomes(limited, level, correction.homeWatts())) {
      return Misfit.MATERIAL;
    }
    // Small setpoints are gathered at each point, so the peak may omit a battery that runs later.
    for (int point = droppedPointCount; point < columnIndexes.length; point++) {
      if (region.hasSetpointOutOfService(setpointsByColumn[columnIndexes[point]])) {
        return Misfit.MATERIAL;
      }
    }
    updateCandidates(limited);
    Map<Direction, Capacity> capacities = new EnumMap<>(Direction.class);
    long minWatts = 0;
    long maxWatts = 0;
    for (Direction direction : Direction.values()) {
      if (level.findPeakIndex(direction) >= 0) {
        Capacity capacity =
            limited.computeResplitCapacity(
                direction,
                Splitter.MIN_HORIZON_MILLIS,
                assignment.startIndex(),
                /* countsPresentLevel= */ true);
        if (level.addTrim(trimThousandths).computePeakWatts(direction) > capacity.totalWatts()
            && !correction.selectOpposingOffsets(findUnheldOffsets(limited), direction).isEmpty()) {
          return Misfit.MATERIAL;
        }
        capacities.put(direction, capacity);
        minWatts = Math.min(minWatts, direction.getSign() * capacity.totalWatts());
        maxWatts = Math.max(maxWatts, direction.getSign() * capacity.totalWatts());
      }
    }
    Profile feasible =
        LimitedLevel.limitLevel(level, trimThousandths, minWatts, maxWatts, timeMillis).toProfile();
    // The loop below examines only the level's directions, and the released output may reverse it.
    long presentWatts = assigned.computeWatts(timeMillis);
    if (Math.abs(presentWatts) >= Capacity.MIN_WATTS
        && !capacities.containsKey(presentWatts > 0 ? Direction.EXPORT : Direction.IMPORT)) {
      return Misfit.MATERIAL;
    }

    Misfit misfit =
        hasOutdatedShortfall(region, level, correction, timeMillis) ? Misfit.MINOR : Misfit.NONE;
    for (Map.Entry<Direction, Capacity> entry : capacities.entrySet()) {
      Direction direction = entry.getKey();
      int peakIndex = assigned.findPeakIndex(direction);
      long deliverableWatts =
          peakIndex < 0
              ? 0
              : assigned.computePeakWatts(direction)
                  - sumExcessWatts(columnIndexes[droppedPointCount + peakIndex], entry.getValue());
      long peakWatts = level.addTrim(trimThousandths).computePeakWatts(direction);
      long errorWatts =
          Math.max(assigned.computePeakWatts(direction), feasible.computePeakWatts(direction))
              - Math.min(peakWatts, deliverableWatts);
      long presentErrorWatts =
          Math.abs(
              direction.getMagnitude(assigned.computeWatts(timeMillis))
                  - direction.getMagnitude(feasible.computeWatts(timeMillis)));
      if (Math.max(errorWatts, presentErrorWatts) * MATERIAL_ERROR_DIVISOR > peakWatts) {
        misfit = Misfit.MATERIAL;
      } else if (misfit == Misfit.NONE
          && (errorWatts > 0 || hasExcess(assigned, droppedPointCount, entry.getValue()))) {
        misfit = Misfit.MINOR;
      }
    }
    return misfit;
  }

  /** Small setpoints are gathered at each point, so any point may be a battery's only one. */
  private boolean hasExcess(Profile assigned, int droppedPointCount, Capacity capacity) {
    byte[] columnIndexes = assignment.split().columnIndexes();
    for (int point = 0; point < assigned.watts().length; point++) {
      if (capacity.direction().getMagnitude(assigned.watts()[point]) > 0
          && sumExcessWatts(columnIndexes[droppedPointCount + point], capacity) > 0) {
        return true;
      }
    }
    return false;
  }

  /** At the capacity, a change of the released output changes only the journaled shortfall. */
  private boolean hasOutdatedShortfall(
      Region region, Profile level, Correction correction, long timeMillis) {
    long releasedWatts = applyHeldOffsets(correction, region).releasedWatts();
    long journaledWatts =
        assignment.split().getReleasedWatts(assignment.profile().findNearestPoint(timeMillis));
    return Math.abs(releasedWatts - journaledWatts) * MATERIAL_ERROR_DIVISOR
        > Math.abs(level.computeWatts(timeMillis) + releasedWatts);
  }

  /** Such a battery may serve its home. One that runs, or is at a reserve, would be held again. */
  private boolean holdsFailedBatteryAtZero(LimitedRegion limited) {
    var workingOffsets = (BitSet) heldOffsets.clone();
    limited.region().removeFailedOffsets(workingOffsets);
    var offsets = (BitSet) heldOffsets.clone();
    offsets.andNot(workingOffsets);
    if (!offsets.isEmpty()) {
      offsets.andNot(limited.findOffsetsAtReserve());
    }
    return offsets.stream()
        .anyMatch(
            offset -> Arrays.stream(setpointsByColumn).allMatch(column -> column[offset] == 0));
  }

  /** Holding a battery needs no capacity, so it helps even if all are full or empty. */
  private boolean canHoldOpposedHomes(LimitedRegion limited, Profile level, int homeWatts) {
    if (homeWatts == 0
        || level.computePeakWatts(homeWatts > 0 ? Direction.IMPORT : Direction.EXPORT)
            < Capacity.MIN_WATTS) {
      return false;
    }
    return !findUnheldOffsets(limited).isEmpty();
  }

  private BitSet findUnheldOffsets(LimitedRegion limited) {
    BitSet offsets = limited.findHoldableOffsets(assignment.startIndex());
    offsets.andNot(heldOffsets);
    return offsets;
  }

  private void updateCandidates(LimitedRegion limited) {
    BitSet changedOffsets = limited.region().takeChangedOffsets();
    for (int column = 0; column < candidatesByColumn.length; column++) {
      if (!limits.equals(limited.limits())) {
        candidatesByColumn[column] = null;
      } else if (candidatesByColumn[column] != null) {
        candidatesByColumn[column].or(changedOffsets);
      }
    }
    limits = limited.limits();
  }

  /** Returns the power of a column that exceeds its batteries' capacities. */
  private long sumExcessWatts(int column, Capacity capacity) {
    int[] setpoints = setpointsByColumn[column];
    BitSet candidates = candidatesByColumn[column];
    if (candidates == null) {
      candidates = capacity.findExceedingOffsets(setpoints);
      candidatesByColumn[column] = candidates;
    }
    long excessWatts = 0;
    for (int i = candidates.nextSetBit(0); i >= 0; i = candidates.nextSetBit(i + 1)) {
      int watts = i < setpoints.length ? Math.abs(setpoints[i]) - capacity.getWatts(i) : 0;
      if (watts > 0) {
        excessWatts += watts;
      } else {
        candidates.clear(i);
      }
    }
    return excessWatts;
  }

  /**
   * An instruction's own entry has only the operator's points, and setpoints that each battery can
   * hold to its end. Returns whether it lacks a point at or near 0 W, or whether setpoints that are
   * too small to be delivered make up a material error, and more than one remainder.
   */
  private boolean isCoarse() {
    Profile profile = assignment.profile();
    byte[] columnIndexes = assignment.split().columnIndexes();
    long[] totalWatts = new long[setpointsByColumn.length];
    for (int point = 0; point < columnIndexes.length; point++) {
      totalWatts[columnIndexes[point]] = Math.abs(profile.watts()[point]);
    }
    for (int column = 0; column < totalWatts.length; column++) {
      long smallWatts = totalWatts[column] == 0 ? 0 : sumSmallWatts(setpointsByColumn[column]);
      if (smallWatts >= Capacity.MIN_WATTS
          && smallWatts * MATERIAL_ERROR_DIVISOR > totalWatts[column]) {
        return true;
      }
    }
    return LowRampSegment.addSteps(profile.divideAtZero()).watts().length > profile.watts().length;
  }

  /** It has no branch, because setpoints are 0 W or large at random. */
  private static long sumSmallWatts(int[] setpoints) {
    long smallWatts = 0;
    for (int watts : setpoints) {
      smallWatts += Math.abs(watts) & ((Math.abs(watts) - Capacity.MIN_WATTS) >> 31);
    }
    return smallWatts;
  }
}
