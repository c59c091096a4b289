package com.rubicell.dispatch.fleet;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides flows among rows in order of time, so that each lacks as little as the earlier ones
 * allow. A flow is first divided by time to go, which is optimal until the schedule reverses. What
 * it then lacks comes from exchanges of earlier shares, which {@link #optimize} completes. See
 * journal/booked-energy.md.
 */
public final class EnergyPlan {
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final int NO_FLOW = -1;

  /** Bounds an attempt in which paths pass a rounding error from one flow to another. */
  private static final int MAX_PATH_COUNT = 600;

  /**
   * A flow's cost of a missing joule, where that of the candidate is 1. Through the losses of
   * imports, that joule can give the candidate thousands.
   */
  private static final long FLOW_COST = 50_000;

  /** The linear program's error is far below this part of the greatest flow. */
  private static final long TOLERANCE_DIVISOR = 10_000_000;

  private final List<Flow> flows;
  private final ShareTable table;
  private final long maxStepCount;
  private final long[] unreservedJoules;
  private long divisionStepCount;
  private boolean hasExchange;
  private boolean isOptimal = true;

  /** What {@link #optimize} allowed each flow to lack, or empty. */
  private long[] allowedJoules = {};

  private long toleranceJoules;
  private long blockedJoules;

  /** What {@link #optimize} does with the candidate's flow, once the others lack the least. */
  public enum Goal {
    /** It counts as any other flow. */
    DELIVER,
    MAXIMIZE,
    MINIMIZE
  }

  /** Divides all flows, at any cost. */
  public static EnergyPlan create(UsableEnergy initialEnergy, List<Flow> flows) {
    return createBounded(initialEnergy, flows, Long.MAX_VALUE);
  }

  /**
   * After {@code maxStepCount} steps of about 7 ns for exchanges, it divides by time to go alone.
   */
  public static EnergyPlan createBounded(
      UsableEnergy initialEnergy, List<Flow> flows, long maxStepCount) {
    var plan = new EnergyPlan(flows, new ShareTable(initialEnergy, flows), maxStepCount);
    plan.divideFlows(NO_FLOW);
    return plan;
  }

  private EnergyPlan(List<Flow> flows, ShareTable table, long maxStepCount) {
    this.flows = flows;
    this.table = table;
    this.maxStepCount = maxStepCount;
    unreservedJoules = new long[flows.size()];
  }

  public boolean isPrefixOf(List<Flow> otherFlows) {
    return flows.size() <= otherFlows.size() && flows.equals(otherFlows.subList(0, flows.size()));
  }

  /**
   * Returns what {@link #create} would, for flows of which this plan {@link #isPrefixOf is a
   * prefix}.
   */
  public EnergyPlan extend(List<Flow> allFlows) {
    return extendWithDeferredFlow(allFlows, NO_FLOW);
  }

  /** As {@link #extend}, but the new flow {@code deferredIndex} gets only what the others leave. */
  public EnergyPlan extendWithDeferredFlow(List<Flow> allFlows, int deferredIndex) {
    var plan = new EnergyPlan(allFlows, table.createContinuation(allFlows), maxStepCount);
    System.arraycopy(unreservedJoules, 0, plan.unreservedJoules, 0, flows.size());
    plan.hasExchange = hasExchange;
    plan.isOptimal = isOptimal;
    plan.divideFlows(deferredIndex);
    return plan;
  }

  /** Returns whether no other division gives a flow more. False means that one may. */
  public boolean isOptimal() {
    return isOptimal;
  }

  /** Returns about the most that {@link #optimize} can add to the deferred flow. */
  public long getMaxGainJoules() {
    return blockedJoules;
  }

  /**
   * Returns whether {@link #optimize} finds the global optimum. A row below its usable range is a
   * fixed charge, and a baseline stops at a row's end, so neither is linear.
   */
  public boolean isLinear() {
    return !table.hasNegativeRow() && flows.stream().noneMatch(Flow::isBaseline);
  }

  /** Returns the usual steps of {@link #optimize}. */
  public long estimateOptimizationSteps() {
    return ShareOptimizer.estimateStepCount(flows, table.getRowCount());
  }

  /**
   * Returns a plan in which the flows lack the least beyond {@code newAllowedJoules}, and earlier
   * flows come first.
   */
  public EnergyPlan optimize(long[] newAllowedJoules, Goal goal) {
    EnergyPlan plan = extend(flows);
    long[] costs = new long[flows.size()];
    for (int index = 0; index < costs.length; index++) {
      Flow flow = flows.get(index);
      costs[index] =
          flow.kind() != Flow.Kind.CANDIDATE_LEVEL || goal == Goal.DELIVER
              ? 2 * FLOW_COST - FLOW_COST * index / costs.length
              : goal == Goal.MAXIMIZE ? 1 : -1;
      plan.toleranceJoules =
          Math.max(plan.toleranceJoules, flow.isBaseline() ? 0 : flow.joules() / TOLERANCE_DIVISOR);
    }
    // Rounding takes up to a joule from a row in each flow, but those errors mostly cancel.
    plan.toleranceJoules += 4L * table.getRowCount() + costs.length;
    plan.allowedJoules = newAllowedJoules;
    plan.hasExchange = true;
    new ShareOptimizer(plan.table, flows).optimizeShares(newAllowedJoules, costs);
    return plan;
  }

  private void divideFlows(int deferredIndex) {
    boolean reverses = reverses(flows.subList(0, table.getFlowCount()));
    for (int index = table.getFlowCount(); index < flows.size(); index++) {
      Flow flow = flows.get(index);
      reverses |= flow.isBaseline() || flow.direction() != flows.getFirst().direction();
      table.addNextFlow(index == deferredIndex);
      divisionStepCount += 60 + 3L * table.getRowCount();
      if (reverses
          && index != deferredIndex
          && table.getMissingJoules(index) > flow.excessJoules()) {
        reduceShortage(index, flow.excessJoules());
      }
      if (flow.kind() == Flow.Kind.SCHEDULED_LEVEL && flow.excessJoules() > 0) {
        unreservedJoules[index] = table.reserveExcess();
      }
    }
    if (deferredIndex != NO_FLOW) {
      reduceShortage(deferredIndex, 0);
    }
  }

  /** Returns whether exchanges can improve on the division by time to go. */
  public static boolean reverses(List<Flow> flows) {
    return flows.stream()
        .anyMatch(flow -> flow.isBaseline() || flow.direction() != flows.getFirst().direction());
  }

  /** Returns the energy that a flow will not move, without the error of {@link #optimize}. */
  public long getMissingJoules(int flowIndex) {
    long joules = table.getMissingJoules(flowIndex);
    return isApproximate() && joules <= allowedJoules[flowIndex] + toleranceJoules
        ? Math.min(joules, allowedJoules[flowIndex])
        : joules;
  }

  public long sumMissingJoules() {
    return IntStream.range(0, flows.size()).mapToLong(this::getMissingJoules).sum();
  }

  public boolean hasShortage() {
    return sumMissingJoules() > 0;
  }

  /** Returns the part of a flow's excess that it would also lack without power limits. */
  public long getUnreservedJoules(int flowIndex) {
    return unreservedJoules[flowIndex];
  }

  /** Returns whether it comes from {@link #optimize}. */
  public boolean isApproximate() {
    return allowedJoules.length > 0;
  }

  public boolean movesNothing(int flowIndex) {
    return flows.get(flowIndex).joules() - table.getMissingJoules(flowIndex) <= toleranceJoules;
  }

  public List<Flow> getFlows() {
    return flows;
  }

  public long getShareJoules(int flowIndex, int row) {
    return table.getShareJoules(flowIndex, row);
  }

  /** Returns whether any share differs from the division by time to go. */
  public boolean hasExchange() {
    return hasExchange;
  }

  public long getStepCount() {
    return divisionStepCount + table.getStepCount();
  }

  private boolean canImprove(int index, long allowedJoules) {
    return table.getMissingJoules(index) > allowedJoules && table.getStepCount() < maxStepCount;
  }

  /**
   * An import needs room for its losses too, which a path accounts for only where it begins in that
   * import. So a path can leave another flow short, and further paths repair that. If none does,
   * the next attempt bisects the gain.
   */
  private void reduceShortage(int targetIndex, long excessJoules) {
    if (table.getStepCount() < maxStepCount) {
      table.replayRows();
    }
    long targetJoules = excessJoules;
    boolean isMinimumCut = false;
    blockedJoules = Long.MAX_VALUE;
    for (int attempt = 0;
        attempt < MAX_ATTEMPT_COUNT && canImprove(targetIndex, targetJoules);
        attempt++) {
      ShareTable.Checkpoint checkpoint = table.createCheckpoint();
      long oldMissingJoules = table.getMissingJoules(targetIndex);
      long[] maxMissingJoules = checkpoint.missingJoules().clone();
      maxMissingJoules[targetIndex] = targetJoules;
      var paths = new AugmentingPaths(table);
      int shortIndex = augmentFlows(paths, maxMissingJoules, targetIndex);
      long gainJoules = oldMissingJoules - table.getMissingJoules(targetIndex);
      if ((shortIndex != targetIndex && shortIndex != NO_FLOW) || gainJoules < 0) {
        table.restoreCheckpoint(checkpoint);
      } else {
        hasExchange |= gainJoules > 0;
        if (shortIndex == targetIndex) {
          isMinimumCut = paths.hasFoundMinimumCut();
          blockedJoules = paths.getBlockedJoules();
          break;
        }
      }
      targetJoules = Math.max(excessJoules, table.getMissingJoules(targetIndex) - gainJoules / 2);
    }
    isOptimal &= isMinimumCut || table.getMissingJoules(targetIndex) <= excessJoules;
  }

  /** Returns the index of a flow that still lacks more than is allowed, or {@link #NO_FLOW}. */
  private int augmentFlows(AugmentingPaths paths, long[] maxMissingJoules, int targetIndex) {
    for (int pathCount = 0; ; pathCount++) {
      int index = findShortFlow(maxMissingJoules, targetIndex);
      if (index == NO_FLOW
          || pathCount == MAX_PATH_COUNT
          || table.getStepCount() >= maxStepCount
          || !paths.augmentFlow(index, table.getMissingJoules(index) - maxMissingJoules[index])) {
        return index;
      }
    }
  }

  /** The flow {@code targetIndex} comes last. */
  private int findShortFlow(long[] maxMissingJoules, int targetIndex) {
    for (int index = 0; index < maxMissingJoules.length; index++) {
      if (index != targetIndex && table.getMissingJoules(index) > maxMissingJoules[index]) {
        return index;
      }
    }
    return table.getMissingJoules(targetIndex) > maxMissingJoules[targetIndex]
        ? targetIndex
        : NO_FLOW;
  }
}
