package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.LimitTiers;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.restriction.RestrictionLedger;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.column.DictionaryEncoder;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides what regions can promise for a span that starts in the future, and divides a booking
 * among them. It sees the fleet and the schedule at one journal time.
 */
public final class BookingPlanner {
  /** Below this, waking other threads costs more than it saves. */
  private static final int MAX_SEQUENTIAL_SPAN_COUNT = 256;

  private static final long MAX_LEAD_MILLIS = InstructionRequest.MAX_LEAD_MILLIS;

  private final Fleet fleet;
  private final RestrictionLedger restrictions;
  private final Schedule schedule;
  private final RegionConditions conditions;
  private final long transferMillis;
  private final long timeMillis;
  private final Map<ProjectionKey, EnergyProjection> projectionByRegion = new LinkedHashMap<>();
  private long extraStepCount;

  /** Limits are compared by identity. */
  private record ProjectionKey(int regionIndex, List<BatteryLimits> limits) {}

  public BookingPlanner(
      DispatchState state, Schedule schedule, RegionConditions conditions, long timeMillis) {
    fleet = state.getFleet();
    restrictions = state.getRestrictions();
    transferMillis =
        fleet.findTransferPeriod().stream()
            .map(state::getPeriodStartMillis)
            .findAny()
            .orElse(Span.INFINITE_MILLIS);
    this.schedule = schedule;
    this.conditions = conditions;
    this.timeMillis = timeMillis;
  }

  /** Returns the work so far, in steps of about 60 ns. */
  public long countSteps() {
    long stepCount = extraStepCount;
    for (EnergyProjection projection : projectionByRegion.values()) {
      stepCount += projection.getStepCount();
    }
    return stepCount;
  }

