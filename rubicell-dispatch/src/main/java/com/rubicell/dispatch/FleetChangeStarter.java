package com.rubicell.dispatch;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.FleetChangeBatching;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.stream.IntStream;

/**
 * Moves and retirements take effect at the first entries of their period. This appends those
 * entries, and tells which regions must not be split until they are applied.
 */
public final class FleetChangeStarter {
  private final LeaderLog log;
  private final DispatchState state;
  private long lastEntryIndex;

  FleetChangeStarter(LeaderLog log, DispatchState state) {
    this.log = log;
    this.state = state;
  }

  /** Appends one entry at a time, until no change is due. */
  void startDueChanges() {
    long timeMillis = log.getTimeMillis();
    Fleet fleet = state.getFleet();
    if ((fleet.needsBatching() || fleet.hasDueChange(state.getPeriod(timeMillis)))
        && lastEntryIndex <= log.getAppliedIndex()
        && log.canUseReserve()) {
      lastEntryIndex = log.appendEntry(new FleetChangeBatching(), timeMillis);
      log.awaitApplied(lastEntryIndex, this::startDueChanges);
    }
  }

  /**
   * Returns whether the applied state may lack a change of the region that is due at {@code
   * timeMillis}.
   */
  public boolean isChangeDue(int regionIndex, long timeMillis) {
    long period = state.getPeriod(timeMillis);
    return log.hasUnappliedFleetChange(period)
        || (state.getFleet().hasDueChange(period)
            && state.getFleet().getRegion(regionIndex).hasPlannedTransfer());
  }

  /** Returns whether the submission needs the capacity of a region that has a due change. */
  boolean delaysSubmission(DispatchRequest.Submit submission, long timeMillis) {
    if (!(submission.instruction() instanceof InstructionRequest request) || request.isCease()) {
      return false;
    }
    IntStream regionIndexes =
        request.regionIds().isEmpty()
            ? IntStream.range(0, state.getRegionCount())
            : request.regionIds().stream().mapToInt(state.getFleet()::findRegionIndex);
    return regionIndexes.anyMatch(index -> index >= 0 && isChangeDue(index, timeMillis));
  }
}
