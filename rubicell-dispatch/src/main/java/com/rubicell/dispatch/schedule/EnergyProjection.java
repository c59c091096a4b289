package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.EnergyHistogram;
import com.rubicell.dispatch.fleet.EnergyHistogram.Row;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Flow;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.fleet.SplitOrder;
import com.rubicell.dispatch.fleet.UsableEnergy;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Steps one region's {@link EnergyHistogram} through its levels, from the state at one journal
 * time. Its cost does not depend on the number of batteries. See journal/booked-energy.md.
 */
public final class EnergyProjection {
  private static final long JOULES_PER_WATT_HOUR = 3600;

  private final Schedule schedule;
  private final int regionIndex;
  private final long timeMillis;
  private final long transferMillis;

  /** Its rows are the batteries that will leave, those that stay, and those that will arrive. */
  private final UsableEnergy presentEnergy;

  private final int departingEnd;
  private final int stayingEnd;
  private final int arrivingEnd;
  private @Nullable Outcome scheduledOutcome;
  private long stepCount;
  private int maxOrderCount = SplitOrder.values().length;

  /**
   * What each level lacks if the splits follow {@code order}.
   *
   * @param missingJoules the energy that it will not move
   * @param unreservedJoules the part of that which it would also lack without power limits
   */
  private record Outcome(SplitOrder order, long[] missingJoules, long[] unreservedJoules) {
    long sumMissingJoules() {
      return Arrays.stream(missingJoules).sum();
    }

    long computeIncrease(Outcome allowed, int index) {
      return Math.max(
          0,
          Math.max(
              missingJoules[index] - allowed.missingJoules[index],
              unreservedJoules[index] - allowed.unreservedJoules[index]));
    }

    long sumIncrease(Outcome allowed) {
      long sum = 0;
      for (int i = 0; i < missingJoules.length; i++) {
        sum += computeIncrease(allowed, i);
      }
      return sum;
    }
  }

  /** A segment of a profile, with its power multiplied by {@code sign}. */
  private record Ramp(int sign, long firstWatts, long lastWatts, long millis) {
    long getPeakWatts() {
      return Math.max(firstWatts, lastWatts);
    }

    long computeJoulesAbove(long watts) {
      long high = getPeakWatts() - watts;
      long low = Math.min(firstWatts, lastWatts) - watts;
      return high <= 0
          ? 0
          : low >= 0
              ? Proportions.scaleValue(high + low, millis, 2000)
              : Proportions.scaleValue(
                  high, Proportions.scaleValue(millis, high, high - low), 2000);
    }
  }

  /** {@code transferMillis} is when the planned moves and retirements take effect. */
  public EnergyProjection(
      Fleet fleet,
      Schedule schedule,
      int regionIndex,
      ChargeOverrun overrun,
      long transferMillis,
      long timeMillis) {
    this.schedule = schedule;
    this.regionIndex = regionIndex;
    this.transferMillis = transferMillis;
    this.timeMillis = timeMillis;
    Region region = fleet.getRegion(regionIndex);
    List<Row> rows = region.listRows(destination -> destination != regionIndex);
    departingEnd = rows.size();
    rows.addAll(region.listRows(destination -> destination == regionIndex));
    stayingEnd = rows.size();
    Map<Integer, Flow.Rows> rowsBySource = new TreeMap<>();
    for (int sourceIndex : fleet.listSourceIndexes(regionIndex)) {
      int firstRow = rows.size();
      rows.addAll(fleet.getRegion(sourceIndex).listRows(i -> i == regionIndex));
      rowsBySource.put(sourceIndex, new Flow.Rows(firstRow, rows.size()));
    }
    arrivingEnd = rows.size();
    presentEnergy = UsableEnergy.createFromRows(rows, overrun);
    rowsBySource.forEach(
        (sourceIndex, sourceRows) ->
            deductAnySplit(presentEnergy, sourceIndex, transferMillis, sourceRows));
  }

  /** Returns the work so far, in steps of about 60 ns. */
  public long getStepCount() {
    return stepCount;
  }

