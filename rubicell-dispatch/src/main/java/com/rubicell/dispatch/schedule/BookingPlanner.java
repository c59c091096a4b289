package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.UsableEnergy;
import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.PlannedTransfers;
import com.rubicell.dispatch.fleet.PlannedTransfers.Transfer;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.dispatch.split.Direction;
import com.rubicell.dispatch.split.ParallelLoop;
import com.rubicell.dispatch.split.Proportions;
import com.rubicell.dispatch.split.RegionShares;
import com.rubicell.dispatch.split.Splitter;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Decides what regions can promise for a span that starts in the future, and divides a booking
 * among them. It sees the fleet and the schedule at one journal time.
 */
public final class BookingPlanner {
  private final Fleet fleet;
  private final Schedule schedule;
  private final PlannedTransfers transfers;
  private final EnergyProjection projection;
  private final boolean hasSpanRule;
  private final long timeMillis;

  /** The sums of the power limits of a region's batteries, and of its planned transfers. */
  private record RegionPower(
      Direction direction, long presentWatts, long departingWatts, long arrivingWatts) {}

  /** The batteries that a region has throughout one span, with their projected power. */
  private record SpanBatteries(
      Fleet fleet,
      Region region,
      Collection<Transfer> departures,
      List<Transfer> arrivals,
      PowerProjection power) {
    long sumWatts() {
      return region.sumProjectedWatts(power)
          - streamWatts(departures).sum()
          + streamWatts(arrivals).sum();
    }

    /** Returns a column of shares of {@code watts}: by offset, and then for the arrivals. */
    byte[] encodeShares(long watts) {
      var weights = new LongArrayList(region.getOffsetCount());
      for (int offset = 0; offset < region.getOffsetCount(); offset++) {
        weights.add(power.computeWatts(region, offset));
      }
      for (Transfer departure : departures) {
        departure.getOffsets().stream().forEach(offset -> weights.set(offset, 0));
      }
      streamWatts(arrivals).forEach(weights::add);
      long[] shares = Proportions.divideTotal(Math.abs(watts), weights.toLongArray());
      int[] setpoints = new int[shares.length];
      Arrays.setAll(setpoints, offset -> Long.signum(watts) * (int) shares[offset]);
      return IntColumn.encode(setpoints);
    }

    private LongStream streamWatts(Collection<Transfer> transfers) {
      return transfers.stream()
          .flatMapToLong(
              transfer -> {
                Region source = fleet.getRegion(transfer.getSourceIndex());
                return transfer.getOffsets().stream()
                    .mapToLong(offset -> power.computeWatts(source, offset));
              });
    }
  }

  /** {@code overrunSource} takes a region index. */
  public BookingPlanner(
      DispatchState state,
      Schedule schedule,
      PlannedTransfers transfers,
      IntFunction<ChargeOverrun> overrunSource,
      long timeMillis) {
    fleet = state.getFleet();
    hasSpanRule = state.isSpanRuleInForce(timeMillis);
    this.schedule = schedule;
    this.transfers = transfers;
    this.timeMillis = timeMillis;
    transfers.updateIndex(timeMillis);
    projection = new EnergyProjection(fleet, schedule, transfers, overrunSource, timeMillis);
  }

  /** Returns how many levels the planners have followed, which measures their cost. */
  public static long countProjectedLevels(List<BookingPlanner> planners) {
    return planners.stream()
        .mapToLong(planner -> planner.projection.getProjectedLevelCount())
        .sum();
  }

  public EnergyProjection getProjection() {
    return projection;
  }

  /** Returns the magnitude of the greatest constant power that the region can book for a span. */
  public long computeCapacityWatts(int regionIndex, Direction direction, Span span) {
    int durationMillis = (int) (span.endMillis() - span.startMillis());
    return limitToUnbookedEnergy(
        regionIndex,
        direction,
        span,
        durationMillis,
        projectBatteries(regionIndex, direction, span, durationMillis).sumWatts());
  }

  /**
   * Divides a booking among regions pro rata to what each can promise. Its setpoints are
   * provisional: batteries get those of the re-split that starts it.
   */
  public Splitter.Result splitBooking(int[] regionIndexes, Profile profile, ParallelLoop loop) {
    Span span = profile.getSpan();
    long[][] levelWatts = new long[regionIndexes.length][profile.watts().length];
    SpanBatteries[] exporters = new SpanBatteries[regionIndexes.length];
    SpanBatteries[] importers = new SpanBatteries[regionIndexes.length];
    Optional<Splitter.Infeasible> infeasible =
        RegionShares.divideProfile(
            profile,
            (direction, durationsMillis) -> {
              SpanBatteries[] batteries = direction == Direction.EXPORT ? exporters : importers;
              long[] regionWatts = new long[regionIndexes.length];
              for (int i = 0; i < regionIndexes.length; i++) {
                batteries[i] =
                    projectBatteries(regionIndexes[i], direction, span, durationsMillis[i]);
                regionWatts[i] =
                    limitToUnbookedEnergy(
                        regionIndexes[i],
                        direction,
                        span,
                        durationsMillis[i],
                        batteries[i].sumWatts());
              }
              return regionWatts;
            },
            levelWatts);
    if (infeasible.isPresent()) {
      return infeasible.get();
    }
    RegionSplit[] splits = new RegionSplit[regionIndexes.length];
    loop.runIterations(
        splits.length,
        i -> {
          int offsetCount = fleet.getRegion(regionIndexes[i]).getOffsetCount();
          splits[i] =
              Splitter.createSplit(
                  regionIndexes[i],
                  levelWatts[i],
                  watts ->
                      watts == 0
                          ? IntColumn.encode(new int[offsetCount])
                          : (watts > 0 ? exporters : importers)[i].encodeShares(watts));
        });
    return new Splitter.Feasible(List.of(splits));
  }

