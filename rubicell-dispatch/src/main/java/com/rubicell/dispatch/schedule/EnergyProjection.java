package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.ChargeEstimate;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.EnergyHistogram;
import com.rubicell.dispatch.fleet.EnergyHistogram.Row;
import com.rubicell.dispatch.fleet.EnergyPlan;
import com.rubicell.dispatch.fleet.EnergyPlan.Goal;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Flow;
import com.rubicell.dispatch.fleet.LimitTiers;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.LimitedRows;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.fleet.UncontrolledHomes;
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
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Steps one region's {@link EnergyHistogram} through its levels, from the state at one journal
 * time. It copies that state, so it may pass to another thread, except for its methods about
 * groups. Its plans do not depend on the number of batteries. See journal/booked-energy.md.
 */
public final class EnergyProjection {
  private static final long JOULES_PER_WATT_HOUR = 3600;

  /** About 10 ms, for a re-split's plan on the node thread. 48 blocks need less than half. */
  private static final long MAX_RESPLIT_STEP_COUNT = 1_500_000;

  private final RegionBaseline baseline;

  /** The part of the baseline that moves the energy of the rows. */
  private final RegionBaseline rowBaseline;

  private final List<UncontrolledHomes> homesByTier;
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
  private final Map<Effort, Shortage> scheduledShortages = new EnumMap<>(Effort.class);

  /** The flows before the last candidate, which the plans of a search, and of later ones, share. */
  private @Nullable EnergyPlan prefixPlan;

  private long stepCount;

  /** The greatest linear program that a caller can wait for, in steps of about 7 ns. */
  public enum Effort {
    /** About 2 ms, for the node thread. */
    BOUNDED(300_000),

    /** About a second. */
    FULL(150_000_000);

    private final long maxStepCount;

    Effort(long maxStepCount) {
      this.maxStepCount = maxStepCount;
    }

    boolean allows(EnergyPlan plan) {
      return plan.estimateOptimizationSteps() <= maxStepCount;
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
    homesByTier =
        tiers.limits().stream()
            .map(limits -> new LimitedRegion(region, limits).findUncontrolledHomes())
            .toList();
    rowBaseline =
        baseline.deductHomes(
            new LimitedRegion(region, BatteryLimits.NONE).findUncontrolledAndOfflineHomes());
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
    presentEnergy.assignHomes(rows, stayingEnd, rowBaseline.measuredWatts());
    rowsBySource.forEach(
        (sourceIndex, sourceRows) ->
            deductAnySplit(
                presentEnergy, schedule.getLevels(sourceIndex), transferMillis, sourceRows));
    stepCount =
        600
            + 20L * arrivingEnd
            + limitedRows.getStepCount()
            + 3L * tiers.limits().size() * tiers.limits().getLast().offsets().length;
  }

  public int getRegionIndex() {
    return regionIndex;
  }

  public List<Level> getScheduledLevels() {
    return scheduledLevels;
  }

  public UncontrolledOutput estimateUncontrolledOutput(Span span) {
    return UncontrolledOutput.estimateOutput(
        homesByTier.get(tiers.tierSource().applyAsInt(span)), baseline, span);
  }

  /**
   * Returns the levels that the region would have with a new one, for which its batteries deliver
   * {@code profile}.
   */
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
  public long[] computeMissingWattHours(Effort effort) {
    return Arrays.stream(getScheduledShortage(effort).missingJoules())
        .map(joules -> Math.ceilDiv(joules, JOULES_PER_WATT_HOUR))
        .toArray();
  }

  /**
   * Returns the scheduled bookings that would lack more energy if the region had {@code newLevels},
   * with what each would then lack.
   */
  public List<EnergyDeficit> findIncreasedDeficits(List<Level> newLevels, Effort effort) {
    Shortage shortage = computeShortage(newLevels, effort, effort);
    List<EnergyDeficit> deficits = new ArrayList<>();
    if (shortage.sumMissingJoules() > 0) {
      Shortage increase = shortage.computeIncrease(mapScheduledShortage(newLevels, effort));
      for (int i = 0; i < newLevels.size(); i++) {
        Level level = newLevels.get(i);
        if (increase.missingJoules()[i] > 0
            && level.span().startMillis() > timeMillis
            && !level.isCandidate()) {
          deficits.add(
              new EnergyDeficit(
                  level.instructionIndex(),
                  regionIndex,
                  Math.ceilDiv(shortage.missingJoules()[i], JOULES_PER_WATT_HOUR)));
        }
      }
    }
    return deficits;
  }

