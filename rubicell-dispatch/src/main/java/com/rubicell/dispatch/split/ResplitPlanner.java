package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.FleetChangeStarter;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.fleet.RegionTable;
import com.rubicell.dispatch.restriction.SetpointLimits;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.SetpointFit.Misfit;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.BookingRiskEntry;
import com.rubicell.model.dispatch.DeclarationChange;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.IdleOutput;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Resplit;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.model.dispatch.ZoneSharesBatch;
import java.util.Arrays;
import java.util.List;

/**
 * Journals a re-split when a region's setpoints no longer fit its batteries or its metered power,
 * when its batteries are due for rotation, or when {@link BookingStarter} needs one.
 */
public final class ResplitPlanner {
  /** A re-split journals a whole column, so smaller errors wait this long. */
  private static final long MINOR_ERROR_DELAY_MILLIS = 2_000;

  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** For what no entry announces: the metered power, a missed stop, and the ends of delays. */
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** Drafts of this many batteries take about 3 ms, and first checks of three times as many. */
  private static final int BATTERIES_PER_TIME_SLICE = 75_000;

  /** What the smallest re-split costs, in batteries. Any check costs half as much. */
  private static final int MIN_RESPLIT_COST = 500;

  private static final int CHECK_COST_DIVISOR = 3;
  private static final long SLICE_PAUSE_NANOS = 2_000_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final Schedule appendedSchedule;
  private final FleetChangeStarter fleetChanges;
  private final BookingStarter starter;
  private final Splitter splitter;
  private final Correction.Source corrections;
  private final RegionTable<SteadyRun> runByRegion = new RegionTable<>();
  private final RegionTable<Check> lastCheckByRegion = new RegionTable<>();
  private final RegionAgenda agenda = new RegionAgenda();

  /**
   * The first checks wait one interval, so that they follow the instructions that clients resend.
   */
  private final long startMillis;

  /** With the splitter's count of drafted batteries, the work of the present time slice. */
  private long slicedBatteryCount;

  private boolean isPausing;

  private record Check(
      long timeMillis,
      long changeCount,
      SetpointFit fit,
      Correction correction,
      LostBatteries lost,
      Misfit misfit) {}

  /** A region has kept the direction {@code sign} without a rotation since {@code startMillis}. */
  private record SteadyRun(int sign, long startMillis) {}

  public ResplitPlanner(
      LeaderLog log,
      DispatchState state,
      Schedule appendedSchedule,
      FleetChangeStarter fleetChanges,
      Splitter splitter,
      Correction.Source corrections,
      DeliveryCoordinator delivery) {
    this.log = log;
    this.splitter = splitter;
    this.state = state;
    this.appendedSchedule = appendedSchedule;
    this.fleetChanges = fleetChanges;
    starter =
        new BookingStarter(log, splitter.getReserves(), state, appendedSchedule, this, delivery);
    startMillis = log.getTimeMillis();
    this.corrections = corrections;
  }

  /** Examines the regions that are due, in as many time slices as that takes. */
  public void planResplits() {
    if (isPausing || !log.canUseReserve()) {
      return;
    }
    long timeMillis = log.getTimeMillis();
    boolean admitsCorrections = log.admitsRecurringEntries();
    agenda.extendTo(state.getRegionCount());
    slicedBatteryCount = -splitter.getDraftedBatteryCount();
    for (int regionIndex = agenda.findDueRegion(timeMillis);
        regionIndex >= 0;
        regionIndex = agenda.findDueRegion(timeMillis)) {
      // Levels are read as of the last appended entry, but setpoints from the applied state.
      if (log.findUnappliedAssignment(regionIndex).isEmpty()
          && !fleetChanges.isChangeDue(regionIndex, timeMillis)
          && (starter.followSchedule(regionIndex, timeMillis)
              || (admitsCorrections && planRegion(regionIndex, timeMillis)))) {
        slicedBatteryCount +=
            MIN_RESPLIT_COST + state.getBatteryCount(regionIndex) / CHECK_COST_DIVISOR;
        if (!log.canUseReserve()) {
          return;
        }
        admitsCorrections = log.admitsRecurringEntries();
      }
      scheduleVisit(regionIndex, timeMillis);
      if (slicedBatteryCount + splitter.getDraftedBatteryCount() >= BATTERIES_PER_TIME_SLICE) {
        isPausing = true;
        log.schedule(
            SLICE_PAUSE_NANOS,
            () -> {
              isPausing = false;
              planResplits();
            });
        return;
      }
    }
  }

