package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.SplitOrder;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.Schedule;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Decides, during one leadership, which regions' re-splits must follow a {@link SplitOrder} so that
 * their bookings are delivered. The others keep the usual split, which changes fewer setpoints.
 */
final class BookingGuard {
  /** The next rotation decides again. It may be late, or follow a reversal. */
  private static final long HORIZON_MILLIS = 2 * Rotation.INTERVAL_MILLIS;

  private final DispatchState state;
  private final LongFunction<BookingPlanner> plannerSource;

  /** The regions that follow or have a booking. */
  private final Map<Integer, RegionPlan> planByRegion = new TreeMap<>();

  private static final class RegionPlan {
    private final EnergyTracker tracker;
    private SplitOrder order = SplitOrder.SAME_DIRECTION;
    private boolean isOrderRequired;

    /** The newest instruction of the schedule for which the order was chosen. */
    private long newestIndex;

    /** Whether an instruction for now has come since then. */
    private boolean isOutdated;

    RegionPlan(EnergyTracker tracker) {
      this.tracker = tracker;
    }
  }

  BookingGuard(DispatchState state, LongFunction<BookingPlanner> plannerSource) {
    this.state = state;
    this.plannerSource = plannerSource;
  }

  /** Keeps the charge levels from which an instruction for now starts, if bookings follow it. */
  void recordInstruction(int[] regionIndexes, long timeMillis) {
    BookingPlanner planner = plannerSource.apply(timeMillis);
    for (int regionIndex : regionIndexes) {
      RegionPlan plan = planByRegion.get(regionIndex);
      if (plan != null && timeMillis - plan.tracker.getSampleMillis() > HORIZON_MILLIS) {
        planByRegion.remove(regionIndex);
      }
      if (planner.hasBooking(regionIndex)) {
        getOrCreatePlan(regionIndex, timeMillis).isOutdated = true;
      }
    }
  }

  /** Returns true, once, if bookings need another split of an instruction for now. */
  boolean checkInstruction(int regionIndex, long timeMillis) {
    RegionPlan plan = planByRegion.get(regionIndex);
    if (plan == null || !plan.isOutdated) {
      return false;
    }
    decideOrder(regionIndex, plan, timeMillis);
    return plan.isOrderRequired;
  }

  /** Call it for each re-split. Returns whether that must follow the order. */
  boolean prepareResplit(
      Schedule.Level level, long startIndex, Splitter.Cause cause, long timeMillis) {
    int regionIndex = level.regionIndex();
    // An instruction for now has its first setpoints in its own entry.
    if (startIndex == level.instructionIndex()
        && !plannerSource.apply(timeMillis).hasBooking(regionIndex)) {
      planByRegion.remove(regionIndex);
      return false;
    }
    RegionPlan plan = getOrCreatePlan(regionIndex, timeMillis);
    plan.tracker.advanceTo(timeMillis, state.getSchedule().findAssignment(regionIndex));
    if (cause != Splitter.Cause.CORRECTION) {
      decideOrder(regionIndex, plan, timeMillis);
    }
    return plan.isOrderRequired;
  }

  /** See {@link EnergyTracker#applyOrder}. {@link #prepareResplit} must have returned true. */
  Capacity applyOrder(int regionIndex, Capacity limits, long requiredWatts, long durationMillis) {
    RegionPlan plan = Objects.requireNonNull(planByRegion.get(regionIndex));
    return plan.tracker.applyOrder(limits, plan.order, requiredWatts, durationMillis);
  }

  private RegionPlan getOrCreatePlan(int regionIndex, long timeMillis) {
    return planByRegion.computeIfAbsent(
        regionIndex,
        _ ->
            new RegionPlan(new EnergyTracker(state.getFleet().getRegion(regionIndex), timeMillis)));
  }

  /**
   * The newest acceptance reported the bookings that the best order leaves short. Until the next,
   * the order must not move a shortage to another booking.
   */
  private void decideOrder(int regionIndex, RegionPlan plan, long timeMillis) {
    EnergyProjection projection = plannerSource.apply(timeMillis).getProjection(regionIndex);
    long newestIndex = projection.findNewestIndex();
    if (newestIndex > plan.newestIndex || projection.isBestOrderNoWorseThan(plan.order)) {
      plan.order = projection.getBestOrder();
    }
    plan.newestIndex = Math.max(plan.newestIndex, newestIndex);
    plan.isOrderRequired = !projection.survivesAnySplit(HORIZON_MILLIS, plan.order);
    plan.isOutdated = false;
  }
}
