package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.FleetChangeStarter;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.restriction.SetpointLimits;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Resplit;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Journals a re-split when a region's setpoints no longer fit its batteries or its metered power,
 * when its batteries are due for rotation, or when {@link BookingStarter} needs one.
 */
public final class ResplitPlanner {
  /**
   * An error above 1/200 of the level is corrected at once. Settlement's default tolerance is 1/50.
   */
  private static final long MATERIAL_ERROR_DIVISOR = 200;

  /** A re-split journals a whole column, so smaller errors wait this long. */
  private static final long MINOR_ERROR_DELAY_MILLIS = 2_000;

  private static final long CHECK_INTERVAL_MILLIS = 250;
  private static final int BATTERIES_PER_TIME_SLICE = 200_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final Schedule appendedSchedule;
  private final FleetChangeStarter fleetChanges;
  private final BookingStarter starter;
  private final Splitter splitter;
  private final DeliveryCoordinator delivery;
  private final Correction.Source corrections;
  private final Map<Integer, SteadyRun> runByRegion = new TreeMap<>();
  private final Map<Integer, Check> lastCheckByRegion = new TreeMap<>();

  /**
   * The first checks wait one interval, so that they follow the instructions that clients resend.
   */
  private final long startMillis;

  private int nextRegionIndex;

  private record Check(
      long timeMillis,
      long changeCount,
      long setpointIndex,
      Correction correction,
      Misfit misfit) {}

  /** A region has kept the direction {@code sign} without a rotation since {@code startMillis}. */
  private record SteadyRun(int sign, long startMillis) {}