  /** Quarters the greatest cost. A schedule that reverses may then seem to lack more energy. */
  public void limitToFirstOrder() {
    maxOrderCount = 1;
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
    Outcome outcome = findBestOutcome(newLevels, Outcome::sumMissingJoules);
    List<EnergyDeficit> deficits = new ArrayList<>();
    if (outcome.sumMissingJoules() > 0) {
      Outcome allowed = mapScheduledOutcome(newLevels);
      for (int i = 0; i < newLevels.size(); i++) {
        Level level = newLevels.get(i);
        if (outcome.computeIncrease(allowed, i) > 0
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
   * Returns the greatest power that a new level can hold for {@code fullPowerMillis} of {@code
   * span}, without taking energy from another. It cuts older ones until {@code cutEndMillis}.
   */
  public long computeCapacityWatts(
      Direction direction, Span span, int fullPowerMillis, long cutEndMillis) {
    long watts = presentEnergy.sumLimitWatts(direction, selectRows(span));
    for (int iteration = 0; watts > 0; iteration++) {
      Profile profile =
          Profile.createConstant(span.startMillis(), fullPowerMillis, direction.getSign() * watts);
      List<Level> levels =
          schedule.previewInsertion(
              Level.createCandidate(regionIndex, profile, span), cutEndMillis, timeMillis);
      Outcome allowed = mapScheduledOutcome(levels);
      long excessJoules =
          findBestOutcome(levels, outcome -> outcome.sumIncrease(allowed)).sumIncrease(allowed);
      if (excessJoules == 0) {
        return watts;
      }
      // Newton's method. In one direction, each joule less removes a joule of the excess, so one
      // step is exact. Otherwise it may remove less, and growing steps bound the iterations.
      long stepWatts = Proportions.scaleUp(excessJoules, 1000, fullPowerMillis);
      watts -= Math.min(watts, stepWatts) << Math.max(0, iteration - 2);
    }
    return 0;
  }

  /** Returns the order of splits in which the schedule lacks the least energy. */
  public SplitOrder getBestOrder() {
    return getScheduledOutcome().order();
  }

  /** Returns whether no level lacks more in the best order than in {@code order}. */
  public boolean isBestOrderNoWorseThan(SplitOrder order) {
    Outcome best = getScheduledOutcome();
    return order == best.order()
        || best.sumIncrease(followSchedule(presentEnergy.createCopy(), order)) == 0;
  }

  /** Returns whether every level is delivered if the splits follow an order only after a time. */
  public boolean survivesAnySplit(long millis, SplitOrder order) {
    UsableEnergy energy = presentEnergy.createCopy();
    deductAnySplit(energy, regionIndex, timeMillis + millis, new Flow.Rows(0, stayingEnd));
    return followSchedule(energy, order).sumMissingJoules() == 0;
  }

  /** Returns the index of the newest instruction in the schedule, or 0. */
  public long findNewestIndex() {
    return schedule.getLevels(regionIndex).stream()
        .mapToLong(Level::instructionIndex)
        .max()
        .orElse(0);
  }

  private Outcome followSchedule(UsableEnergy energy, SplitOrder order) {
    List<Level> levels = schedule.getLevels(regionIndex);
    return followFlows(energy, levels, listFlows(levels), order);
  }

  /** Deducts the most that the levels of a region can take from each of {@code rows}. */
  private void deductAnySplit(
      UsableEnergy energy, int sourceIndex, long untilMillis, Flow.Rows rows) {
    List<Flow> flows = new ArrayList<>();
    for (Level level : schedule.getLevels(sourceIndex)) {
      if (rows.end() == rows.first() || level.span().startMillis() >= untilMillis) {
        break;
      }
      addFlows(level, 0, untilMillis, rows, flows);
    }
    flows.forEach(energy::deductWorstCase);
  }

  private Outcome getScheduledOutcome() {
    if (scheduledOutcome == null) {
      scheduledOutcome =
          findBestOutcome(schedule.getLevels(regionIndex), Outcome::sumMissingJoules);
    }
    return scheduledOutcome;
  }

  /** Returns what each of {@code newLevels} lacks in the schedule, or 0 if it is not there. */
  private Outcome mapScheduledOutcome(List<Level> newLevels) {
    Outcome old = getScheduledOutcome();
    List<Level> oldLevels = schedule.getLevels(regionIndex);
    var mapped = new Outcome(old.order(), new long[newLevels.size()], new long[newLevels.size()]);
    for (int i = 0; i < newLevels.size(); i++) {
      int oldIndex = Schedule.findPosition(oldLevels, newLevels.get(i).span().startMillis());
      if (oldIndex < oldLevels.size()
          && oldLevels.get(oldIndex).instructionIndex() == newLevels.get(i).instructionIndex()) {
        mapped.missingJoules()[i] = old.missingJoules()[oldIndex];
        mapped.unreservedJoules()[i] = old.unreservedJoules()[oldIndex];
      }
    }
    return mapped;
  }

  /** Returns the outcome of the first order that has the least {@code cost}. */
  private Outcome findBestOutcome(List<Level> levels, ToLongFunction<Outcome> cost) {
    List<Flow> flows = listFlows(levels);
    boolean reverses =
        flows.stream().anyMatch(flow -> flow.direction() != flows.getFirst().direction());
    List<Outcome> outcomes = new ArrayList<>();
    for (SplitOrder order : SplitOrder.values()) {
      outcomes.add(followFlows(presentEnergy.createCopy(), levels, flows, order));
      if (!reverses
          || outcomes.size() == maxOrderCount
          || cost.applyAsLong(outcomes.getLast()) == 0) {
        break;
      }
    }
    return outcomes.stream().min(Comparator.comparingLong(cost)).orElseThrow();
  }

  private Outcome followFlows(
      UsableEnergy energy, List<Level> levels, List<Flow> flows, SplitOrder order) {
    stepCount += (flows.size() + 1) * (3L + arrivingEnd / 6);
    var outcome = new Outcome(order, new long[levels.size()], new long[levels.size()]);
    for (Flow flow : flows) {
      long missingJoules = energy.moveEnergy(flow, order.getPriority(flow.direction()));
      outcome.missingJoules()[flow.levelIndex()] += missingJoules;
      if (flow.excessJoules() > 0 && !levels.get(flow.levelIndex()).isCandidate()) {
        outcome.unreservedJoules()[flow.levelIndex()] += energy.reserveExcess(flow);
      }
    }
    return outcome;
  }

  private List<Flow> listFlows(List<Level> levels) {
    List<Flow> flows = new ArrayList<>();
    for (int i = 0; i < levels.size(); i++) {
      addFlows(levels.get(i), i, Span.INFINITE_MILLIS, selectRows(levels.get(i).span()), flows);
    }
    return flows;
  }

  /** A battery that leaves or arrives during a span does not count for it. */
  private Flow.Rows selectRows(Span span) {
    return new Flow.Rows(
        span.endMillis() <= transferMillis ? 0 : departingEnd,
        span.startMillis() >= transferMillis ? arrivingEnd : stayingEnd);
  }

  /** Adds a flow for each part of the level, until {@code untilMillis}, between two reversals. */
  private void addFlows(
      Level level, int levelIndex, long untilMillis, Flow.Rows rows, List<Flow> flows) {
    Profile profile = level.profile();
    long fromMillis = Math.max(timeMillis, level.span().startMillis());
    long toMillis = Math.min(untilMillis, level.span().endMillis());
    List<Ramp> ramps = new ArrayList<>();
    for (int point = 0; point + 1 < profile.watts().length; point++) {
      long lower = Math.max(fromMillis, profile.startMillis() + profile.offsetsMillis()[point]);
      long upper = Math.min(toMillis, profile.startMillis() + profile.offsetsMillis()[point + 1]);
      if (lower >= upper) {
        continue;
      }
      long first = profile.interpolateWatts(point, lower);
      long last = profile.interpolateWatts(point, upper);
      // A ramp through 0 W is in the flow that it ends, and in the one that it begins.
      for (int sign : first > 0 ? new int[] {1, -1} : new int[] {-1, 1}) {
        var ramp = new Ramp(sign, sign * first, sign * last, upper - lower);
        if (ramp.getPeakWatts() > 0) {
          if (!ramps.isEmpty() && ramps.getFirst().sign() != sign) {
            flows.add(createFlow(levelIndex, ramps, rows));
            ramps.clear();
          }
          ramps.add(ramp);
        }
      }
    }
    if (!ramps.isEmpty()) {
      flows.add(createFlow(levelIndex, ramps, rows));
    }
  }

  /** A split follows a ramp up to the sum of the power limits, and holds that sum above it. */
  private Flow createFlow(int levelIndex, List<Ramp> ramps, Flow.Rows rows) {
    Direction direction = ramps.getFirst().sign() > 0 ? Direction.EXPORT : Direction.IMPORT;
    long limitWatts = presentEnergy.sumLimitWatts(direction, rows);
    long peakWatts = 1;
    long joules = 0;
    long excessJoules = 0;
    for (Ramp ramp : ramps) {
      peakWatts = Math.max(peakWatts, Math.min(limitWatts, ramp.getPeakWatts()));
      joules += ramp.computeJoulesAbove(0);
      excessJoules += ramp.computeJoulesAbove(limitWatts);
    }
    return new Flow(
        levelIndex,
        direction,
        joules,
        excessJoules,
        Proportions.scaleUp(joules - excessJoules, 1000, peakWatts),
        rows);
  }
}
