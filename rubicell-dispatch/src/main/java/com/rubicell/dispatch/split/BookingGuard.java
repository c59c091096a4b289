package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.ChargeEstimate;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.Schedule;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Decides, during one leadership, which regions' re-splits must follow an {@link OrderedCapacity}
 * so that their bookings are delivered. The others keep the usual split, which changes fewer
 * setpoints.
 */
final class BookingGuard {
  /** The next rotation decides again. It may be late, or follow a reversal. */
  private static final long HORIZON_MILLIS = 2 * Rotation.INTERVAL_MILLIS;

  private final DispatchState state;
  private final LongFunction<BookingPlanner> plannerSource;
  private final BitSet orderedRegions = new BitSet();

  /** The regions that have had a decision in this leadership, and no instruction for now since. */
  private final BitSet decidedRegions = new BitSet();

  /** The time of the re-split that is being prepared. */
  private long resplitMillis;

  /** Every draft of that re-split follows the same order. */
  private final Map<Direction, Order> orderByDirection = new EnumMap<>(Direction.class);

  private record Order(
      EnergyProjection projection, long[] usableJoules, Long2LongMap joulesByGroup) {}

  BookingGuard(DispatchState state, LongFunction<BookingPlanner> plannerSource) {
    this.state = state;
    this.plannerSource = plannerSource;
  }

  /** Call it for each instruction for now, whose own split ignores bookings. */
  void recordInstruction(int[] regionIndexes) {
    for (int regionIndex : regionIndexes) {
      decidedRegions.clear(regionIndex);
    }
  }

  /** Returns true, once, if bookings need another split of the region's level. */
  boolean checkInstruction(int regionIndex, long timeMillis) {
    if (decidedRegions.get(regionIndex)) {
      return false;
    }
    boolean followsBooking =
        state
            .getSchedule()
            .findAssignment(regionIndex)
            .filter(latest -> latest.startIndex() != latest.instructionIndex())
            .isPresent();
    return decideOrder(regionIndex, followsBooking, timeMillis);
  }

  /** Call it for each re-split. Returns whether that must follow the order. */
  boolean prepareResplit(
      Schedule.Level level, long startIndex, Splitter.Cause cause, long timeMillis) {
    resplitMillis = timeMillis;
    orderByDirection.clear();
    // An instruction for now has its first setpoints in its own entry.
    boolean followsBooking = startIndex != level.instructionIndex();
    return cause == Splitter.Cause.CORRECTION
        ? orderedRegions.get(level.regionIndex())
            && (followsBooking || plannerSource.apply(timeMillis).hasBooking(level.regionIndex()))
        : decideOrder(level.regionIndex(), followsBooking, timeMillis);
  }

  /** See {@link OrderedCapacity}. {@link #prepareResplit} must have returned true. */
  Capacity applyOrder(int regionIndex, Capacity limits, long requiredWatts, long durationMillis) {
    Order order =
        orderByDirection.computeIfAbsent(
            limits.direction(), direction -> planOrder(regionIndex, direction));
    return OrderedCapacity.selectBatteries(
        order.projection()::getGroupKey,
        limits,
        order.usableJoules(),
        order.joulesByGroup(),
        requiredWatts,
        durationMillis);
  }

  private Order planOrder(int regionIndex, Direction direction) {
    Region region = state.getFleet().getRegion(regionIndex);
    ChargeEstimate estimate =
        state
            .getCharges()
            .computeEstimate(
                regionIndex,
                region,
                state.getSchedule().findAssignment(regionIndex),
                resplitMillis);
    EnergyProjection projection = plannerSource.apply(resplitMillis).getProjection(regionIndex);
    return new Order(
        projection,
        estimate.listUsableJoules(direction, region),
        projection.planGroupJoules(estimate, direction));
  }

  private boolean decideOrder(int regionIndex, boolean followsBooking, long timeMillis) {
    BookingPlanner planner = plannerSource.apply(timeMillis);
    decidedRegions.set(regionIndex);
    orderedRegions.set(
        regionIndex,
        (followsBooking || planner.hasBooking(regionIndex))
            && !planner.getProjection(regionIndex).survivesAnySplit(HORIZON_MILLIS));
    return orderedRegions.get(regionIndex);
  }
}