  private enum Misfit {
    NONE,
    MINOR,
    MATERIAL,
    OUT_OF_SERVICE
  }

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
    this.delivery = delivery;
    this.state = state;
    this.appendedSchedule = appendedSchedule;
    this.fleetChanges = fleetChanges;
    starter =
        new BookingStarter(log, splitter.getReserves(), state, appendedSchedule, this, delivery);
    startMillis = log.getTimeMillis();
    this.corrections = corrections;
  }

  /** Examines regions in rotation, until all are done or the time slice is used. */
  public void planResplits() {
    int regionCount = state.getRegionCount();
    long timeMillis = log.getTimeMillis();
    long batteryCount = 0;
    for (int i = 0;
        i < regionCount && batteryCount < BATTERIES_PER_TIME_SLICE && log.canUseReserve();
        i++) {
      int regionIndex = nextRegionIndex % regionCount;
      nextRegionIndex = regionIndex + 1;
      // Levels are read as of the last appended entry, but setpoints from the applied state.
      if (log.findUnappliedAssignment(regionIndex).isEmpty()
          && !fleetChanges.isChangeDue(regionIndex, timeMillis)
          && (starter.followSchedule(regionIndex, timeMillis)
              || (log.admitsRecurringEntries() && planRegion(regionIndex, timeMillis)))) {
        batteryCount += state.getBatteryCount(regionIndex);
      }
    }
  }

  /** Returns whether the region's batteries had to be read. */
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
    long lastCheckMillis = check == null ? startMillis : check.timeMillis();
    if (!isOverdueAtElection
        && timeMillis - Math.max(assignment.timeMillis(), lastCheckMillis)
            < CHECK_INTERVAL_MILLIS) {
      return false;
    }
    Correction correction =
        corrections.selectCorrection(regionIndex, accepted.profile(), timeMillis);
    Schedule.Level level =
        SetpointLimits.shortenLevel(
            state,
            accepted.getRemainder(timeMillis, assignment.profile().getEndMillis()),
            timeMillis);
    Profile remainder =
        correction
            .applyHeldCount(assignment.split().countHeld())
            .computeRemainder(level.profile(), timeMillis);
    Region region = state.getFleet().getRegion(regionIndex);
    if (startRotationIfDue(regionIndex, Long.signum(remainder.computeWatts(timeMillis)), timeMillis)
        && rotateBatteries(level, assignment, correction, timeMillis)) {
      return true;
    }
    boolean hasReadBatteries = false;
    if (check == null
        || !check.correction().equals(correction)
        || check.changeCount() != region.getChangeCount()
        || check.setpointIndex() != assignment.setpointIndex()) {
      check =
          new Check(
              timeMillis,
              region.getChangeCount(),
              assignment.setpointIndex(),
              correction,
              needsRefinement(assignment) || omitsArrival(region, assignment)
                  ? Misfit.MATERIAL
                  : assessMisfit(
                      SetpointLimits.limitRegion(
                          state, regionIndex, timeMillis, remainder.getEndMillis()),
                      remainder,
                      correction.trimThousandths(),
                      assignment,
                      timeMillis));
      lastCheckByRegion.put(regionIndex, check);
      hasReadBatteries = true;
    }
    if (check.misfit() != Misfit.OUT_OF_SERVICE
        && delivery.isAwaitingReconnection(assignment.startIndex(), assignment.setpointIndex())) {
      return hasReadBatteries;
    }
    if (check.misfit() == Misfit.MATERIAL
        || check.misfit() == Misfit.OUT_OF_SERVICE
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
    return hasReadBatteries;
  }

  /**
   * A battery that moved here while it was disconnected runs on until it gets a setpoint of 0 W.
   */
  private static boolean omitsArrival(Region region, Schedule.Assignment assignment) {
    return region.hasArrivalFrom(IntColumn.countValues(assignment.split().columns().getFirst()));
  }

  /**
   * An instruction's own entry has only the operator's points, and setpoints that each battery can
   * hold to its end.
   */
  private static boolean needsRefinement(Schedule.Assignment assignment) {
    Profile profile = assignment.profile();
    return assignment.setpointIndex() == assignment.instructionIndex()
        && (profile.divideAtZero().watts().length > profile.watts().length
            || assignment.split().columns().stream()
                .map(IntColumn::decode)
                .anyMatch(ResplitPlanner::hasUndeliverablePower));
  }

  /**
   * Returns whether setpoints that are too small to be delivered make up a material error, and more
   * than one remainder.
   */
  private static boolean hasUndeliverablePower(int[] setpoints) {
    long totalWatts = 0;
    long smallWatts = 0;
    for (int watts : setpoints) {
      totalWatts += Math.abs(watts);
      smallWatts += Math.abs(watts) < Capacity.MIN_WATTS ? Math.abs(watts) : 0;
    }
    return smallWatts >= Capacity.MIN_WATTS && smallWatts * MATERIAL_ERROR_DIVISOR > totalWatts;
  }

  /**
   * Compares setpoints with capacities at the remaining peak in each direction. The error is the
   * power that is assigned but cannot be delivered, or is not needed, or that could be delivered in
   * addition, whichever is greater. A peak at the capacity hides a change of trim, so the present
   * power is compared too.
   */
  private static Misfit assessMisfit(
      LimitedRegion region,
      Profile level,
      int trimThousandths,
      Schedule.Assignment assignment,
      long timeMillis) {
    Map<Direction, Capacity> capacities = new EnumMap<>(Direction.class);
    long minWatts = 0;
    long maxWatts = 0;
    for (Direction direction : Direction.values()) {
      if (level.findPeakIndex(direction) >= 0) {
        Capacity capacity =
            region.computeResplitCapacity(
                direction,
                Splitter.MIN_HORIZON_MILLIS,
                assignment.startIndex(),
                /* countsPresentLevel= */ true);
        capacities.put(direction, capacity);
        minWatts = Math.min(minWatts, direction.getSign() * capacity.totalWatts());
        maxWatts = Math.max(maxWatts, direction.getSign() * capacity.totalWatts());
      }
    }
    Profile feasible =
        LimitedLevel.limitLevel(level, trimThousandths, minWatts, maxWatts, timeMillis).toProfile();
    Profile assigned = assignment.profile().dropSegmentsBefore(timeMillis);
    int droppedPointCount = assignment.profile().watts().length - assigned.watts().length;
    // Small setpoints are gathered at each point, so the peak may omit a battery that runs later.
    if (region.region().hasSetpointOutOfService(assignment.split(), droppedPointCount)) {
      return Misfit.OUT_OF_SERVICE;
    }
    Misfit misfit = Misfit.NONE;
    for (Map.Entry<Direction, Capacity> entry : capacities.entrySet()) {
      Direction direction = entry.getKey();
      Capacity capacity = entry.getValue();
      int peakIndex = assigned.findPeakIndex(direction);
      int[] setpoints =
          peakIndex < 0
              ? new int[0]
              : assignment.split().decodeSetpoints(droppedPointCount + peakIndex);
      long deliverableWatts = 0;
      for (int i = 0; i < setpoints.length; i++) {
        deliverableWatts += Math.min(Math.abs(setpoints[i]), capacity.getWatts(i));
      }
      long peakWatts = level.addTrim(trimThousandths).computePeakWatts(direction);
      long errorWatts =
          Math.max(assigned.computePeakWatts(direction), feasible.computePeakWatts(direction))
              - Math.min(peakWatts, deliverableWatts);
      long presentErrorWatts =
          Math.abs(
              direction.getMagnitude(assigned.computeWatts(timeMillis))
                  - direction.getMagnitude(feasible.computeWatts(timeMillis)));
      if (Math.max(errorWatts, presentErrorWatts) * MATERIAL_ERROR_DIVISOR > peakWatts) {
        misfit = Misfit.MATERIAL;
      } else if (errorWatts > 0 && misfit == Misfit.NONE) {
        misfit = Misfit.MINOR;
      }
    }
    return misfit;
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
