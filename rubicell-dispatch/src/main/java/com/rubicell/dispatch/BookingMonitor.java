package com.rubicell.dispatch;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.query.ProjectionJob;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.dispatch.split.BookingPlanner;
import com.rubicell.dispatch.split.RegionConditions;
import com.rubicell.dispatch.split.TrimController;
import com.rubicell.model.dispatch.BookingRiskEntry;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RestrictionGuarantee;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SpanInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Projects every region that has bookings at intervals, during one leadership, and journals the
 * shortages that no entry has reported. Their causes are no entries: batteries go offline, homes
 * use their energy, inverters derate, or shares of a zone change. See journal/booking-monitor.md.
 */
final class BookingMonitor {
  private static final long MIN_INTERVAL_MILLIS = 5_000;

  /** A step takes about 60 ns, so the projections take at most a fifth of one core. */
  private static final long STEPS_PER_PAUSE_MILLISECOND = 4_000;

  /** Half of the 1% that a booking may lack without an event. */
  private static final long MIN_SHORTAGE_DIVISOR = 200;

  private static final long WATT_MILLIS_PER_WATT_HOUR = 3_600_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final RegionConditions conditions;
  private final TrimController trims;

  /** By region, the untrimmed loss of its running booking at the last check. */
  private final Map<Integer, Loss> lossByRegion = new HashMap<>();

  /** By region and instruction index, the last reported shortage of a booking that is short. */
  private final Map<Integer, Map<Long, Long>> reportedWattHours = new HashMap<>();

  private boolean isChecking;
  private long nextCheckMillis;
  private long lastEntryIndex;

  private record Loss(long instructionIndex, long timeMillis, long watts) {}

  /** What each of a region's {@code levels} lacks. */
  private record Result(int regionIndex, List<Level> levels, long[] missingWattHours) {}

  BookingMonitor(
      LeaderLog log, DispatchState state, RegionConditions conditions, TrimController trims) {
    this.trims = trims;
    this.log = log;
    this.state = state;
    this.conditions = conditions;
    nextCheckMillis = log.getTimeMillis() + MIN_INTERVAL_MILLIS;
  }

  /** Records the shortages that an applied entry has reported. */
  void handleEntry(DispatchEntry entry) {
    List<EnergyDeficit> deficits =
        switch (entry) {
          case SpanInstruction instruction -> instruction.atRisk();
          case Cancellation cancellation -> cancellation.atRisk();
          case RestrictionGuarantee guarantee -> guarantee.atRisk();
          case BookingRiskEntry risks -> risks.atRisk();
          default -> List.of();
        };
    for (EnergyDeficit deficit : deficits) {
      getReports(deficit.regionIndex()).put(deficit.instructionIndex(), deficit.missingWattHours());
    }
  }

  void handleTick() {
    if (isChecking
        || log.getTimeMillis() < nextCheckMillis
        || lastEntryIndex > log.getAppliedIndex()) {
      return;
    }
    nextCheckMillis = log.getTimeMillis() + MIN_INTERVAL_MILLIS;
    int[] regionIndexes =
        IntStream.range(0, state.getRegionCount())
            .filter(index -> !listBookings(index, log.getTimeMillis()).isEmpty())
            .toArray();
    if (regionIndexes.length > 0) {
      isChecking = true;
      new ProjectionJob<Result>(
              log,
              () -> new BookingPlanner(state, state.getSchedule(), conditions, log.getTimeMillis()),
              regionIndexes.length,
              /* maxThreadCount= */ 1,
              (planner, i) -> captureRegion(planner, regionIndexes[i]),
              this::reportResults)
          .start();
    }
  }

  /** Returns the levels that have not ended, except that of an instruction for now. */
  private List<Level> listBookings(int regionIndex, long timeMillis) {
    Schedule schedule = state.getSchedule();
    List<Level> levels = schedule.getLevels(regionIndex);
    int position = Schedule.findPosition(levels, timeMillis);
    boolean isForNow =
        position < levels.size()
            && schedule.isAssigned(levels.get(position))
            && schedule.findAssignment(regionIndex).orElseThrow().startIndex()
                == levels.get(position).instructionIndex();
    return levels.subList(isForNow ? position + 1 : position, levels.size());
  }

