package com.rubicell.dispatch;

import com.rubicell.model.dispatch.RegionSplit;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/** Divides a profile among regions and their batteries, pro rata to what each can deliver. */
final class Splitter {
  /** The shortest time for which a re-split requires a battery to hold its setpoint. */
  static final long MIN_HORIZON_MILLIS = 10_000;

  /** Below this, waking other threads costs more than it saves. */
  private static final int MIN_PARALLEL_SETPOINT_COUNT = 500_000;

  private Splitter() {}

  sealed interface Result permits Feasible, Infeasible {}

  record Feasible(List<RegionSplit> regions) implements Result {}

  /**
   * The signed peak power that was requested, and the most that is available for {@code
   * durationMillis}.
   */
  record Infeasible(long requestedWatts, long availableWatts, long durationMillis)
      implements Result {}

  /** Splits a new instruction, which must be feasible for its whole duration. */
  static Result splitInstruction(
      Fleet fleet, int[] regionIndexes, Profile profile, ParallelLoop parallelLoop) {
    int regionCount = regionIndexes.length;
    int batteryCount =
        Arrays.stream(regionIndexes).map(index -> fleet.getRegion(index).getOffsetCount()).sum();
    ParallelLoop loop =
        batteryCount * Arrays.stream(profile.watts()).distinct().count()
                >= MIN_PARALLEL_SETPOINT_COUNT
            ? parallelLoop
            : ParallelLoop.SEQUENTIAL;
    Capacity[][] capacities = new Capacity[regionCount][Direction.values().length];
    long[][] levelWatts = new long[regionCount][profile.watts().length];
    for (Direction direction : Direction.values()) {
      int peakIndex = profile.findPeakIndex(direction);
      if (peakIndex < 0) {
        continue;
      }
      long peakWatts = profile.watts()[peakIndex];
      long durationMillis = profile.computeFullPowerMillis(direction, profile.startMillis());
      long[] regionWatts = new long[regionCount];
      loop.runIterations(
          regionCount,
          i -> {
            Capacity capacity =
                fleet.getRegion(regionIndexes[i]).computeCapacity(direction, durationMillis);
            capacities[i][getCapacityIndex(peakWatts)] = capacity;
            regionWatts[i] = capacity.totalWatts();
          });
      Optional<Infeasible> infeasible =
          divideAmongRegions(profile, direction, regionWatts, levelWatts);
      if (infeasible.isPresent()) {
        return infeasible.get();
      }
    }
    RegionSplit[] splits = new RegionSplit[regionCount];
    loop.runIterations(
        regionCount,
        i -> splits[i] = encodeSplit(fleet, regionIndexes[i], levelWatts[i], capacities[i]));
    return new Feasible(List.of(splits));
  }

  /**
   * Splits a region's accepted level again, up to what is available. If the batteries cannot hold
   * the level to its end, they hold it for as long as they can: capacity may return before they are
   * empty.
   */
  static RegionSplit splitLevel(
      Fleet fleet, int regionIndex, long instructionIndex, Profile level, long timeMillis) {
    Region region = fleet.getRegion(regionIndex);
    Capacity[] capacities = new Capacity[Direction.values().length];
    long[] levelWatts = level.watts().clone();
    for (Direction direction : Direction.values()) {
      int peakIndex = level.findPeakIndex(direction);
      if (peakIndex < 0) {
        continue;
      }
      long peakWatts = level.watts()[peakIndex];
      long horizonMillis =
          Math.max(MIN_HORIZON_MILLIS, level.computeFullPowerMillis(direction, timeMillis));
      Capacity capacity = region.computeResplitCapacity(direction, horizonMillis, instructionIndex);
      while (capacity.totalWatts() < Math.abs(peakWatts) && horizonMillis > MIN_HORIZON_MILLIS) {
        horizonMillis = Math.max(MIN_HORIZON_MILLIS, horizonMillis / 4);
        capacity = region.computeResplitCapacity(direction, horizonMillis, instructionIndex);
      }
      capacities[getCapacityIndex(peakWatts)] = capacity;
      for (int point = 0; point < levelWatts.length; point++) {
        if (direction.getMagnitude(levelWatts[point]) > capacity.totalWatts()) {
          levelWatts[point] = direction.getSign() * capacity.totalWatts();
        }
      }
    }
    return encodeSplit(fleet, regionIndex, levelWatts, capacities);
  }

  private static int getCapacityIndex(long watts) {
    return watts > 0 ? 0 : 1;
  }

  private static RegionSplit encodeSplit(
      Fleet fleet, int regionIndex, long[] levelWatts, Capacity[] capacities) {
    return createSplit(
        regionIndex,
        levelWatts,
        watts -> {
          Capacity capacity =
              watts == 0
                  ? fleet
                      .getRegion(regionIndex)
                      .computeCapacity(Direction.EXPORT, MIN_HORIZON_MILLIS)
                  : capacities[getCapacityIndex(watts)];
          return capacity.encodeSetpoints(Math.abs(watts));
        });
  }

  /**
   * Divides the profile's points in one direction pro rata to the capacities {@code regionWatts},
   * into {@code levelWatts[region][point]}, unless its peak exceeds their sum.
   */
  static Optional<Infeasible> divideAmongRegions(
      Profile profile, Direction direction, long[] regionWatts, long[][] levelWatts) {
    long peakWatts = profile.watts()[profile.findPeakIndex(direction)];
    long availableWatts = Arrays.stream(regionWatts).sum();
    if (availableWatts < Math.abs(peakWatts)) {
      return Optional.of(
          new Infeasible(
              peakWatts,
              direction.getSign() * availableWatts,
              profile.computeFullPowerMillis(direction, profile.startMillis())));
    }
    for (int point = 0; point < profile.watts().length; point++) {
      long watts = direction.getMagnitude(profile.watts()[point]);
      if (watts > 0) {
        long[] shares = Proportions.divideTotal(watts, regionWatts);
        for (int i = 0; i < shares.length; i++) {
          levelWatts[i][point] = direction.getSign() * shares[i];
        }
      }
    }
    return Optional.empty();
  }

  /** Creates a split with one column, from {@code columnEncoder}, for each distinct level. */
  static RegionSplit createSplit(
      int regionIndex, long[] levelWatts, LongFunction<byte[]> columnEncoder) {
    var distinctLevels = new LongArrayList();
    List<byte[]> columns = new ArrayList<>();
    byte[] columnIndexes = new byte[levelWatts.length];
    for (int point = 0; point < levelWatts.length; point++) {
      long watts = levelWatts[point];
      if (!distinctLevels.contains(watts)) {
        distinctLevels.add(watts);
        columns.add(columnEncoder.apply(watts));
      }
      columnIndexes[point] = (byte) distinctLevels.indexOf(watts);
    }
    return new RegionSplit(regionIndex, levelWatts, columnIndexes, columns);
  }
}
