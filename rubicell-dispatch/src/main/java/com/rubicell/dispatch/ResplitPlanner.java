package com.rubicell.dispatch;

import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Resplit;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Journals a re-split when a region's setpoints no longer fit its batteries, or when {@link
 * BookingStarter} needs one.
 */
final class ResplitPlanner {
  /**
   * An error above 1/200 of the level is corrected at once. Settlement's default tolerance is 1/50.
   */
  private static final long MATERIAL_ERROR_DIVISOR = 200;

  /** A re-split sends a packet to every battery of the region, so smaller errors wait this long. */
  private static final long MINOR_ERROR_DELAY_MILLIS = 10_000;

  private static final long CHECK_INTERVAL_MILLIS = 250;
  private static final int BATTERIES_PER_TURN = 200_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final BookingStarter starter;
  private final Map<Integer, Check> lastCheckByRegion = new TreeMap<>();

  /**
   * The first checks wait one interval, so that they follow the instructions that clients resend.
   */
  private final long startMillis;

  private int nextRegionIndex;

  private record Check(long timeMillis, long changeCount, long setpointIndex, Misfit misfit) {}

  private enum Misfit {
    NONE,
    MINOR,
    MATERIAL
  }

  ResplitPlanner(LeaderLog log, DispatchState state) {
    this.log = log;
    this.state = state;
    starter = new BookingStarter(state, this);
    startMillis = log.getTimeMillis();
  }

  /**
   * Examines regions in rotation, until all are done or the turn's share of the node thread is
   * used.
   */
  void planResplits() {
    int regionCount = state.getRegionCount();
    long timeMillis = log.getTimeMillis();
    long batteryCount = 0;
    for (int i = 0; i < regionCount && batteryCount < BATTERIES_PER_TURN && log.isOpen(); i++) {
      int regionIndex = nextRegionIndex % regionCount;
      nextRegionIndex = regionIndex + 1;
      // A re-split after an unapplied instruction would bring back the level that it replaces.
      if (!log.hasUnappliedSplit(regionIndex)
          && (starter.followSchedule(regionIndex, timeMillis)
              || planRegion(regionIndex, timeMillis))) {
        batteryCount += state.getBatteryCount(regionIndex);
      }
    }
  }

  /** Returns whether the region's batteries had to be read. */
  private boolean planRegion(int regionIndex, long timeMillis) {
    Schedule schedule = state.getSchedule();
    Schedule.Level accepted = schedule.findLevelInForce(regionIndex, timeMillis).orElse(null);
    if (accepted == null || !schedule.isAssigned(accepted)) {
      return false;
    }
    Schedule.Assignment assignment = schedule.findAssignment(regionIndex).orElseThrow();
    Check check = lastCheckByRegion.get(regionIndex);
    if (timeMillis
            - Math.max(assignment.timeMillis(), check == null ? startMillis : check.timeMillis())
        < CHECK_INTERVAL_MILLIS) {
      return false;
    }
    Schedule.Level level = accepted.getRemainder(timeMillis, assignment.profile().getEndMillis());
    Region region = state.getFleet().getRegion(regionIndex);
    boolean hasReadBatteries = false;
    if (check == null
        || check.changeCount() != region.getChangeCount()
        || check.setpointIndex() != assignment.setpointIndex()) {
      check =
          new Check(
              timeMillis,
              region.getChangeCount(),
              assignment.setpointIndex(),
              assessMisfit(region, level, assignment));
      lastCheckByRegion.put(regionIndex, check);
      hasReadBatteries = true;
    }
    if (check.misfit() == Misfit.MATERIAL
        || (check.misfit() == Misfit.MINOR
            && timeMillis - assignment.timeMillis() >= MINOR_ERROR_DELAY_MILLIS)) {
      appendResplit(level, assignment.startIndex(), timeMillis);
      return true;
    }
    return hasReadBatteries;
  }

  /**
   * Compares setpoints with capacities at the remaining peak in each direction. The error is the
   * power that is assigned but cannot be delivered, or that could be delivered in addition,
   * whichever is greater.
   */
  private static Misfit assessMisfit(
      Region region, Schedule.Level level, Schedule.Assignment assignment) {
    Profile remaining = level.profile();
    int droppedPointCount = assignment.profile().watts().length - remaining.watts().length;
    Misfit misfit = Misfit.NONE;
    for (Direction direction : Direction.values()) {
      int peakIndex = remaining.findPeakIndex(direction);
      if (peakIndex < 0) {
        continue;
      }
      int[] setpoints = assignment.split().decodeSetpoints(droppedPointCount + peakIndex);
      Capacity capacity =
          region.computeResplitCapacity(
              direction, Splitter.MIN_HORIZON_MILLIS, assignment.startIndex());
      long deliverableWatts = 0;
      for (int i = 0; i < setpoints.length; i++) {
        deliverableWatts += Math.min(Math.abs(setpoints[i]), capacity.getWatts(i));
      }
      long peakWatts = Math.abs(remaining.watts()[peakIndex]);
      long assignedWatts = Math.abs(assignment.profile().watts()[droppedPointCount + peakIndex]);
      long errorWatts =
          Math.max(assignedWatts, Math.min(peakWatts, capacity.totalWatts())) - deliverableWatts;
      if (errorWatts * MATERIAL_ERROR_DIVISOR > peakWatts
          || region.hasSetpointOutOfService(setpoints)) {
        return Misfit.MATERIAL;
      }
      misfit = errorWatts > 0 ? Misfit.MINOR : misfit;
    }
    return misfit;
  }

  /**
   * Appends setpoints for a level from {@link Schedule.Level#getRemainder}. They leave out the
   * batteries that moved into the region after the entry {@code startIndex}.
   */
  void appendResplit(Schedule.Level level, long startIndex, long timeMillis) {
    Profile remaining = level.profile();
    RegionSplit split =
        Splitter.splitLevel(
            state.getFleet(), level.regionIndex(), startIndex, remaining, timeMillis);
    long[] shortfallWatts = new long[remaining.watts().length];
    Arrays.setAll(shortfallWatts, point -> remaining.watts()[point] - split.levelWatts()[point]);
    log.appendEntry(
        new Resplit(
            level.instructionIndex(),
            remaining.startMillis(),
            remaining.offsetsMillis(),
            shortfallWatts,
            split),
        timeMillis);
  }
}