  /** Makes the regions due that an applied entry has changed. */
  public void handleEntry(DispatchEntry entry) {
    switch (entry) {
      case AvailabilityEntry availability ->
          availability.regions().forEach(region -> agenda.requestCheck(region.regionIndex()));
      case PowerLimitEntry limits ->
          limits.regions().forEach(region -> agenda.requestCheck(region.regionIndex()));
      case SpanInstruction accepted ->
          accepted
              .instruction()
              .regions()
              .forEach(split -> agenda.requestVisit(split.regionIndex()));
      case Resplit resplit -> agenda.requestVisit(resplit.split().regionIndex());
      case SparseDeliveryEntry _,
          Refusal _,
          BookingRiskEntry _,
          DeclarationChange _,
          MeasuredBaseline _,
          IdleOutput _,
          PriceReset _,
          MeasurementRevision _,
          OwnUseEntry _,
          ZoneSharesBatch _ -> {}
      default -> agenda.requestAllVisits();
    }
  }

  private void scheduleVisit(int regionIndex, long timeMillis) {
    long checkMillis = computeEarliestCheckMillis(regionIndex);
    long visitMillis = checkMillis > timeMillis ? checkMillis : timeMillis + POLL_INTERVAL_MILLIS;
    List<Schedule.Level> levels = appendedSchedule.getLevels(regionIndex);
    int position = Schedule.findPosition(levels, timeMillis);
    if (position < levels.size()) {
      Span span = levels.get(position).span();
      visitMillis =
          Math.min(visitMillis, span.contains(timeMillis) ? span.endMillis() : span.startMillis());
    }
    agenda.scheduleVisit(
        regionIndex,
        visitMillis,
        position < levels.size() && levels.get(position).span().contains(timeMillis)
            ? checkMillis
            : visitMillis);
  }

  private long computeEarliestCheckMillis(int regionIndex) {
    Check check = lastCheckByRegion.get(regionIndex);
    Schedule.Assignment assignment = state.getSchedule().findAssignment(regionIndex).orElse(null);
    return CHECK_INTERVAL_MILLIS
        + Math.max(
            assignment == null ? 0 : assignment.timeMillis(),
            check == null ? startMillis : check.timeMillis());
  }

  /** Returns whether it split the region again. */
  private boolean planRegion(int regionIndex, long timeMillis) {
    Schedule schedule = state.getSchedule();
    Schedule.Level accepted =
        appendedSchedule.findLevelInForce(regionIndex, timeMillis).orElse(null);
    if (accepted == null || !schedule.isAssigned(accepted)) {
      return false;
    }
    Schedule.Assignment assignment = schedule.findAssignment(regionIndex).orElseThrow();
    Check check = lastCheckByRegion.get(regionIndex);
    // After an outage, this re-split must precede the first grant, or a late start counts as
    // timely.
    boolean isOverdueAtElection =
        check == null && state.getUnsent().isConfirmationOverdue(accepted, assignment, timeMillis);
    if (!isOverdueAtElection && timeMillis < computeEarliestCheckMillis(regionIndex)) {
      return false;
    }
    Correction correction =
        corrections.selectCorrection(regionIndex, accepted.profile(), timeMillis);
    Schedule.Level level =
        SetpointLimits.shortenLevel(
            state,
            accepted.getRemainder(timeMillis, assignment.profile().getEndMillis()),
            timeMillis);
    Region region = state.getFleet().getRegion(regionIndex);
    SetpointFit fit;
    if (check != null && check.fit().getSetpointIndex() == assignment.setpointIndex()) {
      fit = check.fit();
    } else {
      fit = new SetpointFit(assignment, splitter.decodeColumns(assignment.split()));
      slicedBatteryCount += region.getOffsetCount() / CHECK_COST_DIVISOR;
    }
    LostBatteries lost =
        splitter.findLostBatteries(
            regionIndex, level.profile(), assignment.startIndex(), timeMillis);
    Profile remainder =
        fit.applyHeldOffsets(lost.applyTo(correction), region)
            .computeRemainder(level.profile(), timeMillis);
    if (startRotationIfDue(regionIndex, Long.signum(remainder.computeWatts(timeMillis)), timeMillis)
        && rotateBatteries(level, assignment, correction, timeMillis)) {
      return true;
    }
    if (check == null
        || !check.correction().equals(correction)
        || !check.lost().equals(lost)
        || check.changeCount() != region.getChangeCount()
        || check.fit().getSetpointIndex() != assignment.setpointIndex()) {
      Misfit misfit =
          fit.holdsAnyOf(lost.offsets())
              ? Misfit.MATERIAL
              : fit.assessMisfit(
                  lost.limitRegion(
                      SetpointLimits.limitRegion(
                          state, regionIndex, timeMillis, remainder.getEndMillis())),
                  remainder,
                  lost.applyTo(correction),
                  timeMillis);
      check = new Check(timeMillis, region.getChangeCount(), fit, correction, lost, misfit);
      lastCheckByRegion.put(regionIndex, check);
      slicedBatteryCount += MIN_RESPLIT_COST / 2;
    }
    if (check.misfit() == Misfit.MATERIAL
        || state.getUnsent().isConfirmationOverdue(accepted, assignment, timeMillis)
        || (check.misfit() == Misfit.MINOR
            && timeMillis - assignment.timeMillis() >= MINOR_ERROR_DELAY_MILLIS)) {
      appendSplit(
          level,
          splitter.splitLevel(
              level, assignment.startIndex(), correction, Splitter.Cause.CORRECTION, timeMillis),
          timeMillis);
      return true;
    }
    return false;
  }

