package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.ChargeEstimate;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.EnergyHistogram;
import com.rubicell.dispatch.fleet.EnergyHistogram.Row;
import com.rubicell.dispatch.fleet.EnergyPlan;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Flow;
import com.rubicell.dispatch.fleet.LimitTiers;
import com.rubicell.dispatch.fleet.LimitedRows;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.fleet.UsableEnergy;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Steps one region's {@link EnergyHistogram} through its levels, from the state at one journal
 * time. It copies that state, so it may pass to another thread, except for its methods about
 * groups. Its cost does not depend on the number of batteries. See journal/booked-energy.md.
 */
public final class EnergyProjection {
  private static final long JOULES_PER_WATT_HOUR = 3600;

  /** About 10 ms, for a re-split's plan on the node thread. 48 blocks need less than half. */
  private static final long MAX_RESPLIT_STEP_COUNT = 1_500_000;

  /**
   * Later plans often fail on a longer schedule that is sold to the last joule, so it keeps a
   * margin.
   */
  private static final int MAX_EXACT_FLOW_COUNT = 8;

  private static final int MARGIN_DIVISOR = 500;
  private static final int PROBE_STEP_DIVISOR = 25;
  private static final int BISECTION_COUNT = 6;

  private final RegionBaseline baseline;
  private final Region region;
  private final LimitTiers tiers;
  private final LimitedRows limitedRows;
  private final List<Row> rows;
  private final List<Level> scheduledLevels;
  private final int regionIndex;
  private final long timeMillis;
  private final long transferMillis;

  /** Its rows are the batteries that will leave, those that stay, and those that will arrive. */
  private final UsableEnergy presentEnergy;

  private final int departingEnd;
  private final int stayingEnd;
  private final int arrivingEnd;
  private @Nullable Outcome scheduledOutcome;

  /** The flows before the last candidate, which the plans of a search, and of later ones, share. */
  private @Nullable EnergyPlan prefixPlan;

  private long stepCount;

  /**
   * What each level lacks.
   *
   * @param missingJoules the energy that it will not move
   * @param unreservedJoules the part of that which it would also lack without power limits
   */
  private record Outcome(long[] missingJoules, long[] unreservedJoules, boolean hasExchange) {
    long sumMissingJoules() {
      return Arrays.stream(missingJoules).sum();
    }

    /** Returns an outcome in which each level lacks what it does here beyond {@code allowed}. */
    Outcome computeIncrease(Outcome allowed) {
      long[] joules = new long[missingJoules.length];
      Arrays.setAll(
          joules,
          i ->
              Math.max(
                  Math.max(0, missingJoules[i] - allowed.missingJoules[i]),
                  unreservedJoules[i] - allowed.unreservedJoules[i]));
      return new Outcome(joules, new long[joules.length], hasExchange);
    }
  }

  /**
   * {@code limitSource} gives a region the limits of all the spans that will be projected. {@code
   * transferMillis} is when the planned moves and retirements take effect.
   */
  public EnergyProjection(
      Fleet fleet,
      IntFunction<LimitTiers> limitSource,
      Schedule schedule,
      int regionIndex,
      ChargeOverrun overrun,
      RegionBaseline baseline,
      long transferMillis,
      long timeMillis) {
    this.baseline = baseline;
    scheduledLevels = List.copyOf(schedule.getLevels(regionIndex));
    this.regionIndex = regionIndex;
    this.transferMillis = transferMillis;
    this.timeMillis = timeMillis;
    region = fleet.getRegion(regionIndex);
    tiers = limitSource.apply(regionIndex);
    limitedRows = new LimitedRows(region, tiers.limits());
    rows = limitedRows.listRows(destination -> destination != regionIndex);
    departingEnd = rows.size();
    rows.addAll(limitedRows.listRows(destination -> destination == regionIndex));
    stayingEnd = rows.size();
    Map<Integer, Flow.Rows> rowsBySource = new TreeMap<>();
    for (int sourceIndex : fleet.listSourceIndexes(regionIndex)) {
      int firstRow = rows.size();
      List<BatteryLimits> tightest = List.of(limitSource.apply(sourceIndex).limits().getLast());
      rows.addAll(
          new LimitedRows(fleet.getRegion(sourceIndex), tightest).listRows(i -> i == regionIndex));
      rowsBySource.put(sourceIndex, new Flow.Rows(firstRow, rows.size()));
    }
    arrivingEnd = rows.size();
    presentEnergy = UsableEnergy.createFromRows(rows, tiers.limits().size(), overrun);
    rowsBySource.forEach(
        (sourceIndex, sourceRows) ->
            deductAnySplit(
                presentEnergy, schedule.getLevels(sourceIndex), transferMillis, sourceRows));
    stepCount =
        600
            + 20L * arrivingEnd
            + 3L * tiers.limits().size() * tiers.limits().getLast().offsets().length;
  }

