package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.delivery.leader.LostRoster;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.RegionTable;
import com.rubicell.dispatch.restriction.ReserveHolder;
import com.rubicell.dispatch.restriction.SetpointLimits;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.column.DictionaryEncoder;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.RegionSplit;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Divides profiles among regions, pro rata to capacity, and among their batteries, during one
 * leadership.
 */
public final class Splitter {
  /** The shortest time for which a re-split requires a battery to hold its setpoint. */
  static final long MIN_HORIZON_MILLIS = 10_000;

  /**
   * Batteries take about this long to respond, so a level that follows sooner need not be reached
   * fast.
   */
  private static final long FREQUENT_INTERVAL_MILLIS = 10_000;

  /** A draft in the order for bookings costs this many others. */
  private static final long ORDER_COST_FACTOR = 3;

  private final DispatchState state;
  private final ParallelLoop parallelLoop;
  private final Correction.Source corrections;
  private final LongFunction<BookingPlanner> plannerSource;
  private final BookingGuard bookings;
  private final ReserveHolder reserves;
  private final RegionTable<RegionHistory> historyByRegion = new RegionTable<>();

  private long draftedBatteryCount;

  /** A region's latest split, which may not be applied yet, and when its last two levels began. */
  private static final class RegionHistory {
    private long splitMillis = Long.MIN_VALUE;
    private Profile profile = new Profile(0, new int[2], new long[2]);
    private int[][] setpointsByPoint = {};
    private BitSet heldOffsets = new BitSet();
    private List<byte[]> columns = List.of();
    private byte[] columnIndexes = {};
    private long levelMillis = -FREQUENT_INTERVAL_MILLIS;
    private long previousLevelMillis = -FREQUENT_INTERVAL_MILLIS;

    boolean isFrequent(long timeMillis) {
      return timeMillis - previousLevelMillis < FREQUENT_INTERVAL_MILLIS;
    }
  }

  /** {@code plannerSource} takes a time. */
  public Splitter(
      DispatchState state,
      ParallelLoop parallelLoop,
      Correction.Source corrections,
      LongFunction<BookingPlanner> plannerSource) {
    this.plannerSource = plannerSource;
    bookings = new BookingGuard(state, plannerSource);
    reserves = new ReserveHolder(state);
    this.corrections = corrections;
    this.state = state;
    this.parallelLoop = parallelLoop;
  }

  enum Cause {
    NEW_LEVEL,
    CORRECTION,
    ROTATION
  }

  public sealed interface Result permits Feasible, Infeasible {}

  public record Feasible(List<RegionSplit> regions) implements Result {}

  /**
   * The signed peak power that was requested, and the most that is available for {@code
   * durationMillis}.
   *
   * @param leastWatts the level nearest to 0 W if the request is below it, and otherwise 0
   */
  public record Infeasible(
      long requestedWatts, long availableWatts, long leastWatts, long durationMillis)
      implements Result {}

  /** A split without its terms, and the accepted level less the released output at its points. */
  record LevelSplit(Profile level, RegionSplit split, Correction correction) {}

  /** Setpoints that sum to {@code profile}, for the part {@code level} of an accepted level. */
  record Draft(Profile level, Profile profile, int[][] setpointsByPoint) {}

  /** What restrictions and lost gateways allow one split, and the batteries that it must hold. */
  private record Allowance(LimitedRegion region, BitSet reservedOffsets, LostBatteries lost) {}

  public ReserveHolder getReserves() {
    return reserves;
  }

  private Allowance createAllowance(
      int regionIndex, Profile level, long startIndex, long timeMillis) {
    LostBatteries lost = findLostBatteries(regionIndex, level, startIndex, timeMillis);
    return new Allowance(
        lost.limitRegion(
            SetpointLimits.limitRegion(state, regionIndex, timeMillis, level.getEndMillis())),
        level.isStop()
            ? new BitSet()
            : reserves.listHeldOffsets(regionIndex, timeMillis, level.getEndMillis()),
        lost);
  }