  /**
   * Appends setpoints for a level from {@link Schedule.Level#getRemainder}. They leave out the
   * batteries that moved into the region after the entry {@code startIndex}.
   */
  public void appendResplit(Schedule.Level level, long startIndex, long timeMillis) {
    boolean isAssigned =
        state
            .getSchedule()
            .findAssignment(level.regionIndex())
            .filter(assignment -> assignment.instructionIndex() == level.instructionIndex())
            .isPresent();
    Splitter.Cause cause = isAssigned ? Splitter.Cause.CORRECTION : Splitter.Cause.NEW_LEVEL;
    Correction correction =
        corrections.selectCorrection(level.regionIndex(), level.profile(), timeMillis);
    appendSplit(
        level,
        splitter.splitLevel(
            SetpointLimits.shortenLevel(state, level, timeMillis),
            startIndex,
            correction,
            cause,
            timeMillis),
        timeMillis);
  }

  /**
   * Replaces applied setpoints of the level in force, unless newer ones are on their way. {@link
   * BookingStarter} replaces any others.
   */
  public void replaceAssignment(Schedule.Assignment assignment, long timeMillis) {
    int regionIndex = assignment.split().regionIndex();
    if (log.findUnappliedAssignment(regionIndex).isEmpty()
        && !fleetChanges.isChangeDue(regionIndex, timeMillis)) {
      appendedSchedule
          .findLevelInForce(regionIndex, timeMillis)
          .filter(state.getSchedule()::isAssigned)
          .ifPresent(
              level ->
                  appendResplit(
                      level.getRemainder(timeMillis, assignment.profile().getEndMillis()),
                      assignment.startIndex(),
                      timeMillis));
    }
  }

  private boolean startRotationIfDue(int regionIndex, int sign, long timeMillis) {
    SteadyRun run = runByRegion.get(regionIndex);
    boolean isSteady = run != null && run.sign() == sign;
    boolean isDue = run != null && timeMillis - run.startMillis() >= Rotation.INTERVAL_MILLIS;
    if (isDue || !isSteady) {
      runByRegion.put(regionIndex, new SteadyRun(sign, timeMillis));
    }
    return (isDue && isSteady) || splitter.needsEarlyRotation(regionIndex, timeMillis);
  }

  /** Returns whether any battery changed. */
  private boolean rotateBatteries(
      Schedule.Level level,
      Schedule.Assignment assignment,
      Correction correction,
      long timeMillis) {
    Splitter.LevelSplit rotated =
        splitter.splitLevel(
            level, assignment.startIndex(), correction, Splitter.Cause.ROTATION, timeMillis);
    boolean isChanged =
        !Arrays.deepEquals(
                rotated.split().columns().toArray(), assignment.split().columns().toArray())
            || !Arrays.equals(rotated.split().heldOffsets(), assignment.split().heldOffsets());
    if (isChanged) {
      appendSplit(level, rotated, timeMillis);
    }
    return isChanged;
  }

  /**
   * Records as a trim what exceeds the level or was left out on purpose, and the rest as shortfall.
   */
  private void appendSplit(Schedule.Level level, Splitter.LevelSplit result, long timeMillis) {
    Correction correction = result.correction();
    Profile remaining = result.level();
    RegionSplit split = result.split();
    int reductionThousandths = Math.min(0, correction.trimThousandths());
    long[] requiredWatts = remaining.addTrim(reductionThousandths).watts();
    long[] shortfallWatts = new long[requiredWatts.length];
    long[] trimWatts = new long[requiredWatts.length];
    for (int point = 0; point < requiredWatts.length; point++) {
      long splitWatts = split.levelWatts()[point];
      shortfallWatts[point] =
          Math.abs(splitWatts) < Math.abs(requiredWatts[point])
              ? remaining.watts()[point] - splitWatts * 1000 / (1000 + reductionThousandths)
              : 0;
      trimWatts[point] = splitWatts + shortfallWatts[point] - remaining.watts()[point];
    }
    for (int point = 0; point < trimWatts.length; point++) {
      // A point that was interpolated from interpolated ones has their rounding errors too.
      long pointMillis = remaining.startMillis() + remaining.offsetsMillis()[point];
      if (!level.profile().hasPointAt(pointMillis)) {
        long levelWatts = level.profile().computeWatts(pointMillis);
        trimWatts[point] += remaining.watts()[point] + correction.releasedWatts() - levelWatts;
      }
    }
    long[] releasedWatts = new long[requiredWatts.length];
    Arrays.fill(releasedWatts, correction.releasedWatts());
    log.appendEntry(
        new Resplit(
            level.instructionIndex(),
            remaining.startMillis(),
            remaining.offsetsMillis(),
            shortfallWatts,
            split.withTerms(releasedWatts, trimWatts)),
        timeMillis);
  }
}