  public int getRegionIndex() {
    return regionIndex;
  }

  public List<Level> getScheduledLevels() {
    return scheduledLevels;
  }

  /** Returns the levels that the region would have with a new one. */
  public List<Level> previewInsertion(Profile profile, Span span) {
    return Schedule.previewInsertion(
        scheduledLevels,
        Level.createCandidate(regionIndex, profile, span),
        span.endMillis(),
        timeMillis);
  }

  /** Returns the work so far, in steps of about 60 ns. */
  public long getStepCount() {
    return stepCount / 10;
  }

  /** Returns the energy that each of the region's scheduled levels lacks. */
  public long[] computeMissingWattHours() {
    return Arrays.stream(getScheduledOutcome().missingJoules())
        .map(joules -> Math.ceilDiv(joules, JOULES_PER_WATT_HOUR))
        .toArray();
  }

  /**
   * Returns the scheduled bookings that would lack more energy if the region had {@code newLevels},
   * with what each would then lack.
   */
  public List<EnergyDeficit> findIncreasedDeficits(List<Level> newLevels) {
    Outcome outcome = computeOutcome(newLevels);
    List<EnergyDeficit> deficits = new ArrayList<>();
    if (outcome.sumMissingJoules() > 0) {
      Outcome increase = outcome.computeIncrease(mapScheduledOutcome(newLevels));
      for (int i = 0; i < newLevels.size(); i++) {
        Level level = newLevels.get(i);
        if (increase.missingJoules()[i] > 0
            && level.span().startMillis() > timeMillis
            && !level.isCandidate()) {
          deficits.add(
              new EnergyDeficit(
                  level.instructionIndex(),
                  regionIndex,
                  Math.ceilDiv(outcome.missingJoules()[i], JOULES_PER_WATT_HOUR)));
        }
      }
    }
    return deficits;
  }

  /**
   * Returns whether {@link #computeCapacityWatts} can be {@code watts}, at the cost of one plan.
   */
  public boolean canHoldWatts(Direction direction, Span span, int fullPowerMillis, long watts) {
    return computeIncrease(insertCandidate(direction, span, fullPowerMillis, watts))
            .sumMissingJoules()
        == 0;
  }

  /**
   * Returns the greatest power that a new level can hold for {@code fullPowerMillis} of {@code
   * span}, without taking energy from another.
   */
  public long computeCapacityWatts(Direction direction, Span span, int fullPowerMillis) {
    long limitWatts = presentEnergy.sumLimitWatts(direction, selectRows(span));
    if (limitWatts == 0) {
      return 0;
    }
    List<Level> levels = insertCandidate(direction, span, fullPowerMillis, limitWatts);
    List<Flow> flows = listFlows(levels);
    LongFunction<Outcome> increaseSource =
        watts -> computeIncrease(insertCandidate(direction, span, fullPowerMillis, watts));
    if (!EnergyPlan.reverses(flows)) {
      return searchWatts(increaseSource, limitWatts, fullPowerMillis);
    }
    // Planning the candidate after all other levels finds its greatest power in one plan.
    int flowIndex = findCandidate(flows);
    EnergyPlan plan = planPrefix(flows).extendWithDeferredFlow(flows, flowIndex);
    long missingJoules = plan.getMissingJoules(flowIndex);
    Outcome increase =
        summarizePlan(plan, flows, levels).computeIncrease(mapScheduledOutcome(levels));
    if (increase.sumMissingJoules() > missingJoules) {
      // The others need the candidate, because it displaces what they depend on.
      return searchWatts(increaseSource, limitWatts, fullPowerMillis);
    }
    long estimateWatts =
        Math.max(0, limitWatts - Proportions.scaleUp(missingJoules, 1000, fullPowerMillis));
    if (missingJoules > 0 && flows.size() > MAX_EXACT_FLOW_COUNT) {
      estimateWatts -= estimateWatts / MARGIN_DIVISOR;
    }
    // Neither order of planning always finds the most, because an import needs room for its losses.
    long probeWatts = estimateWatts + estimateWatts / PROBE_STEP_DIVISOR + 1;
    if (!plan.isOptimal()
        && probeWatts < limitWatts
        && increaseSource.apply(probeWatts).sumMissingJoules() == 0) {
      return Math.max(probeWatts, searchWatts(increaseSource, limitWatts, fullPowerMillis));
    }
    return searchWatts(increaseSource, estimateWatts, fullPowerMillis);
  }