  /** Returns the batteries that a level which starts with {@code startIndex} cannot reach. */
  LostBatteries findLostBatteries(
      int regionIndex, Profile level, long startIndex, long timeMillis) {
    List<LostRoster> rosters = corrections.listLostRosters(regionIndex);
    if (rosters.isEmpty() || level.isStop()) {
      return LostBatteries.NONE;
    }
    LostBatteries lost =
        LostBatteries.collectBatteries(
            rosters,
            startIndex,
            reserves.listHeldOffsets(regionIndex, timeMillis, level.getEndMillis()),
            timeMillis);
    // Without a baseline, a level covers only the batteries that have its setpoints.
    return state.getMarket().hasBaselineRule(state.getPeriod(timeMillis))
        ? lost
        : new LostBatteries(lost.offsets(), new BitSet(), 0);
  }

  /** Splits an instruction that starts now, and must be feasible for its whole duration. */
  public Result splitInstruction(int[] regionIndexes, Profile profile) {
    List<Allowance> allowances =
        Arrays.stream(regionIndexes)
            .mapToObj(
                index -> createAllowance(index, profile, Long.MAX_VALUE, profile.startMillis()))
            .toList();
    int regionCount = regionIndexes.length;
    ParallelLoop loop = selectLoop(regionIndexes, profile);
    Capacity[][] capacities = new Capacity[regionCount][Direction.values().length];
    long[][] levelWatts = new long[regionCount][profile.watts().length];
    Optional<Infeasible> infeasible =
        plannerSource
            .apply(profile.startMillis())
            .divideProfile(
                regionIndexes,
                profile,
                (direction, durationMillis) -> {
                  long[] regionWatts = new long[regionCount];
                  loop.runIterations(
                      regionCount,
                      i -> {
                        Capacity capacity =
                            allowances.get(i).region().computeCapacity(direction, durationMillis);
                        capacities[i][getCapacityIndex(direction.getSign())] = capacity;
                        regionWatts[i] = capacity.totalWatts();
                      });
                  return regionWatts;
                },
                levelWatts);
    if (infeasible.isPresent()) {
      return infeasible.get();
    }
    bookings.recordInstruction(regionIndexes);
    RegionSplit[] splits = new RegionSplit[regionCount];
    List<RegionHistory> histories =
        Arrays.stream(regionIndexes)
            .mapToObj(index -> beginLevel(index, profile.startMillis()))
            .toList();
    Profile[] levels = new Profile[regionCount];
    Arrays.setAll(
        levels, i -> new Profile(profile.startMillis(), profile.offsetsMillis(), levelWatts[i]));
    Correction[] regionCorrections = new Correction[regionCount];
    Arrays.setAll(
        regionCorrections,
        i -> corrections.selectCorrection(regionIndexes[i], levels[i], profile.startMillis()));
    loop.runIterations(
        regionCount,
        i -> {
          LimitedRegion region = allowances.get(i).region();
          LevelSplit result =
              splitWithHomes(
                  regionIndexes[i],
                  allowances.get(i),
                  histories.get(i),
                  levels[i],
                  regionCorrections[i],
                  Long.MAX_VALUE,
                  Cause.NEW_LEVEL,
                  profile.startMillis(),
                  correction -> {
                    Profile level = correction.subtractReleased(levels[i]);
                    Profile limited =
                        limitToCapacity(
                            region, level.addTrim(correction.trimThousandths()), capacities[i]);
                    return new Draft(
                        level,
                        limited,
                        computeSetpoints(
                            regionIndexes[i],
                            histories.get(i),
                            limited,
                            capacities[i],
                            Cause.NEW_LEVEL,
                            (column, watts) -> column.scaleTo(Math.abs(watts)),
                            profile.startMillis()));
                  });
          splits[i] = result.correction().addTerms(result.split(), levels[i]);
        });
    return new Feasible(List.of(splits));
  }

  /** Adds to {@code capacities} a direction that only the released output makes necessary. */
  private static Profile limitToCapacity(
      LimitedRegion region, Profile profile, Capacity[] capacities) {
    long[] watts = profile.watts().clone();
    for (int point = 0; point < watts.length; point++) {
      if (watts[point] != 0) {
        Direction direction = watts[point] > 0 ? Direction.EXPORT : Direction.IMPORT;
        int index = getCapacityIndex(watts[point]);
        if (capacities[index] == null) {
          capacities[index] =
              region.computeCapacity(
                  direction, profile.computeFullPowerMillis(direction, profile.startMillis()));
        }
        watts[point] =
            direction.getSign() * Math.min(Math.abs(watts[point]), capacities[index].totalWatts());
      }
    }
    return new Profile(profile.startMillis(), profile.offsetsMillis(), watts);
  }

