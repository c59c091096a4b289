package com.rubicell.dispatch;

import com.rubicell.dispatch.schedule.DeferredRisks;
import com.rubicell.dispatch.schedule.DeferredRisks.Cause;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.BookingPlanner;
import com.rubicell.dispatch.split.RegionConditions;
import com.rubicell.model.dispatch.BookingRiskEntry;
import com.rubicell.model.dispatch.EnergyDeficit;
import java.util.ArrayList;
import java.util.List;

/** Makes the checks of {@link DeferredRisks} in time slices, during one leadership. */
final class BookingRiskReporter {
  /** About 2 ms, so that 330 regions of 48 bookings take about a second. */
  private static final long MAX_STEPS_PER_TICK = 30_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final RegionConditions conditions;
  private final List<EnergyDeficit> deficits = new ArrayList<>();
  private List<Cause> causes = List.of();
  private int checkedCount;
  private long lastEntryIndex;

  BookingRiskReporter(LeaderLog log, DispatchState state, RegionConditions conditions) {
    this.log = log;
    this.state = state;
    this.conditions = conditions;
  }

  void handleTick(long timeMillis) {
    if (causes.isEmpty() && lastEntryIndex <= log.getAppliedIndex()) {
      causes = state.getDeferredRisks().listOldestCauses();
    }
    if (causes.isEmpty()) {
      return;
    }
    var planner = new BookingPlanner(state, state.getSchedule(), conditions, timeMillis);
    for (long stepCount = 0; checkedCount < causes.size() && stepCount < MAX_STEPS_PER_TICK; ) {
      Cause cause = causes.get(checkedCount++);
      addDeficits(planner, cause);
      stepCount += planner.getProjection(cause.regionIndex()).getStepCount();
    }
    if (checkedCount == causes.size() && log.canUseReserve()) {
      int[] regionIndexes = causes.stream().mapToInt(Cause::regionIndex).toArray();
      lastEntryIndex =
          log.appendEntry(
              new BookingRiskEntry(
                  causes.getFirst().entryIndex(), regionIndexes, List.copyOf(deficits)),
              timeMillis);
      causes = List.of();
      checkedCount = 0;
      deficits.clear();
    }
  }

  private void addDeficits(BookingPlanner planner, Cause cause) {
    int regionIndex = cause.regionIndex();
    List<Schedule.Level> levels = state.getSchedule().getLevels(regionIndex);
    long[] missingWattHours = planner.getProjection(regionIndex).computeMissingWattHours();
    for (int i = 0; i < levels.size(); i++) {
      Schedule.Level level = levels.get(i);
      if (missingWattHours[i] > 0
          && level.instructionIndex() < cause.entryIndex()
          && level.span().startMillis() > cause.timeMillis()) {
        deficits.add(new EnergyDeficit(level.instructionIndex(), regionIndex, missingWattHours[i]));
      }
    }
  }
}
