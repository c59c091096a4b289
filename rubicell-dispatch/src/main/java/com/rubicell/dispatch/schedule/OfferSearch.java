package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.EnergyPlan;
import com.rubicell.dispatch.fleet.EnergyPlan.Goal;
import com.rubicell.dispatch.fleet.Flow;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.dispatch.Span;
import java.util.List;
import java.util.Optional;

/**
 * Finds the powers that a new level can hold in one direction, for {@code fullPowerMillis} of a
 * span, without taking energy from another level. All powers are magnitudes.
 */
public final class OfferSearch {
  /** A plan of a schedule that is sold to the last joule is slow, so a long one keeps a margin. */
  private static final int MAX_EXACT_FLOW_COUNT = 8;

  private static final int MARGIN_DIVISOR = 500;

  /** The linear program is skipped if it could add at most this part of an offer. */
  private static final int MAX_GAIN_DIVISOR = 16;

  private static final int PROBE_DIVISOR = 100;
  private static final int BISECTION_COUNT = 6;

  /** Covers the linear program's error, and the rounding of its shares. */
  private static final int ERROR_DIVISOR = 10_000;

  private final EnergyProjection projection;
  private final Direction direction;
  private final Span span;
  private final int fullPowerMillis;
  private final long limitWatts;

  /** The levels with the candidate at {@link #limitWatts}. */
  private List<Level> levels = List.of();

  private int flowIndex;
  private boolean reverses;

  /** The plan of the last maximum, if the other levels may need the candidate. */
  private Optional<EnergyPlan> dependentPlan = Optional.empty();

  public OfferSearch(
      EnergyProjection projection, Direction direction, Span span, int fullPowerMillis) {
    this.projection = projection;
    this.direction = direction;
    this.span = span;
    this.fullPowerMillis = fullPowerMillis;
    limitWatts = projection.sumLimitWatts(direction, span);
  }

  public boolean canHoldWatts(long watts) {
    return sumIncreaseJoules(watts, Effort.FULL) == 0;
  }

  /**
   * Returns the greatest power, or 0 if none fits. It may stop at a lower one that is at least
   * {@code sufficientWatts}.
   */
  public long computeMaxWatts(long sufficientWatts) {
    if (limitWatts == 0) {
      return 0;
    }
    levels = insertCandidate(limitWatts);
    List<Flow> flows = projection.listFlows(levels);
    reverses = EnergyPlan.reverses(flows);
    if (!reverses) {
      return searchDownwards(limitWatts, Effort.FULL);
    }
    // Planning the candidate after all other levels finds its greatest power in one plan.
    flowIndex = EnergyProjection.findCandidate(flows);
    EnergyPlan plan =
        projection.countPlan(projection.planPrefix(flows).extendWithDeferredFlow(flows, flowIndex));
    boolean servesOthers = servesOthers(plan);
    if (!servesOthers && plan.isOptimal() && lacksOwnDirection(plan)) {
      return 0;
    }
    dependentPlan = servesOthers ? Optional.empty() : Optional.of(plan);
    if (!servesOthers && sumIncreaseJoules(limitWatts, Effort.BOUNDED) == 0) {
      return limitWatts;
    }
    long pathWatts = servesOthers ? computeOfferWatts(plan) : 0;
    if (pathWatts >= Math.min(limitWatts, sufficientWatts) && isConfirmed(plan, pathWatts)) {
      return pathWatts;
    }
    long watts = pathWatts;
    boolean isNearOptimum =
        servesOthers
            && (pathWatts >= limitWatts - limitWatts / MAX_GAIN_DIVISOR
                || plan.getMaxGainJoules()
                    <= pathWatts / MAX_GAIN_DIVISOR * fullPowerMillis / 1000);
    if (!isNearOptimum && Effort.FULL.allows(plan)) {
      EnergyPlan optimum = projection.optimizePlan(plan, levels, Goal.MAXIMIZE);
      if (servesOthers(optimum)) {
        dependentPlan = dependentPlan.map(_ -> optimum);
        watts =
            computeOfferWatts(optimum) > addProbeStep(watts) ? computeOfferWatts(optimum) : watts;
      }
    }
    return isExact(plan) ? watts : adjustLocalOptimum(plan, pathWatts, watts);
  }

  private static long addProbeStep(long watts) {
    return watts + watts / PROBE_DIVISOR + 1;
  }

  private static boolean isExact(EnergyPlan plan) {
    return plan.isLinear() && Effort.FULL.allows(plan);
  }

  private boolean isConfirmed(EnergyPlan plan, long watts) {
    return watts == 0 || isExact(plan) || sumIncreaseJoules(watts, Effort.BOUNDED) == 0;
  }