  /**
   * Splits a region's accepted level again, up to what is available. If the batteries cannot hold
   * the level to its end, they hold it for as long as they can: capacity may return before they are
   * empty.
   */
  LevelSplit splitLevel(
      Schedule.Level accepted,
      long startIndex,
      Correction correction,
      Cause cause,
      long timeMillis) {
    int regionIndex = accepted.regionIndex();
    boolean isOrdered = bookings.prepareResplit(accepted, startIndex, cause, timeMillis);
    Allowance allowance = createAllowance(regionIndex, accepted.profile(), startIndex, timeMillis);
    return splitWithHomes(
        regionIndex,
        allowance,
        cause == Cause.NEW_LEVEL ? beginLevel(regionIndex, timeMillis) : getHistory(regionIndex),
        accepted.profile(),
        correction,
        startIndex,
        cause,
        timeMillis,
        applied ->
            draftResplit(
                regionIndex,
                allowance.region(),
                applied.computeRemainder(accepted.profile(), timeMillis),
                startIndex,
                applied.trimThousandths(),
                cause,
                isOrdered,
                timeMillis));
  }

  private Draft draftResplit(
      int regionIndex,
      LimitedRegion region,
      Profile remainder,
      long startIndex,
      int trimThousandths,
      Cause cause,
      boolean isOrdered,
      long timeMillis) {
    draftedBatteryCount +=
        (isOrdered && cause != Cause.CORRECTION ? ORDER_COST_FACTOR : 1L)
            * state.getBatteryCount(regionIndex);
    Profile level = remainder.addTrim(trimThousandths);
    Capacity[] capacities = new Capacity[Direction.values().length];
    long[] limitWatts = new long[capacities.length];
    for (Direction direction : Direction.values()) {
      int peakIndex = level.findPeakIndex(direction);
      if (peakIndex < 0) {
        continue;
      }
      long peakWatts = level.watts()[peakIndex];
      long fullPowerMillis = level.computeFullPowerMillis(direction, timeMillis);
      Capacity capacity;
      if (!isOrdered) {
        capacity =
            selectCapacity(region, direction, Math.abs(peakWatts), fullPowerMillis, startIndex);
      } else {
        capacity =
            region.computeResplitCapacity(
                direction, MIN_HORIZON_MILLIS, startIndex, /* countsPresentLevel= */ true);
        // A correction keeps the present setpoints, which are in that order.
        if (cause != Cause.CORRECTION) {
          capacity =
              bookings.applyOrder(regionIndex, capacity, Math.abs(peakWatts), fullPowerMillis);
        }
      }
      capacities[getCapacityIndex(peakWatts)] = capacity;
      limitWatts[getCapacityIndex(peakWatts)] = direction.getSign() * capacity.totalWatts();
    }
    LimitedLevel limited =
        LimitedLevel.limitLevel(
            remainder,
            trimThousandths,
            limitWatts[getCapacityIndex(-1)],
            limitWatts[getCapacityIndex(1)],
            timeMillis);
    return new Draft(
        limited.level(),
        limited.toProfile(),
        computeSetpoints(
            regionIndex,
            getHistory(regionIndex),
            limited.toProfile(),
            capacities,
            cause,
            (column, watts) -> {
              Direction direction = watts > 0 ? Direction.EXPORT : Direction.IMPORT;
              return column.scaleToDeliverable(
                  Math.abs(watts),
                  LowRampSegment.endsAt(limited.toProfile(), watts, column.getTotalWatts())
                      ? LowRampSegment.MIN_WATTS
                      : Capacity.MIN_WATTS,
                  offset -> region.region().getUsableJoules(offset, direction),
                  level.computeFullPowerMillis(direction, timeMillis));
            },
            timeMillis));
  }

