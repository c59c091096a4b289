package com.rubicell.dispatch;

import com.rubicell.dispatch.query.ProjectionJob;
import com.rubicell.dispatch.schedule.DeferredRisks;
import com.rubicell.dispatch.schedule.DeferredRisks.Cause;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.BookingPlanner;
import com.rubicell.dispatch.split.RegionConditions;
import com.rubicell.model.dispatch.BookingRiskEntry;
import com.rubicell.model.dispatch.EnergyDeficit;
import java.util.ArrayList;
import java.util.List;

/** Makes the checks of {@link DeferredRisks} in the background, during one leadership. */
final class BookingRiskReporter {
  private final LeaderLog log;
  private final DispatchState state;
  private final RegionConditions conditions;
  private boolean isChecking;
  private long lastEntryIndex;

  BookingRiskReporter(LeaderLog log, DispatchState state, RegionConditions conditions) {
    this.log = log;
    this.state = state;
    this.conditions = conditions;
  }

  void handleTick() {
    if (isChecking || lastEntryIndex > log.getAppliedIndex() || !log.canUseReserve()) {
      return;
    }
    List<Cause> causes = state.getDeferredRisks().listOldestCauses();
    if (!causes.isEmpty()) {
      isChecking = true;
      new ProjectionJob<List<EnergyDeficit>>(
              log,
              () -> new BookingPlanner(state, state.getSchedule(), conditions, log.getTimeMillis()),
              causes.size(),
              /* maxThreadCount= */ 1,
              (planner, i) -> {
                EnergyProjection projection = planner.getProjection(causes.get(i).regionIndex());
                return () -> listDeficits(projection, causes.get(i));
              },
              (deficits, _) -> appendEntry(causes, deficits))
          .start();
    }
  }

  private void appendEntry(List<Cause> causes, List<List<EnergyDeficit>> deficits) {
    isChecking = false;
    if (log.canUseReserve()) {
      lastEntryIndex =
          log.appendEntry(
              new BookingRiskEntry(
                  causes.getFirst().entryIndex(),
                  causes.stream().mapToInt(Cause::regionIndex).toArray(),
                  deficits.stream().flatMap(List::stream).toList()),
              log.getTimeMillis());
    }
  }

  private static List<EnergyDeficit> listDeficits(EnergyProjection projection, Cause cause) {
    List<Schedule.Level> levels = projection.getScheduledLevels();
    long[] missingWattHours = projection.computeMissingWattHours(Effort.FULL);
    List<EnergyDeficit> deficits = new ArrayList<>();
    for (int i = 0; i < levels.size(); i++) {
      Schedule.Level level = levels.get(i);
      if (missingWattHours[i] > 0
          && level.instructionIndex() < cause.entryIndex()
          && level.span().startMillis() > cause.timeMillis()) {
        deficits.add(
            new EnergyDeficit(level.instructionIndex(), cause.regionIndex(), missingWattHours[i]));
      }
    }
    return deficits;
  }
}