  long sumLimitWatts(Direction direction, Span span) {
    return presentEnergy.sumLimitWatts(direction, selectRows(span));
  }

  /** Returns what {@code newLevels} lack beyond what they do in the schedule. */
  long sumIncreaseJoules(List<Level> newLevels, Effort effort) {
    Shortage shortage = computeShortage(newLevels, effort, Effort.FULL);
    return shortage.sumMissingJoules() == 0
        ? 0
        : shortage.computeIncrease(mapScheduledShortage(newLevels, Effort.FULL)).sumMissingJoules();
  }

  Shortage computeIncrease(EnergyPlan plan, List<Level> newLevels) {
    return Shortage.summarizePlan(plan, newLevels.size())
        .computeIncrease(mapScheduledShortage(newLevels, Effort.FULL));
  }

  EnergyPlan optimizePlan(EnergyPlan plan, List<Level> newLevels, Goal goal) {
    return countPlan(
        plan.optimize(mapScheduledShortage(newLevels, Effort.FULL).divideAmongFlows(plan), goal));
  }

  static int findCandidate(List<Flow> flows) {
    for (int index = 0; index < flows.size(); index++) {
      if (flows.get(index).kind() == Flow.Kind.CANDIDATE_LEVEL) {
        return index;
      }
    }
    return 0;
  }

  /** Two flows before the candidate are left out: a later start would lengthen a baseline. */
  EnergyPlan planPrefix(List<Flow> flows) {
    List<Flow> prefix = flows.subList(0, Math.max(0, findCandidate(flows) - 2));
    prefixPlan =
        prefixPlan != null && prefixPlan.isPrefixOf(prefix)
            ? prefixPlan.extend(prefix)
            : EnergyPlan.create(presentEnergy, prefix);
    stepCount += prefixPlan.getStepCount();
    return prefixPlan;
  }

  /** Adds the work of {@code plan} to {@link #getStepCount}, and returns it. */
  EnergyPlan countPlan(EnergyPlan plan) {
    stepCount += plan.getStepCount() + 60 + 3L * arrivingEnd;
    return plan;
  }

