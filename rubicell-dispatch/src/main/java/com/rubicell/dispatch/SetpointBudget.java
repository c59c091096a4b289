package com.rubicell.dispatch;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayDeque;

/**
 * Measures submissions in setpoints, and bounds those that are decided but not applied. A backlog
 * then forms in the queue, where others can pass it, and not in the journal.
 */
final class SetpointBudget {
  /** A submission costs as much as this many setpoints, however few it has. */
  static final long MIN_SETPOINT_COUNT = 6_250;

  private static final long MIN_BACKLOG_SETPOINT_COUNT = 640 * MIN_SETPOINT_COUNT;

  private record Decision(long entryIndex, long setpointCount) {}

  private final LeaderLog log;
  private final DispatchState state;
  private final ArrayDeque<Decision> decisions = new ArrayDeque<>();
  private long unappliedCount;

  SetpointBudget(LeaderLog log, DispatchState state) {
    this.log = log;
    this.state = state;
  }

  static long addOverhead(long setpointCount) {
    return Math.max(MIN_SETPOINT_COUNT, setpointCount);
  }

  /** Returns the batteries in the regions that {@code submission} names, with the overhead. */
  long estimateSetpointCount(Submit submission) {
    Fleet fleet = state.getFleet();
    long batteryCount = 0;
    if (submission.instruction() instanceof InstructionRequest request) {
      batteryCount = request.regionIds().isEmpty() ? fleet.getBatteryCount() : 0;
      for (String regionId : request.regionIds()) {
        int regionIndex = fleet.findRegionIndex(regionId);
        batteryCount += regionIndex < 0 ? 0 : state.getBatteryCount(regionIndex);
      }
    }
    return addOverhead(batteryCount);
  }

  int getBatteryCount() {
    return state.getFleet().getBatteryCount();
  }

  /** Returns twice the fleet, or 640 small requests. */
  private long getMaxUnappliedCount() {
    return Math.max(MIN_BACKLOG_SETPOINT_COUNT, 2L * getBatteryCount());
  }

  /** Records the decision that has just been appended. */
  void recordDecision(long setpointCount) {
    decisions.addLast(new Decision(log.getLastIndex(), setpointCount));
    unappliedCount += setpointCount;
  }

  /** Returns the entry that must be applied before the next time slice, or 0. */
  long takeAwaitedIndex() {
    long entryIndex = 0;
    while (!decisions.isEmpty()
        && (unappliedCount >= getMaxUnappliedCount()
            || decisions.getFirst().entryIndex() <= log.getAppliedIndex())) {
      Decision oldest = decisions.removeFirst();
      unappliedCount -= oldest.setpointCount();
      entryIndex = oldest.entryIndex();
    }
    return entryIndex;
  }
}