  /** Returns the capacity for the longest horizon over which it reaches {@code peakWatts}. */
  private static Capacity selectCapacity(
      LimitedRegion region,
      Direction direction,
      long peakWatts,
      long fullPowerMillis,
      long startIndex) {
    long horizonMillis = Math.max(MIN_HORIZON_MILLIS, fullPowerMillis);
    // The setpoints stay within the energy that an acceptance counts, if that suffices.
    Capacity capacity =
        region.computeResplitCapacity(
            direction, horizonMillis, startIndex, /* countsPresentLevel= */ false);
    while (capacity.removeUndeliverable().totalWatts() < peakWatts && horizonMillis > 0) {
      capacity =
          region.computeResplitCapacity(
              direction, horizonMillis, startIndex, /* countsPresentLevel= */ true);
      horizonMillis =
          horizonMillis > MIN_HORIZON_MILLIS ? Math.max(MIN_HORIZON_MILLIS, horizonMillis / 4) : 0;
    }
    return capacity;
  }

  /**
   * Returns whether bookings need an early rotation of an instruction for now, whose own split
   * ignored them. Frequent instructions wait for the regular one, because it changes most
   * setpoints.
   */
  boolean needsEarlyRotation(int regionIndex, long timeMillis) {
    return !getHistory(regionIndex).isFrequent(timeMillis)
        && bookings.checkInstruction(regionIndex, timeMillis);
  }

  /** Returns the setpoints of each column. Those of the region's last split need no decoding. */
  int[][] decodeColumns(RegionSplit split) {
    RegionHistory history = getHistory(split.regionIndex());
    int[][] setpointsByColumn = new int[split.columns().size()][];
    if (Arrays.deepEquals(history.columns.toArray(), split.columns().toArray())) {
      for (int point = 0; point < history.columnIndexes.length; point++) {
        setpointsByColumn[history.columnIndexes[point]] = history.setpointsByPoint[point];
      }
    } else {
      Arrays.setAll(setpointsByColumn, column -> IntColumn.decode(split.columns().get(column)));
    }
    return setpointsByColumn;
  }

  /** Returns the work of all re-splits so far: the batteries of each draft, weighted by cost. */
  long getDraftedBatteryCount() {
    return draftedBatteryCount;
  }

  private static int getCapacityIndex(long watts) {
    return watts > 0 ? 0 : 1;
  }

  private RegionHistory getHistory(int regionIndex) {
    return historyByRegion.computeIfAbsent(regionIndex, _ -> new RegionHistory());
  }

  private RegionHistory beginLevel(int regionIndex, long timeMillis) {
    RegionHistory history = getHistory(regionIndex);
    history.previousLevelMillis = history.levelMillis;
    history.levelMillis = timeMillis;
    return history;
  }

  /**
   * Drafts and encodes setpoints. Without homes, the first draft is final and only batteries at a
   * reserve are named as held.
   */
  private LevelSplit splitWithHomes(
      int regionIndex,
      Allowance allowance,
      RegionHistory history,
      Profile level,
      Correction loopCorrection,
      long startIndex,
      Cause cause,
      long timeMillis,
      Function<Correction, Draft> drafter) {
    Correction correction = allowance.lost().applyTo(loopCorrection);
    BitSet heldOffsets =
        (cause == Cause.NEW_LEVEL && !correction.hasHomes()) || level.isStop()
            ? new BitSet()
            : findNewerAssignment(regionIndex, history)
                .map(newer -> newer.split().decodeHeld())
                .orElse(history.heldOffsets);
    BitSet reservedOffsets = allowance.reservedOffsets();
    HeldBatteries.Selection selection =
        !correction.hasHomes() && (heldOffsets.isEmpty() || heldOffsets.equals(reservedOffsets))
            ? new HeldBatteries.Selection(reservedOffsets, correction, drafter.apply(correction))
            : new HeldBatteries(
                    allowance.region(), reservedOffsets, correction, heldOffsets, startIndex)
                .selectBatteries(level, cause, timeMillis, drafter);
    Draft draft = selection.draft();
    history.profile = draft.profile();
    history.setpointsByPoint = draft.setpointsByPoint();
    history.heldOffsets = selection.offsets();
    history.splitMillis = timeMillis;
    var levelWatts = LongArrayList.wrap(history.profile.watts());
    RegionSplit split =
        createSplit(
            regionIndex,
            history.profile.watts(),
            watts ->
                DictionaryEncoder.encodeValues(
                    history.setpointsByPoint[levelWatts.indexOf(watts)]));
    history.columns = split.columns();
    history.columnIndexes = split.columnIndexes();
    return new LevelSplit(
        draft.level(), split.withHeld(selection.offsets()), selection.correction());
  }

