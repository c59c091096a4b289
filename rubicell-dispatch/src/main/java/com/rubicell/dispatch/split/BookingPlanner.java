package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Decides what regions can promise for a span that starts in the future, and divides a booking
 * among them. It sees the fleet and the schedule at one journal time.
 */
public final class BookingPlanner {
  /** An instruction for now does not wait for exchanges in more spans than this. */
  private static final int MAX_URGENT_SPAN_COUNT = 128;

  private final Fleet fleet;
  private final Schedule schedule;
  private final IntFunction<ChargeOverrun> overrunSource;
  private final long transferMillis;
  private final long timeMillis;
  private final Map<Integer, EnergyProjection> projectionByRegion = new TreeMap<>();

  /** {@code overrunSource} takes a region index. */
  public BookingPlanner(
      DispatchState state,
      Schedule schedule,
      IntFunction<ChargeOverrun> overrunSource,
      long timeMillis) {
    fleet = state.getFleet();
    transferMillis =
        fleet.findTransferPeriod().stream()
            .map(state::getPeriodStartMillis)
            .findAny()
            .orElse(Span.INFINITE_MILLIS);
    this.schedule = schedule;
    this.overrunSource = overrunSource;
    this.timeMillis = timeMillis;
  }

  /** Returns the sum of {@link EnergyProjection#getStepCount} over the planners' regions. */
  public static long countProjectionSteps(List<BookingPlanner> planners) {
    return planners.stream()
        .flatMap(planner -> planner.projectionByRegion.values().stream())
        .mapToLong(EnergyProjection::getStepCount)
        .sum();
  }

  public EnergyProjection getProjection(int regionIndex) {
    return projectionByRegion.computeIfAbsent(
        regionIndex,
        _ ->
            new EnergyProjection(
                fleet,
                schedule,
                regionIndex,
                overrunSource.apply(regionIndex),
                transferMillis,
                timeMillis));
  }

  public boolean hasBooking(int regionIndex) {
    return schedule.hasBookingAfter(regionIndex, timeMillis, timeMillis);
  }

  /** Returns the magnitude of the greatest constant power that the region can book for a span. */
  public long computeCapacityWatts(int regionIndex, Direction direction, Span span) {
    return computeCapacityWatts(
        getProjection(regionIndex), direction, span, span.endMillis() - span.startMillis());
  }

  /**
   * Divides a booking among regions pro rata to what each can promise. Its setpoints are
   * provisional: batteries get those of the re-split that starts it.
   */
  public Splitter.Result splitBooking(int[] regionIndexes, Profile profile, ParallelLoop loop) {
    Span span = profile.getSpan();
    List<EnergyProjection> projections =
        Arrays.stream(regionIndexes).mapToObj(this::getProjection).toList();
    long[][] levelWatts = new long[regionIndexes.length][profile.watts().length];
    Optional<Splitter.Infeasible> infeasible =
        RegionShares.divideProfile(
            profile,
            (direction, durationMillis) -> {
              long[] watts = new long[regionIndexes.length];
              loop.runIterations(
                  watts.length,
                  i ->
                      watts[i] =
                          computeCapacityWatts(
                              projections.get(i), direction, span, durationMillis));
              return watts;
            },
            levelWatts);
    if (infeasible.isPresent()) {
      return infeasible.get();
    }
    RegionSplit[] splits = new RegionSplit[regionIndexes.length];
    loop.runIterations(
        splits.length,
        i ->
            splits[i] =
                Splitter.createSplit(
                    regionIndexes[i],
                    levelWatts[i],
                    watts -> encodeShares(regionIndexes[i], span, watts)));
    return new Splitter.Feasible(List.of(splits));
  }

  /**
   * Returns the bookings whose missing energy would increase if regions had {@code newLevels}.
   *
   * @param isUrgent whether the decision is an instruction for now or a cancellation
   */
  public List<EnergyDeficit> findBookingsAtRisk(
      Map<Integer, List<Level>> newLevels, boolean isUrgent, ParallelLoop loop) {
    List<EnergyProjection> projections =
        newLevels.keySet().stream().map(this::getProjection).toList();
    List<List<Level>> levels = List.copyOf(newLevels.values());
    boolean isLarge = levels.stream().mapToInt(List::size).sum() > MAX_URGENT_SPAN_COUNT;
    if (isUrgent && isLarge) {
      projections.forEach(EnergyProjection::disableExchanges);
    }
    List<List<EnergyDeficit>> deficits =
        new ArrayList<>(Collections.nCopies(levels.size(), List.of()));
    (isLarge ? loop : ParallelLoop.SEQUENTIAL)
        .runIterations(
            levels.size(),
            i -> deficits.set(i, projections.get(i).findIncreasedDeficits(levels.get(i))));
    return deficits.stream().flatMap(List::stream).toList();
  }

  /** Returns the region's bookings that its batteries cannot deliver in full. */
  public List<Level> listUndeliverableBookings(int regionIndex) {
    if (!hasBooking(regionIndex)) {
      return List.of();
    }
    List<Level> levels = schedule.getLevels(regionIndex);
    long[] missingWattHours = getProjection(regionIndex).computeMissingWattHours();
    return IntStream.range(0, levels.size())
        .filter(i -> missingWattHours[i] > 0)
        .mapToObj(levels::get)
        .filter(level -> level.span().startMillis() > timeMillis)
        .toList();
  }

  private long computeCapacityWatts(
      EnergyProjection projection, Direction direction, Span span, long fullPowerMillis) {
    return projection.computeCapacityWatts(
        direction, span, (int) fullPowerMillis, span.endMillis());
  }

  /**
   * Returns a column of shares of {@code watts}, pro rata to the power limits of the batteries that
   * the region has throughout {@code span}: by offset, and then for the arrivals.
   */
  private byte[] encodeShares(int regionIndex, Span span, long watts) {
    if (watts == 0) {
      return IntColumn.encode(new int[fleet.getRegion(regionIndex).getOffsetCount()]);
    }
    Direction direction = watts > 0 ? Direction.EXPORT : Direction.IMPORT;
    var weights =
        LongArrayList.wrap(
            fleet
                .getRegion(regionIndex)
                .listLimitWatts(
                    direction, i -> i == regionIndex || span.endMillis() <= transferMillis));
    for (int sourceIndex : fleet.listSourceIndexes(regionIndex)) {
      fleet
          .getRegion(sourceIndex)
          .getHistogram()
          .streamLimitWatts(
              direction, i -> i == regionIndex && span.startMillis() >= transferMillis)
          .forEach(weights::add);
    }
    long[] shares = Proportions.divideTotal(Math.abs(watts), weights.toLongArray());
    int[] setpoints = new int[shares.length];
    Arrays.setAll(setpoints, offset -> direction.getSign() * (int) shares[offset]);
    return IntColumn.encode(setpoints);
  }
}
