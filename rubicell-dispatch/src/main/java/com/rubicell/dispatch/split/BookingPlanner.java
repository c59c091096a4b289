package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.LimitTiers;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.UncontrolledHomes;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.dispatch.restriction.RestrictionLedger;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.dispatch.schedule.UncontrolledOutput;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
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
    LimitTiers tiers = getTiers(regionIndex, regionIndex, newSpan);
    return projectionByRegion.computeIfAbsent(
        new ProjectionKey(regionIndex, tiers.limits()),
        _ -> prepareProjection(regionIndex, newSpan, tiers).get());
  }

  /** Returns the limits of the batteries of {@code sourceIndex} during a region's spans. */
  private LimitTiers getTiers(int sourceIndex, int regionIndex, Span newSpan) {
    if (!restrictions.isEmpty()) {
      // Each level is compared with every span of a restriction, in about 2 ns.
      extraStepCount +=
          (1L + getLevels(regionIndex).size())
              * (4 + restrictions.getRegion(sourceIndex).getSpanCount() / 30);
    }
    return restrictions.getTiers(
        sourceIndex,
        Stream.concat(
            Stream.of(newSpan), schedule.getLevels(regionIndex).stream().map(Level::span)),
        timeMillis);
  }

  /** The result only reads the state, so it may run on any thread while the node thread waits. */
  private Supplier<EnergyProjection> prepareProjection(
      int regionIndex, Span newSpan, LimitTiers tiers) {
    Map<Integer, LimitTiers> tiersByRegion = new TreeMap<>(Map.of(regionIndex, tiers));
    for (int sourceIndex : fleet.listSourceIndexes(regionIndex)) {
      tiersByRegion.put(sourceIndex, getTiers(sourceIndex, regionIndex, newSpan));
    }
    ChargeOverrun overrun = conditions.sumChargeOverrun(regionIndex);
    RegionBaseline baseline =
        conditions.findBaseline(
            regionIndex, new Span(timeMillis, timeMillis + MAX_LEAD_MILLIS), timeMillis);
    return () ->
        new EnergyProjection(
            fleet,
            index -> Objects.requireNonNull(tiersByRegion.get(index)),
            schedule,
            regionIndex,
            overrun,
            baseline,
            transferMillis,
            timeMillis);
  }

  public boolean hasBooking(int regionIndex) {
    return schedule.hasBookingAfter(regionIndex, timeMillis, timeMillis);
  }

  public RegionOffer captureOffer(int regionIndex, Span span) {
    return new RegionOffer(getProjection(regionIndex, span), span);
  }

  /** Returns the output of the homes that setpoints for {@code span} cannot control. */
  public UncontrolledOutput estimateUncontrolledOutput(int regionIndex, Span span) {
    UncontrolledHomes homes =
        new LimitedRegion(
                fleet.getRegion(regionIndex), restrictions.getSetpointLimits(regionIndex, span))
            .findUncontrolledHomes();
    return UncontrolledOutput.estimateOutput(
        homes,
        homes.count() == 0
            ? RegionBaseline.ZERO
            : conditions.findBaseline(regionIndex, span, timeMillis),
        span);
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
    List<UncontrolledOutput> outputs =
        Arrays.stream(regionIndexes)
            .mapToObj(index -> estimateUncontrolledOutput(index, profile.getSpan()))
            .toList();
    return RegionShares.divideProfile(
        profile,
        outputs.stream().mapToLong(UncontrolledOutput::watts).sum(),
        regionIndexes.length > 1 ? listBaselineWatts(regionIndexes, profile) : new long[0][],
        (direction, durationMillis) -> {
          long[] watts = source.computeWatts(direction, durationMillis);
          Arrays.setAll(watts, i -> outputs.get(i).computeBoundWatts(direction, watts[i]));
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

  /** {@code loop} copies the regions' batteries, which takes most of the time. */
  public BookingDivision captureBooking(int[] regionIndexes, Profile profile, ParallelLoop loop) {
    Span span = profile.getSpan();
    List<Supplier<EnergyProjection>> sources = new ArrayList<>();
    List<BatteryLimits> limits = new ArrayList<>();
    for (int index : regionIndexes) {
      sources.add(prepareProjection(index, span, getTiers(index, index, span)));
      limits.add(restrictions.getLimits(index, span));
    }
    RegionOffer[] offers = new RegionOffer[regionIndexes.length];
    ProvisionalSetpoints[] setpoints = new ProvisionalSetpoints[offers.length];
    (offers.length > 1 ? loop : ParallelLoop.SEQUENTIAL)
        .runIterations(
            offers.length,
            i -> {
              offers[i] = new RegionOffer(sources.get(i).get(), span);
              setpoints[i] =
                  new ProvisionalSetpoints(
                      fleet, regionIndexes[i], limits.get(i), span, transferMillis);
            });
    extraStepCount +=
        Arrays.stream(offers).mapToLong(each -> each.projection().getStepCount()).sum();
    return new BookingDivision(
        List.of(offers),
        List.of(setpoints),
        profile,
        listBaselineWatts(regionIndexes, profile),
        computeInputVersion(regionIndexes));
  }

  /** Counts the changes of the regions' batteries, and the restrictions that were added to them. */
  private long computeInputVersion(int[] regionIndexes) {
    long version = 0;
    for (int regionIndex : regionIndexes) {
      version += fleet.getRegion(regionIndex).getEnrolmentVersion();
      version += restrictions.getAdditionCount(regionIndex);
    }
    return version;
  }

  /** Returns whether {@code division}, which an earlier planner captured, still applies. */
  public boolean isCurrent(BookingDivision division) {
    return division.isCurrent(
        schedule, computeInputVersion(division.listRegionIndexes()), timeMillis);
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
}
