package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.restriction.ReserveHolder;
import com.rubicell.dispatch.restriction.SetpointLimits;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Assignment;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.dispatch.InstructionRequest;

/**
 * Journals the re-splits that make a region's setpoints follow its schedule from one span to the
 * next.
 */
public final class BookingStarter {
  /**
   * Setpoints hold their last power for this long after their span if an adjacent one continues in
   * the same direction, so that no battery is idle while its next setpoint is on the way. It covers
   * a failover, a fleet-wide fan-out and the resend of a lost setpoint after 3 s.
   */
  static final int OVERLAP_MILLIS = 5_000;

  private final LeaderLog log;
  private final ReserveHolder reserves;
  private final DispatchState state;
  private final Schedule appendedSchedule;
  private final ResplitPlanner resplits;
  private final DeliveryCoordinator delivery;

  public BookingStarter(
      LeaderLog log,
      ReserveHolder reserves,
      DispatchState state,
      Schedule appendedSchedule,
      ResplitPlanner resplits,
      DeliveryCoordinator delivery) {
    this.log = log;
    this.reserves = reserves;
    this.state = state;
    this.appendedSchedule = appendedSchedule;
    this.resplits = resplits;
    this.delivery = delivery;
  }

  /**
   * Appends the region's next re-split if the schedule calls for one, and returns whether it did.
   * The region's newest setpoints must be applied.
   */
  public boolean followSchedule(int regionIndex, long timeMillis) {
    Level level = appendedSchedule.findLevelInForce(regionIndex, timeMillis).orElse(null);
    Assignment assignment = state.getSchedule().findAssignment(regionIndex).orElse(null);
    if (level == null) {
      ReserveHolder.Outcome outcome =
          reserves.holdIdleRegion(log, regionIndex, assignment, this::isStopRequested, timeMillis);
      if (outcome != ReserveHolder.Outcome.NOTHING_TO_HOLD) {
        return outcome == ReserveHolder.Outcome.APPENDED;
      }
      return assignment == null
          ? stopArrivals(regionIndex, timeMillis)
          : stopAssignment(assignment, timeMillis);
    }
    long endMillis = computeSetpointEndMillis(level);
    if (assignment == null || assignment.instructionIndex() != level.instructionIndex()) {

      resplits.appendResplit(level.getRemainder(timeMillis, endMillis), Long.MAX_VALUE, timeMillis);
      return true;
    }
    long assignedEndMillis = assignment.profile().getEndMillis();
    if (assignedEndMillis >= endMillis
        || (timeMillis < Math.min(assignedEndMillis, level.span().endMillis()) - OVERLAP_MILLIS
            && !SetpointLimits.isEarlyExtensionDue(
                state,
                regionIndex,
                assignedEndMillis,
                () -> level.getRemainder(timeMillis, endMillis),
                timeMillis))
        || assignment.profile().dropSegmentsBefore(timeMillis).watts().length
            == InstructionRequest.MAX_POINT_COUNT) {
      return false;
    }
    // These setpoints had no room for all points, or the adjacent span was booked after them.
    Level extended = level.getRemainder(timeMillis, endMillis);
    if (extended.profile().getEndMillis() <= assignedEndMillis
        || SetpointLimits.isExtensionPremature(state, extended, assignedEndMillis, timeMillis)) {
      return false;
    }
    resplits.appendResplit(extended, assignment.startIndex(), timeMillis);
    return true;
  }

  /**
   * Stops setpoints that outlast their span, because the booking that cut it has been displaced, or
   * because a battery has missed the entry that ended them.
   */
  private boolean stopAssignment(Assignment assignment, long timeMillis) {
    if (!assignment.holdsBatteryAfter(timeMillis) && !isStopRequested(assignment)) {
      return false;
    }
    appendStop(
        assignment.split().regionIndex(),
        assignment.instructionIndex(),
        assignment.startIndex(),
        timeMillis);
    return true;
  }

  /**
   * Gives a region that has never had setpoints a stop of no instruction once a battery has moved
   * into it. That battery may hold a lease of its former region, which only a setpoint can replace.
   */
  private boolean stopArrivals(int regionIndex, long timeMillis) {
    boolean hasArrival = state.getFleet().getRegion(regionIndex).hasArrivalFrom(0);
    if (hasArrival) {
      appendStop(regionIndex, /* instructionIndex= */ 0, Long.MAX_VALUE, timeMillis);
    }
    return hasArrival;
  }

  private boolean isStopRequested(Assignment assignment) {
    return delivery.isStopRequested(
        new DeliveryKey(assignment.split().regionIndex(), assignment.setpointIndex()));
  }

  private void appendStop(
      int regionIndex, long instructionIndex, long startIndex, long timeMillis) {
    Profile stop = Profile.createStop(timeMillis);
    resplits.appendResplit(
        new Level(regionIndex, instructionIndex, 0, stop, stop.getSpan(), 0),
        startIndex,
        timeMillis);
  }

  private long computeSetpointEndMillis(Level level) {
    long endMillis = level.span().endMillis();
    long nextWatts =
        appendedSchedule
            .findLevelInForce(level.regionIndex(), endMillis)
            .map(next -> next.profile().computeWatts(endMillis))
            .orElse(0L);
    boolean isContinued =
        nextWatts != 0
            && Long.signum(nextWatts) == Long.signum(level.profile().computeWatts(endMillis - 1));
    return isContinued ? endMillis + OVERLAP_MILLIS : endMillis;
  }
}