  /**
   * Once the candidate is booked, the flows are planned in order of time, which may find more or
   * less than {@code watts}. The result is at least {@code pathWatts} if that is confirmed.
   */
  private long adjustLocalOptimum(EnergyPlan plan, long pathWatts, long watts) {
    long probeWatts = addProbeStep(watts);
    if (plan.getFlows().stream().anyMatch(Flow::isBaseline) || !Effort.FULL.allows(plan)) {
      if (watts == 0) {
        return searchDownwards(limitWatts, Effort.BOUNDED);
      } else if (probeWatts <= limitWatts && sumIncreaseJoules(probeWatts, Effort.BOUNDED) == 0) {
        return Math.max(probeWatts, searchDownwards(limitWatts, Effort.BOUNDED));
      }
    }
    long foundWatts = searchDownwards(watts, Effort.FULL);
    return foundWatts < pathWatts && isConfirmed(plan, pathWatts) ? pathWatts : foundWatts;
  }

  /** Returns the least power that the other levels need. Call it after {@link #computeMaxWatts}. */
  public long computeMinWatts(long maxWatts) {
    if (maxWatts == 0 || dependentPlan.isEmpty()) {
      return 0;
    }
    if (Effort.FULL.allows(dependentPlan.get())) {
      EnergyPlan optimum = projection.optimizePlan(dependentPlan.get(), levels, Goal.MINIMIZE);
      long watts = optimum.movesNothing(flowIndex) ? 0 : computeHeldWatts(optimum) + 1;
      watts = Math.min(maxWatts, watts + watts / ERROR_DIVISOR);
      if (servesOthers(optimum) && (dependentPlan.get().isLinear() || canHoldWatts(watts))) {
        return watts;
      }
    }
    long lowerWatts = 0;
    long watts = sumIncreaseJoules(0, Effort.BOUNDED) == 0 ? 0 : maxWatts;
    for (int i = 0; i < BISECTION_COUNT && lowerWatts + 1 < watts; i++) {
      long probeWatts = (lowerWatts + watts) / 2;
      if (sumIncreaseJoules(probeWatts, Effort.BOUNDED) == 0) {
        watts = probeWatts;
      } else {
        lowerWatts = probeWatts;
      }
    }
    return watts;
  }

  private boolean servesOthers(EnergyPlan plan) {
    long ownJoules = plan.getMissingJoules(flowIndex);
    return plan.sumMissingJoules() == ownJoules
        || projection.computeIncrease(plan, levels).sumMissingJoules() <= ownJoules;
  }

  /** More power in a direction cannot supply a level that lacks energy in that direction. */
  private boolean lacksOwnDirection(EnergyPlan plan) {
    long[] joules = projection.computeIncrease(plan, levels).missingJoules();
    int candidateIndex = plan.getFlows().get(flowIndex).levelIndex();
    for (int i = 0; i < plan.getFlows().size(); i++) {
      Flow flow = plan.getFlows().get(i);
      if (flow.levelIndex() != candidateIndex
          && joules[flow.levelIndex()] > 0
          && plan.getMissingJoules(i) > 0) {
        return flow.direction() == direction;
      }
    }
    return false;
  }

  private long computeHeldWatts(EnergyPlan plan) {
    return Math.max(
        0,
        limitWatts - Proportions.scaleUp(plan.getMissingJoules(flowIndex), 1000, fullPowerMillis));
  }

  private long computeOfferWatts(EnergyPlan plan) {
    long watts = computeHeldWatts(plan);
    if (watts < limitWatts && plan.getFlows().size() > MAX_EXACT_FLOW_COUNT) {
      return watts - watts / MARGIN_DIVISOR;
    }
    return watts < limitWatts && plan.isApproximate()
        ? watts - Math.ceilDiv(watts, ERROR_DIVISOR)
        : watts;
  }

  private long searchDownwards(long maxWatts, Effort effort) {
    long watts = maxWatts;
    long upperWatts = 0;
    for (int iteration = 0; watts > 0; iteration++) {
      long joules = sumIncreaseJoules(watts, effort);
      if (joules == 0) {
        break;
      }
      // Newton's method. In one direction, each joule less removes a joule of the increase, so one
      // step is exact. Otherwise it may remove less, and growing steps bound the iterations.
      long stepWatts = Proportions.scaleUp(joules, 1000, fullPowerMillis);
      upperWatts = reverses ? watts : 0;
      watts = Math.max(0, watts - (Math.min(watts, stepWatts) << Math.max(0, iteration - 2)));
    }
    // After exchanges, a joule less may also remove more, so the last step may have been too long.
    for (int i = 0; i < BISECTION_COUNT && watts + watts / 32 + 1 < upperWatts; i++) {
      long probeWatts = i == 0 ? watts + watts / 32 + 1 : (watts + upperWatts) / 2;
      if (sumIncreaseJoules(probeWatts, effort) == 0) {
        watts = probeWatts;
      } else {
        upperWatts = probeWatts;
      }
    }
    return watts;
  }

  private long sumIncreaseJoules(long watts, Effort effort) {
    return projection.sumIncreaseJoules(insertCandidate(watts), effort);
  }

  private List<Level> insertCandidate(long watts) {
    return projection.previewInsertion(
        Profile.createConstant(span.startMillis(), fullPowerMillis, direction.getSign() * watts),
        span);
  }
}