  private Supplier<Result> captureRegion(BookingPlanner planner, int regionIndex) {
    long timeMillis = planner.getTimeMillis();
    EnergyProjection projection = planner.getProjection(regionIndex);
    Region region = state.getFleet().getRegion(regionIndex);
    // Only without homes do the setpoints tell where each battery is within its charge level.
    if (!region.getOwnUse().hasNonzeroValue()) {
      projection.applyMargins(
          state
              .getCharges()
              .computeEstimate(
                  regionIndex,
                  region,
                  state.getSchedule().findAssignment(regionIndex),
                  timeMillis));
      planner.addSteps(region.getOffsetCount());
    }
    return () ->
        new Result(
            regionIndex,
            projection.getScheduledLevels(),
            projection.computeMissingWattHours(Effort.FULL));
  }

  private void reportResults(List<Result> results, long stepCount) {
    isChecking = false;
    long timeMillis = log.getTimeMillis();
    nextCheckMillis =
        Math.max(nextCheckMillis, timeMillis + stepCount / STEPS_PER_PAUSE_MILLISECOND);
    List<EnergyDeficit> deficits =
        results.stream().flatMap(result -> listNewDeficits(result, timeMillis).stream()).toList();
    if (!deficits.isEmpty() && log.canUseReserve()) {
      lastEntryIndex =
          log.appendEntry(
              new BookingRiskEntry(BookingRiskEntry.NO_CAUSE, new int[0], deficits), timeMillis);
    }
  }

  /** A booking is reported again once its shortage has doubled, or has ended and returned. */
  private List<EnergyDeficit> listNewDeficits(Result result, long timeMillis) {
    Map<Long, Long> oldReports = getReports(result.regionIndex());
    Map<Long, Long> remainingReports = new HashMap<>();
    List<EnergyDeficit> deficits = new ArrayList<>();
    for (Level level : listBookings(result.regionIndex(), timeMillis)) {
      int position = Schedule.findPosition(result.levels(), level.span().startMillis());
      // An entry may have added or shortened the level during the projection.
      boolean isProjected =
          position < result.levels().size() && result.levels().get(position).equals(level);
      long wattHours =
          (isProjected ? result.missingWattHours()[position] : 0)
              + estimateLostWattHours(level, timeMillis);
      long oldWattHours = oldReports.getOrDefault(level.instructionIndex(), 0L);
      if (wattHours > 0 || !isProjected) {
        remainingReports.put(level.instructionIndex(), oldWattHours);
      }
      if (wattHours >= Math.max(1, 2 * oldWattHours)
          && wattHours > computeWattHours(level, level.span()) / MIN_SHORTAGE_DIVISOR) {
        deficits.add(new EnergyDeficit(level.instructionIndex(), result.regionIndex(), wattHours));
      }
    }
    reportedWattHours.put(result.regionIndex(), remainingReports);
    return deficits;
  }

  /**
   * Returns the energy that a running level loses, because inverters deliver less than they declare
   * and no other battery makes up for that. The control loop corrects a loss between two checks if
   * it can, so only what both find counts.
   */
  private long estimateLostWattHours(Level level, long timeMillis) {
    Schedule schedule = state.getSchedule();
    if (!schedule.isAssigned(level) || !level.span().contains(timeMillis)) {
      return 0;
    }
    long watts =
        trims.predictUntrimmedLossWatts(
            schedule.findAssignment(level.regionIndex()).orElseThrow(), timeMillis);
    Loss last =
        lossByRegion.put(
            level.regionIndex(), new Loss(level.instructionIndex(), timeMillis, watts));
    long levelWatts = Math.abs(level.profile().computeWatts(timeMillis));
    return last == null || last.instructionIndex() != level.instructionIndex() || levelWatts == 0
        ? 0
        : Proportions.scaleValue(
            computeWattHours(level, new Span(last.timeMillis(), level.span().endMillis())),
            Math.min(levelWatts, Math.min(watts, last.watts())),
            levelWatts);
  }

  private Map<Long, Long> getReports(int regionIndex) {
    return reportedWattHours.computeIfAbsent(regionIndex, _ -> new HashMap<>());
  }

  /** Returns the energy that {@code level} moves during {@code span}, in both directions. */
  private static long computeWattHours(Level level, Span span) {
    ProfilePoints points = level.profile().extractPoints(span);
    var profile = new Profile(0, points.offsetsMillis(), points.watts());
    long wattHours = 0;
    for (Direction direction : Direction.values()) {
      if (profile.findPeakIndex(direction) >= 0) {
        wattHours +=
            Proportions.scaleValue(
                profile.computePeakWatts(direction),
                profile.computeFullPowerMillis(direction, 0),
                WATT_MILLIS_PER_WATT_HOUR);
      }
    }
    return wattHours;
  }
}