  private static int findCandidate(List<Flow> flows) {
    for (int index = 0; index < flows.size(); index++) {
      if (flows.get(index).kind() == Flow.Kind.CANDIDATE_LEVEL) {
        return index;
      }
    }
    return 0;
  }

  /** The flow before the candidate is left out, because a later start would lengthen a baseline. */
  private EnergyPlan planPrefix(List<Flow> flows) {
    List<Flow> prefix = flows.subList(0, Math.max(0, findCandidate(flows) - 1));
    prefixPlan =
        prefixPlan != null && prefixPlan.isPrefixOf(prefix)
            ? prefixPlan.extend(prefix)
            : EnergyPlan.create(presentEnergy, prefix);
    stepCount += prefixPlan.getStepCount();
    return prefixPlan;
  }

  private List<Level> insertCandidate(
      Direction direction, Span span, int fullPowerMillis, long watts) {
    return previewInsertion(
        Profile.createConstant(span.startMillis(), fullPowerMillis, direction.getSign() * watts),
        span);
  }

  private Outcome computeIncrease(List<Level> levels) {
    List<Flow> flows = listFlows(levels);
    Outcome outcome = summarizePlan(planPrefix(flows).extend(flows), flows, levels);
    return outcome.sumMissingJoules() == 0
        ? outcome
        : outcome.computeIncrease(mapScheduledOutcome(levels));
  }

  private static long searchWatts(
      LongFunction<Outcome> increaseSource, long maxWatts, int fullPowerMillis) {
    long watts = maxWatts;
    long upperWatts = watts;
    for (int iteration = 0; watts > 0; iteration++) {
      Outcome increase = increaseSource.apply(watts);
      if (increase.sumMissingJoules() == 0) {
        break;
      }
      // Newton's method. In one direction, each joule less removes a joule of the increase, so one
      // step is exact. Otherwise it may remove less, and growing steps bound the iterations.
      long stepWatts = Proportions.scaleUp(increase.sumMissingJoules(), 1000, fullPowerMillis);
      upperWatts = increase.hasExchange() ? watts : 0;
      watts = Math.max(0, watts - (Math.min(watts, stepWatts) << Math.max(0, iteration - 2)));
    }
    // After exchanges, a joule less may also remove more, so the last step may have been too long.
    for (int i = 0; i < BISECTION_COUNT && watts + watts / 32 + 1 < upperWatts; i++) {
      long probeWatts = i == 0 ? watts + watts / 32 + 1 : (watts + upperWatts) / 2;
      if (increaseSource.apply(probeWatts).sumMissingJoules() == 0) {
        watts = probeWatts;
      } else {
        upperWatts = probeWatts;
      }
    }
    return watts;
  }

  /** Returns whether every level is delivered if the splits are ordered only after a time. */
  public boolean survivesAnySplit(long millis) {
    UsableEnergy energy = presentEnergy.createCopy();
    deductAnySplit(energy, scheduledLevels, timeMillis + millis, new Flow.Rows(0, stayingEnd));
    List<Flow> flows = listFlows(scheduledLevels);
    return summarizePlan(EnergyPlan.createBounded(energy, flows, 0), flows, scheduledLevels)
            .sumMissingJoules()
        == 0;
  }

  /**
   * Returns the energy that each group of batteries must move in the first flow in {@code
   * direction}, by {@link Row#groupKey}. It is empty if the order by time to go serves as well.
   */
  public Long2LongMap planGroupJoules(ChargeEstimate estimate, Direction direction) {
    List<Flow> flows = listFlows(scheduledLevels);
    int flowIndex = flows.stream().map(Flow::direction).toList().indexOf(direction);
    Long2LongOpenHashMap joulesByGroup = new Long2LongOpenHashMap();
    if (flowIndex >= 0
        && flows.get(flowIndex).levelIndex() == flows.getFirst().levelIndex()
        && EnergyPlan.reverses(flows)
        && summarizePlan(EnergyPlan.createBounded(presentEnergy, flows, 0), flows, scheduledLevels)
                .sumMissingJoules()
            > 0) {
      var plan = EnergyPlan.createBounded(addMargins(estimate), flows, MAX_RESPLIT_STEP_COUNT);
      for (int row = 0; row < stayingEnd && plan.hasExchange(); row++) {
        joulesByGroup.addTo(rows.get(row).groupKey(), plan.getShareJoules(flowIndex, row));
      }
    }
    return joulesByGroup;
  }

  /** Returns the {@link Row#groupKey} of a battery that has capacity. */
  public long getGroupKey(int offset) {
    return limitedRows.getGroupKey(offset);
  }

