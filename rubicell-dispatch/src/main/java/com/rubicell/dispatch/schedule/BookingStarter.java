package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.schedule.Schedule.Assignment;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.dispatch.split.ResplitPlanner;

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

  private final DispatchState state;
  private final ResplitPlanner resplits;

  public BookingStarter(DispatchState state, ResplitPlanner resplits) {
    this.state = state;
    this.resplits = resplits;
  }

  /**
   * Appends the region's next re-split if the schedule calls for one, and returns whether it did.
   * Every appended change of the region's schedule must be applied.
   */
  public boolean followSchedule(int regionIndex, long timeMillis) {
    Schedule schedule = state.getSchedule();
    Level level = schedule.findLevelInForce(regionIndex, timeMillis).orElse(null);
    Assignment assignment = schedule.findAssignment(regionIndex).orElse(null);
    if (level == null) {
      return assignment != null && stopAssignment(assignment, timeMillis);
    }
    long endMillis = computeSetpointEndMillis(level);
    if (assignment == null || assignment.instructionIndex() != level.instructionIndex()) {
      // A booking may count on batteries that move in at its start.
      if (state.getFleet().hasDueChange(state.getPeriod(timeMillis))) {
        return false;
      }
      resplits.appendResplit(level.getRemainder(timeMillis, endMillis), Long.MAX_VALUE, timeMillis);
      return true;
    }
    if (assignment.profile().getEndMillis() >= endMillis
        || timeMillis < level.span().endMillis() - OVERLAP_MILLIS) {
      return false;
    }
    // The adjacent span was booked after these setpoints were computed.
    Level extended = level.getRemainder(timeMillis, endMillis);
    if (extended.profile().getEndMillis() < endMillis) {
      return false;
    }
    resplits.appendResplit(extended, assignment.startIndex(), timeMillis);
    return true;
  }

  /**
   * Stops setpoints that outlast their span, because the booking that cut it has been displaced.
   */
  private boolean stopAssignment(Assignment assignment, long timeMillis) {
    if (!assignment.profile().hasPowerAfter(timeMillis)) {
      return false;
    }
    Profile stop = Profile.createStop(timeMillis);
    resplits.appendResplit(
        new Level(
            assignment.split().regionIndex(),
            assignment.instructionIndex(),
            0,
            stop,
            stop.getSpan(),
            0),
        assignment.startIndex(),
        timeMillis);
    return true;
  }

  private long computeSetpointEndMillis(Level level) {
    long endMillis = level.span().endMillis();
    long nextWatts =
        state
            .getSchedule()
            .findLevelInForce(level.regionIndex(), endMillis)
            .map(next -> next.profile().computeWatts(endMillis))
            .orElse(0L);
    boolean isContinued =
        nextWatts != 0
            && Long.signum(nextWatts) == Long.signum(level.profile().computeWatts(endMillis - 1));
    return isContinued ? endMillis + OVERLAP_MILLIS : endMillis;
  }
}
