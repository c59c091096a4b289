package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule.Assignment;
import com.rubicell.dispatch.split.Splitter;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Resplit;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the batteries that have reached the reserve of a restriction, during one leadership, and
 * holds them at 0 W while their region has no instruction. A released one would go on serving its
 * home.
 */
public final class ReserveHolder {
  /** A battery uses the eighth of a charge level that it has to spare in about a minute. */
  private static final long SEARCH_INTERVAL_MILLIS = 2_000;

  private static final long HOLD_MILLIS = 10 * 60_000;

  /** Covers a failover, so that no battery is released between two holds. */
  private static final long RENEWAL_MARGIN_MILLIS = 5_000;

  private final DispatchState state;
  private final Map<Integer, Search> searchByRegion = new TreeMap<>();

  private record Search(long timeMillis, BatteryLimits limits, BitSet offsets) {}

  public ReserveHolder(DispatchState state) {
    this.state = state;
  }

  /**
   * Returns the batteries that would be held at {@code timeMillis} without an instruction. The
   * result depends only on replicated state.
   */
  public static BitSet findHeldOffsets(DispatchState state, int regionIndex, long timeMillis) {
    if (!state.getRestrictions().hasReserve()) {
      return new BitSet();
    }
    LimitedRegion region = SetpointLimits.limitRegion(state, regionIndex, timeMillis, timeMillis);
    BitSet offsets = region.findOffsetsAtReserve();
    offsets.andNot(region.limits().releasedOffsets());
    region.region().removeOffsetsOutOfService(offsets);
    return offsets;
  }

  /** Returns the batteries that setpoints until {@code endMillis} must hold. */
  public BitSet listHeldOffsets(int regionIndex, long timeMillis, long endMillis) {
    if (!state.getRestrictions().hasReserve()) {
      return new BitSet();
    }
    LimitedRegion region = SetpointLimits.limitRegion(state, regionIndex, timeMillis, timeMillis);
    Search search = searchByRegion.get(regionIndex);
    if (search == null
        || !search.limits().equals(region.limits())
        || timeMillis - search.timeMillis() >= SEARCH_INTERVAL_MILLIS) {
      search = new Search(timeMillis, region.limits(), region.findOffsetsAtReserve());
      searchByRegion.put(regionIndex, search);
    }
    var offsets = (BitSet) search.offsets().clone();
    if (!offsets.isEmpty()) {
      offsets.andNot(
          SetpointLimits.limitRegion(state, regionIndex, timeMillis, endMillis)
              .limits()
              .releasedOffsets());
      region.region().removeOffsetsOutOfService(offsets);
    }
    return offsets;
  }

  /** Returns whether setpoints that have not ended leave out a battery that must be held. */
  boolean lacksHold(Assignment assignment, long timeMillis) {
    Profile profile = assignment.profile();
    if (profile.isStop() || timeMillis >= profile.getEndMillis()) {
      return false;
    }
    BitSet offsets =
        listHeldOffsets(assignment.split().regionIndex(), timeMillis, profile.getEndMillis());
    offsets.andNot(assignment.split().decodeHeld());
    return !offsets.isEmpty();
  }

  /** Returns whether the setpoints only hold the batteries that have reached their reserves. */
  public boolean isReserveHold(Assignment assignment, long timeMillis) {
    Profile profile = assignment.profile();
    BitSet heldOffsets = assignment.split().decodeHeld();
    return !profile.hasPowerAfter(timeMillis)
        && !heldOffsets.isEmpty()
        && heldOffsets.equals(
            listHeldOffsets(assignment.split().regionIndex(), timeMillis, profile.getEndMillis()));
  }

  /** What {@link #holdIdleRegion} did. */
  public enum Outcome {
    NOTHING_TO_HOLD,
    UNCHANGED,
    APPENDED
  }

  /**
   * Call it for a region without a level in force, whose newest setpoints are applied.
   *
   * @param isStopRequested whether a battery has missed the end of {@code assignment}
   */
  public Outcome holdIdleRegion(
      LeaderLog log,
      int regionIndex,
      @Nullable Assignment assignment,
      Predicate<Assignment> isStopRequested,
      long timeMillis) {
    if (!state.getRestrictions().hasReserve()) {
      return Outcome.NOTHING_TO_HOLD;
    }
    long endMillis =
        SetpointLimits.findEndMillis(state, regionIndex, timeMillis, timeMillis + HOLD_MILLIS);
    BitSet offsets = listHeldOffsets(regionIndex, timeMillis, endMillis);
    if (offsets.isEmpty()) {
      return Outcome.NOTHING_TO_HOLD;
    }
    if (assignment != null
        && !isStopRequested.test(assignment)
        && isCurrent(assignment, timeMillis)) {
      return Outcome.UNCHANGED;
    }
    int offsetCount = state.getBatteryCount(regionIndex);
    log.appendEntry(
        new Resplit(
            assignment == null ? 0 : assignment.instructionIndex(),
            timeMillis,
            new int[] {0, (int) (endMillis - timeMillis)},
            new long[2],
            Splitter.createSplit(
                    regionIndex, new long[2], _ -> IntColumn.encode(new int[offsetCount]))
                .withHeld(offsets)),
        timeMillis);
    return Outcome.APPENDED;
  }

  /** A stop runs to its end, so that its delivery is recorded as that of any other. */
  private boolean isCurrent(Assignment assignment, long timeMillis) {
    Profile profile = assignment.profile();
    return profile.isStop()
        ? timeMillis < profile.getEndMillis() && assignment.split().heldOffsets().length == 0
        : timeMillis < profile.getEndMillis() - RENEWAL_MARGIN_MILLIS
            && isReserveHold(assignment, timeMillis);
  }
}