  /** Divides the margins of each group's batteries among its rows, pro rata to their capacities. */
  private UsableEnergy addMargins(ChargeEstimate estimate) {
    // The margin in each direction, and the capacity.
    Long2ObjectOpenHashMap<long[]> sumsByGroup = new Long2ObjectOpenHashMap<>();
    for (int offset = 0; offset < region.getOffsetCount(); offset++) {
      int wattHours = region.getCapacityWattHours(offset);
      if (wattHours > 0) {
        long[] sums = sumsByGroup.computeIfAbsent(getGroupKey(offset), _ -> new long[3]);
        sums[0] += estimate.computeMarginJoules(Direction.EXPORT, offset, wattHours);
        sums[1] += estimate.computeMarginJoules(Direction.IMPORT, offset, wattHours);
        sums[2] += wattHours;
      }
    }
    UsableEnergy energy = presentEnergy.createCopy();
    for (int row = 0; row < stayingEnd; row++) {
      long[] sums = sumsByGroup.get(rows.get(row).groupKey());
      for (Direction direction : Direction.values()) {
        energy.deductJoules(
            direction,
            row,
            -Proportions.scaleValue(
                sums[direction.ordinal()], rows.get(row).capacityWattHours(), sums[2]));
      }
    }
    return energy;
  }

  /** Deducts the most that the levels of a region can take from each of {@code rows}. */
  private void deductAnySplit(
      UsableEnergy energy, List<Level> levels, long untilMillis, Flow.Rows rows) {
    var flows = new FlowList(presentEnergy);
    for (Level level : levels) {
      if (rows.end() == rows.first() || level.span().startMillis() >= untilMillis) {
        break;
      }
      flows.addLevel(level, 0, new Span(timeMillis, Math.max(timeMillis, untilMillis)), rows);
    }
    flows.getFlows().forEach(energy::deductWorstCase);
  }

  private Outcome getScheduledOutcome() {
    if (scheduledOutcome == null) {
      scheduledOutcome = computeOutcome(scheduledLevels);
    }
    return scheduledOutcome;
  }

  /** Returns what each of {@code newLevels} lacks in the schedule, or 0 if it is not there. */
  private Outcome mapScheduledOutcome(List<Level> newLevels) {
    Outcome old = getScheduledOutcome();
    var mapped = new Outcome(new long[newLevels.size()], new long[newLevels.size()], false);
    for (int i = 0; i < newLevels.size(); i++) {
      int oldIndex = Schedule.findPosition(scheduledLevels, newLevels.get(i).span().startMillis());
      if (oldIndex < scheduledLevels.size()
          && scheduledLevels.get(oldIndex).instructionIndex()
              == newLevels.get(i).instructionIndex()) {
        mapped.missingJoules()[i] = old.missingJoules()[oldIndex];
        mapped.unreservedJoules()[i] = old.unreservedJoules()[oldIndex];
      }
    }
    return mapped;
  }

  private Outcome computeOutcome(List<Level> levels) {
    List<Flow> flows = listFlows(levels);
    return summarizePlan(EnergyPlan.create(presentEnergy, flows), flows, levels);
  }

  private Outcome summarizePlan(EnergyPlan plan, List<Flow> flows, List<Level> levels) {
    stepCount += plan.getStepCount() + 60 + 3L * arrivingEnd;
    var outcome = new Outcome(new long[levels.size()], new long[levels.size()], plan.hasExchange());
    for (int i = 0; i < flows.size(); i++) {
      outcome.missingJoules()[flows.get(i).levelIndex()] += plan.getMissingJoules(i);
      outcome.unreservedJoules()[flows.get(i).levelIndex()] += plan.getUnreservedJoules(i);
    }
    return outcome;
  }

  private List<Flow> listFlows(List<Level> levels) {
    var flows = new FlowList(presentEnergy);
    long fromMillis = timeMillis;
    for (int i = 0; i < levels.size(); i++) {
      Span span = levels.get(i).span();
      if (fromMillis < span.startMillis()) {
        flows.addBaseline(
            baseline, i, new Span(fromMillis, span.startMillis()), selectRows(span, 0));
      }
      flows.addLevel(
          levels.get(i), i, new Span(timeMillis, Span.INFINITE_MILLIS), selectRows(span));
      fromMillis = Math.max(fromMillis, span.endMillis());
    }
    return flows.getFlows();
  }

  private Flow.Rows selectRows(Span span) {
    return selectRows(span, tiers.tierSource().applyAsInt(span));
  }

  /** A battery that leaves or arrives during a span does not count for it. */
  private Flow.Rows selectRows(Span span, int tier) {
    return new Flow.Rows(
        span.endMillis() <= transferMillis ? 0 : departingEnd,
        span.startMillis() >= transferMillis ? arrivingEnd : stayingEnd,
        tier);
  }
}