  /** Returns whether every level is delivered if the splits are ordered only after a time. */
  public boolean survivesAnySplit(long millis) {
    UsableEnergy energy = presentEnergy.createCopy();
    deductAnySplit(energy, scheduledLevels, timeMillis + millis, new Flow.Rows(0, stayingEnd));
    List<Flow> flows = listFlows(scheduledLevels);
    return !countPlan(EnergyPlan.createBounded(energy, flows, 0)).hasShortage();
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
        && countPlan(EnergyPlan.createBounded(presentEnergy, flows, 0)).hasShortage()) {
      UsableEnergy energy = presentEnergy.createCopy();
      addMargins(estimate, energy);
      var plan = EnergyPlan.createBounded(energy, flows, MAX_RESPLIT_STEP_COUNT);
      if (plan.getStepCount() + plan.estimateOptimizationSteps() <= MAX_RESPLIT_STEP_COUNT) {
        plan = improvePlan(plan);
      }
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

  /** Counts the energy within each battery's charge level too. Call it before any plan. */
  public void applyMargins(ChargeEstimate estimate) {
    addMargins(estimate, presentEnergy);
  }

  /** Divides the margins of each group's batteries among its rows, pro rata to their capacities. */
  private void addMargins(ChargeEstimate estimate, UsableEnergy energy) {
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
    for (int row = 0; row < stayingEnd; row++) {
      long[] sums = sumsByGroup.get(rows.get(row).groupKey());
      for (Direction direction : Direction.values()) {
        energy.deductJoules(
            direction,
            row,
            -Proportions.scaleValue(
                sums[direction.ordinal()], rows.get(row).capacityWattHours(), sums[2]));
        energy.ignoreSmallDeficit(direction, row);
      }
    }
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

  private Shortage getScheduledShortage(Effort effort) {
    return scheduledShortages.computeIfAbsent(
        effort,
        _ -> {
          EnergyPlan plan = countPlan(EnergyPlan.create(presentEnergy, listFlows(scheduledLevels)));
          return Shortage.summarizePlan(
              effort.allows(plan) ? improvePlan(plan) : plan, scheduledLevels.size());
        });
  }

  /** Returns {@code plan} unless the linear program finds one that lacks less. */
  private EnergyPlan improvePlan(EnergyPlan plan) {
    if (plan.isOptimal()) {
      return plan;
    }
    long[] excessJoules = plan.getFlows().stream().mapToLong(Flow::excessJoules).toArray();
    EnergyPlan optimum = countPlan(plan.optimize(excessJoules, Goal.DELIVER));
    return optimum.sumMissingJoules() < plan.sumMissingJoules() ? optimum : plan;
  }

  /**
   * Returns what each of {@code newLevels} may lack, as in the schedule, or 0 if it is not there.
   */
  private Shortage mapScheduledShortage(List<Level> newLevels, Effort effort) {
    Shortage old = getScheduledShortage(effort);
    Shortage mapped = Shortage.createEmpty(newLevels.size());
    for (int i = 0; i < newLevels.size(); i++) {
      int oldIndex = Schedule.findPosition(scheduledLevels, newLevels.get(i).span().startMillis());
      if (oldIndex < scheduledLevels.size()
          && scheduledLevels.get(oldIndex).instructionIndex()
              == newLevels.get(i).instructionIndex()) {
        mapped.missingJoules()[i] = addRoundingError(old.missingJoules()[oldIndex]);
        mapped.unreservedJoules()[i] = addRoundingError(old.unreservedJoules()[oldIndex]);
      }
    }
    return mapped;
  }

  /** A flow rounds each row's share by up to 1 J, and a new level adds up to two flows. */
  private long addRoundingError(long missingJoules) {
    return missingJoules == 0 ? 0 : missingJoules + 2L * arrivingEnd;
  }

  /** Returns a shortage of {@code newLevels} that exceeds the schedule's as little as possible. */
  private Shortage computeShortage(List<Level> newLevels, Effort effort, Effort scheduleEffort) {
    List<Flow> flows = listFlows(newLevels);
    EnergyPlan plan = countPlan(planPrefix(flows).extend(flows));
    Shortage shortage = Shortage.summarizePlan(plan, newLevels.size());
    if (plan.isOptimal() || !effort.allows(plan)) {
      return shortage;
    }
    Shortage allowed = mapScheduledShortage(newLevels, scheduleEffort);
    long increaseJoules = shortage.computeIncrease(allowed).sumMissingJoules();
    if (increaseJoules == 0) {
      return shortage;
    }
    EnergyPlan optimum = countPlan(plan.optimize(allowed.divideAmongFlows(plan), Goal.DELIVER));
    Shortage least = Shortage.summarizePlan(optimum, newLevels.size());
    return least.computeIncrease(allowed).sumMissingJoules() < increaseJoules ? least : shortage;
  }

  List<Flow> listFlows(List<Level> levels) {
    var flows = new FlowList(presentEnergy);
    long fromMillis = timeMillis;
    for (int i = 0; i < levels.size(); i++) {
      Span span = levels.get(i).span();
      if (fromMillis < span.startMillis()) {
        flows.addBaseline(
            rowBaseline, i, new Span(fromMillis, span.startMillis()), selectRows(span, 0));
      }
      flows.addLevel(
          deductUncontrolledOutput(levels.get(i)),
          i,
          new Span(timeMillis, Span.INFINITE_MILLIS),
          selectRows(span));
      fromMillis = Math.max(fromMillis, span.endMillis());
    }
    return flows.getFlows();
  }

  private Level deductUncontrolledOutput(Level level) {
    if (level.isCandidate()
        || (homesByTier.getLast().count() == 0 && homesByTier.getLast().offlineWatts() == 0)) {
      return level;
    }
    return new Level(
        level.regionIndex(),
        level.instructionIndex(),
        level.issuedAtMillis(),
        estimateUncontrolledOutput(level.span()).computeBatteryProfile(level.profile()),
        level.span(),
        level.setpointCount());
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