  /**
   * Returns the region's bookings that lack energy, or whose peak exceeds the power of the
   * batteries that it has throughout their spans.
   */
  public List<Level> listUndeliverableBookings(int regionIndex) {
    List<Level> levels = schedule.getLevels(regionIndex);
    if (!schedule.hasBookingAfter(regionIndex, timeMillis, timeMillis)) {
      return List.of();
    }
    long[] missingWattHours = projection.computeMissingWattHours(regionIndex, levels);
    List<RegionPower> powers =
        Arrays.stream(Direction.values())
            .map(direction -> sumPower(regionIndex, direction))
            .toList();
    return IntStream.range(0, levels.size())
        .filter(
            i ->
                missingWattHours[i] > 0
                    || powers.stream().anyMatch(power -> exceedsPower(levels.get(i), power)))
        .mapToObj(levels::get)
        .filter(level -> level.span().startMillis() > timeMillis)
        .toList();
  }

  private boolean exceedsPower(Level level, RegionPower power) {
    long transferMillis = transfers.getEffectiveMillis();
    long limitWatts =
        power.presentWatts()
            - (transferMillis < level.span().endMillis() ? power.departingWatts() : 0)
            + (transferMillis <= level.span().startMillis() ? power.arrivingWatts() : 0);
    return Arrays.stream(level.profile().extractPoints(level.span()).watts())
        .anyMatch(watts -> power.direction().getMagnitude(watts) > limitWatts);
  }

  private RegionPower sumPower(int regionIndex, Direction direction) {
    Region region = fleet.getRegion(regionIndex);
    ToLongFunction<Transfer> transferWatts =
        transfer ->
            fleet
                .getRegion(transfer.getSourceIndex())
                .sumLimitWatts(transfer.getOffsets(), direction);
    var allOffsets = new BitSet();
    allOffsets.set(0, region.getOffsetCount());
    return new RegionPower(
        direction,
        region.sumLimitWatts(allOffsets, direction),
        transfers.listDepartures(regionIndex).stream().mapToLong(transferWatts).sum(),
        transfers.listArrivals(regionIndex).stream().mapToLong(transferWatts).sum());
  }

  private SpanBatteries projectBatteries(
      int regionIndex, Direction direction, Span span, long durationMillis) {
    Region region = fleet.getRegion(regionIndex);
    long transferMillis = transfers.getEffectiveMillis();
    UsableEnergy members = region.sumStorage();
    List<Transfer> arrivals = List.of();
    if (transferMillis <= span.startMillis()) {
      arrivals = transfers.listArrivals(regionIndex);
      for (Transfer departure : transfers.listDepartures(regionIndex)) {
        members = members.subtract(departure.getStorage());
      }
      members = arrivals.stream().map(Transfer::getStorage).reduce(members, UsableEnergy::add);
    }
    UsableEnergy.ChargeShift shift =
        members.computeShiftTo(
            projection.projectStorage(regionIndex, span.startMillis(), direction));
    return new SpanBatteries(
        fleet,
        region,
        transferMillis < span.endMillis() ? transfers.listDepartures(regionIndex) : List.of(),
        arrivals,
        new PowerProjection(shift, direction, durationMillis));
  }

  /**
   * Returns the greatest power up to {@code maxWatts} that takes no energy from a booking after the
   * span. Such a booking's deficit grows with the power, so a bisection finds it.
   */
  private long limitToUnbookedEnergy(
      int regionIndex, Direction direction, Span span, long fullPowerMillis, long maxWatts) {
    List<Level> levels = schedule.getLevels(regionIndex);
    int firstSurvivor =
        Schedule.findPosition(levels, hasSpanRule ? span.endMillis() : Span.INFINITE_MILLIS);
    if (firstSurvivor == levels.size()) {
      return maxWatts;
    }
    var competingIndexes = new LongOpenHashSet();
    for (Level level : levels.subList(firstSurvivor, levels.size())) {
      if (level.profile().findPeakIndex(direction) >= 0) {
        competingIndexes.add(level.instructionIndex());
      }
    }
    long feasibleWatts = 0;
    long infeasibleWatts = maxWatts + 1;
    for (long watts = maxWatts;
        watts > feasibleWatts;
        watts = (feasibleWatts + infeasibleWatts) / 2) {
      Profile profile =
          Profile.createConstant(
              span.startMillis(), (int) fullPowerMillis, direction.getSign() * watts);
      List<Level> newLevels =
          schedule.previewInsertion(
              Level.createCandidate(regionIndex, profile, span), span.endMillis(), timeMillis);
      if (projection.findIncreasedDeficits(regionIndex, newLevels).stream()
          .anyMatch(deficit -> competingIndexes.contains(deficit.instructionIndex()))) {
        infeasibleWatts = watts;
      } else {
        feasibleWatts = watts;
      }
    }
    return feasibleWatts;
  }
}