  /** Counts work that a caller has done beside the projections. */
  public void addSteps(long stepCount) {
    extraStepCount += stepCount;
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  public List<Level> getLevels(int regionIndex) {
    return schedule.getLevels(regionIndex);
  }

  public EnergyProjection getProjection(int regionIndex) {
    return getProjection(regionIndex, new Span(0, 0));
  }

  /** Returns a projection that also allows for the restrictions during {@code newSpan}. */
  private EnergyProjection getProjection(int regionIndex, Span newSpan) {
    IntFunction<LimitTiers> limitSource =
        index ->
            restrictions.getTiers(
                index,
                Stream.concat(
                    Stream.of(newSpan), schedule.getLevels(regionIndex).stream().map(Level::span)),
                timeMillis);
    LimitTiers tiers = limitSource.apply(regionIndex);
    return projectionByRegion.computeIfAbsent(
        new ProjectionKey(regionIndex, tiers.limits()),
        _ ->
            new EnergyProjection(
                fleet,
                index -> index == regionIndex ? tiers : limitSource.apply(index),
                schedule,
                regionIndex,
                conditions.sumChargeOverrun(regionIndex),
                conditions.findBaseline(
                    regionIndex, new Span(timeMillis, timeMillis + MAX_LEAD_MILLIS), timeMillis),
                transferMillis,
                timeMillis));
  }

  public boolean hasBooking(int regionIndex) {
    return schedule.hasBookingAfter(regionIndex, timeMillis, timeMillis);
  }

  public RegionOffer captureOffer(int regionIndex, Span span) {
    // The tiers of limits depend on every span.
    extraStepCount += restrictions.isEmpty() ? 0 : 4L * getLevels(regionIndex).size();
    return new RegionOffer(
        getProjection(regionIndex, span),
        span,
        listUncontrolledWatts(regionIndex, span.startMillis()));
  }

  /**
   * Returns the level that a region reaches if its available batteries deliver {@code watts}. Those
   * that report but take no setpoint keep their share of the baseline, which counts only against
   * it.
   */
  public long deductUncontrolledOutput(
      int regionIndex, Direction direction, long startMillis, long watts) {
    return Math.max(
        0, watts - listUncontrolledWatts(regionIndex, startMillis)[direction.ordinal()]);
  }

  private long[] listUncontrolledWatts(int regionIndex, long startMillis) {
    long[] watts = new long[Direction.values().length];
    int reportingCount = conditions.countReportingBatteries(regionIndex);
    var region =
        new LimitedRegion(
            fleet.getRegion(regionIndex),
            restrictions.getLimits(regionIndex, new Span(startMillis, startMillis + 1)));
    int uncontrolledCount = reportingCount - region.countAvailable();
    if (uncontrolledCount <= 0) {
      return watts;
    }
    long baselineWatts =
        conditions
            .findBaseline(regionIndex, new Span(startMillis, startMillis + 1), timeMillis)
            .computeWatts(startMillis);
    for (Direction direction : Direction.values()) {
      long opposedWatts = direction.getOpposite().getMagnitude(baselineWatts);
      watts[direction.ordinal()] =
          Proportions.scaleUp(opposedWatts, uncontrolledCount, reportingCount);
    }
    return watts;
  }

  /** As {@link RegionShares#divideProfile}, with the regions' homes. */
  Optional<Splitter.Infeasible> divideProfile(
      int[] regionIndexes,
      Profile profile,
      RegionShares.CapacitySource source,
      long[][] levelWatts) {
    if (new ProfilePoints(profile.offsetsMillis(), profile.watts()).isCease()) {
      return Optional.empty();
    }
    return RegionShares.divideProfile(
        profile,
        regionIndexes.length > 1 ? listBaselineWatts(regionIndexes, profile) : new long[0][],
        (direction, durationMillis) -> {
          long[] watts = source.computeWatts(direction, durationMillis);
          Arrays.setAll(
              watts,
              i ->
                  deductUncontrolledOutput(
                      regionIndexes[i], direction, profile.startMillis(), watts[i]));
          return watts;
        },
        levelWatts);
  }

  /** A cease releases every battery, so no baseline applies to it. */
  private long[][] listBaselineWatts(int[] regionIndexes, Profile profile) {
    if (profile.isStop()) {
      return new long[regionIndexes.length][profile.watts().length];
    }
    return Arrays.stream(regionIndexes)
        .mapToObj(i -> conditions.findBaseline(i, profile.getSpan(), timeMillis).listWatts(profile))
        .toArray(long[][]::new);
  }

  public BookingDivision captureBooking(int[] regionIndexes, Profile profile) {
    return new BookingDivision(
        Arrays.stream(regionIndexes).mapToObj(i -> captureOffer(i, profile.getSpan())).toList(),
        profile,
        listBaselineWatts(regionIndexes, profile),
        restrictions.getAdditionCount());
  }

  /** Returns whether {@code division}, which an earlier planner captured, still applies. */
  public boolean isCurrent(BookingDivision division) {
    return division.isCurrent(schedule, restrictions.getAdditionCount(), timeMillis);
  }

  /**
   * Gives a divided booking its setpoints. They are provisional: batteries get those of the
   * re-split that starts it.
   */
  public Splitter.Result splitBooking(BookingDivision division, ParallelLoop loop) {
    if (division.getRefusal().isPresent()) {
      return division.getRefusal().get();
    }
    Span span = division.getProfile().getSpan();
    RegionSplit[] splits = new RegionSplit[division.getRegionCount()];
    List<BatteryLimits> limits =
        IntStream.range(0, splits.length)
            .mapToObj(i -> restrictions.getLimits(division.getRegionIndex(i), span))
            .toList();
    loop.runIterations(
        splits.length,
        i ->
            splits[i] =
                createProvisionalSplit(
                    division.getRegionIndex(i),
                    limits.get(i),
                    span,
                    division.getLevelWatts(i),
                    division.getBaselineWatts(i)));
    return new Splitter.Feasible(List.of(splits));
  }

  /** Returns the bookings whose missing energy would increase if regions had {@code newLevels}. */
  public List<EnergyDeficit> findBookingsAtRisk(
      Map<Integer, List<Level>> newLevels, ParallelLoop loop) {
    List<EnergyProjection> projections =
        newLevels.keySet().stream().map(this::getProjection).toList();

    List<List<Level>> levels = List.copyOf(newLevels.values());
    boolean isLarge = levels.stream().mapToInt(List::size).sum() > MAX_SEQUENTIAL_SPAN_COUNT;
    List<List<EnergyDeficit>> deficits =
        new ArrayList<>(Collections.nCopies(levels.size(), List.of()));
    (isLarge ? loop : ParallelLoop.SEQUENTIAL)
        .runIterations(
            levels.size(),
            i ->
                deficits.set(
                    i, projections.get(i).findIncreasedDeficits(levels.get(i), Effort.BOUNDED)));
    return deficits.stream().flatMap(List::stream).toList();
  }

  /**
   * The released output is the baseline, and the setpoints are pro rata to the power limits. Where
   * those do not cover the rest of the level, less is released.
   */
  private RegionSplit createProvisionalSplit(
      int regionIndex,
      BatteryLimits restricted,
      Span span,
      long[] levelWatts,
      long[] baselineWatts) {
    Map<Direction, long[]> limitsByDirection = new EnumMap<>(Direction.class);
    LongFunction<long[]> limitSource =
        watts ->
            limitsByDirection.computeIfAbsent(
                watts > 0 ? Direction.EXPORT : Direction.IMPORT,
                direction -> listLimitWatts(regionIndex, restricted, span, direction));
    long[] setpointWatts = new long[levelWatts.length];
    long[] releasedWatts = new long[levelWatts.length];
    for (int point = 0; point < levelWatts.length; point++) {
      long watts = levelWatts[point] - baselineWatts[point];
      long maxWatts = watts == 0 ? 0 : Proportions.sumValues(limitSource.apply(watts));
      setpointWatts[point] = Math.clamp(watts, -maxWatts, maxWatts);
      releasedWatts[point] = levelWatts[point] - setpointWatts[point];
    }
    return Splitter.createSplit(
            regionIndex,
            setpointWatts,
            watts ->
                DictionaryEncoder.encodeValues(
                    watts == 0
                        ? new int[fleet.getRegion(regionIndex).getOffsetCount()]
                        : divideWatts(watts, limitSource.apply(watts))))
        .withTerms(releasedWatts, new long[0]);
  }

  /**
   * Returns the power limits of the batteries that the region has throughout {@code span}: by
   * offset, and then for the arrivals.
   */
  private long[] listLimitWatts(
      int regionIndex, BatteryLimits restricted, Span span, Direction direction) {
    var limits =
        LongArrayList.wrap(
            fleet
                .getRegion(regionIndex)
                .listLimitWatts(
                    direction, i -> i == regionIndex || span.endMillis() <= transferMillis));
    for (int row = 0; row < restricted.offsets().length; row++) {
      int offset = restricted.offsets()[row];
      limits.set(offset, Math.min(limits.getLong(offset), restricted.getWatts(direction)[row]));
    }
    for (int sourceIndex : fleet.listSourceIndexes(regionIndex)) {
      fleet
          .getRegion(sourceIndex)
          .getHistogram()
          .streamLimitWatts(
              direction, i -> i == regionIndex && span.startMillis() >= transferMillis)
          .forEach(limits::add);
    }
    return limits.toLongArray();
  }

  /** Watts left by rounding go, one each, to the first batteries that have room. */
  private static int[] divideWatts(long watts, long[] limitWatts) {
    int[] setpoints = new int[limitWatts.length];
    int sign = Long.signum(watts);
    long missingWatts = Math.abs(watts);
    long ratio = Proportions.scaleValue(1L << 62, missingWatts, Proportions.sumValues(limitWatts));
    for (int i = 0; i < setpoints.length; i++) {
      int share = (int) Math.multiplyHigh(4 * limitWatts[i], ratio);
      setpoints[i] = sign * share;
      missingWatts -= share;
    }
    for (int i = 0; missingWatts > 0; i++) {
      if (Math.abs(setpoints[i]) < limitWatts[i]) {
        setpoints[i] += sign;
        missingWatts--;
      }
    }
    return setpoints;
  }
}