  /**
   * Chooses the batteries at the peak of each direction, and scales their setpoints to the other
   * points. In proportion, no battery moves more energy than its capacity allows for.
   */
  private int[][] computeSetpoints(
      int regionIndex,
      RegionHistory history,
      Profile level,
      Capacity[] capacities,
      Cause cause,
      BiFunction<SetpointColumn, Long, int[]> scaler,
      long timeMillis) {
    var policy = new SplitPolicy(cause == Cause.NEW_LEVEL, history.isFrequent(timeMillis));
    SetpointColumn[] peakColumns = new SetpointColumn[capacities.length];
    for (Direction direction : Direction.values()) {
      int peakIndex = level.findPeakIndex(direction);
      if (peakIndex >= 0) {
        long peakWatts = level.watts()[peakIndex];
        Capacity capacity = capacities[getCapacityIndex(peakWatts)].removeUndeliverable();
        if (capacity.totalWatts() < Math.abs(peakWatts)) {
          capacity = capacities[getCapacityIndex(peakWatts)];
        }
        long basisMillis =
            cause == Cause.NEW_LEVEL
                ? timeMillis
                : level.startMillis() + level.offsetsMillis()[peakIndex];
        SetpointColumn column =
            policy.keepSetpoints(
                capacity, getSetpoints(regionIndex, history, direction, basisMillis));
        if (cause == Cause.ROTATION) {
          Rotation.exchangeBatteries(
              column,
              capacity,
              state.getAvailability(regionIndex),
              state.getWear().getWear(regionIndex),
              timeMillis);
        }
        policy.reachLevel(column, capacity, Math.abs(peakWatts));
        peakColumns[getCapacityIndex(peakWatts)] = column;
      }
    }
    Map<Long, int[]> setpointsByLevel = new TreeMap<>();
    int[][] setpointsByPoint = new int[level.watts().length][];
    Arrays.setAll(
        setpointsByPoint,
        point ->
            setpointsByLevel.computeIfAbsent(
                level.watts()[point],
                watts ->
                    watts == 0
                        ? new int[state.getBatteryCount(regionIndex)]
                        : scaler.apply(peakColumns[getCapacityIndex(watts)], watts)));
    return setpointsByPoint;
  }

  /** Returns the region's applied setpoints, if another leader or a stop made them. */
  private Optional<Schedule.Assignment> findNewerAssignment(
      int regionIndex, RegionHistory history) {
    return state
        .getSchedule()
        .findAssignment(regionIndex)
        .filter(assignment -> assignment.timeMillis() > history.splitMillis);
  }

  /**
   * Returns the region's latest setpoints at the point nearest to a time, or none after their end
   * or if they have another direction.
   */
  private int[] getSetpoints(
      int regionIndex, RegionHistory history, Direction direction, long timeMillis) {
    Optional<Schedule.Assignment> newer = findNewerAssignment(regionIndex, history);
    Profile profile = newer.map(Schedule.Assignment::profile).orElse(history.profile);
    if (timeMillis > profile.getEndMillis()
        || (newer.isEmpty() && history.setpointsByPoint.length == 0)) {
      return new int[0];
    }
    int point = profile.findNearestPoint(timeMillis);
    if (direction.getMagnitude(profile.watts()[point]) == 0) {
      return new int[0];
    }
    return newer.isPresent()
        ? newer.get().split().decodeSetpoints(point)
        : history.setpointsByPoint[point];
  }

  /** Creates a split with one column, from {@code columnEncoder}, for each distinct level. */
  public static RegionSplit createSplit(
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

  public ParallelLoop getParallelLoop() {
    return parallelLoop;
  }

  /** Returns the loop over the regions of a split. */
  private ParallelLoop selectLoop(int[] regionIndexes, Profile profile) {
    if (regionIndexes.length == 1) {
      return ParallelLoop.SEQUENTIAL;
    }
    int batteryCount = Arrays.stream(regionIndexes).map(state::getBatteryCount).sum();
    return parallelLoop.selectFor(batteryCount * Arrays.stream(profile.watts()).distinct().count());
  }
}
