package com.rubicell.dispatch.fleet;

import java.util.List;

/**
 * Divides flows among rows in order of time, so that each lacks as little as the earlier ones
 * allow. A flow is first divided by time to go, which is optimal until the schedule reverses. What
 * it then lacks comes from exchanges of earlier shares. See journal/booked-energy.md.
 */
public final class EnergyPlan {
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final int NO_FLOW = -1;

  /** Bounds an attempt in which paths pass a rounding error from one flow to another. */
  private static final int MAX_PATH_COUNT = 600;

  private final List<Flow> flows;
  private final ShareTable table;
  private final long maxStepCount;
  private final long[] unreservedJoules;
  private long divisionStepCount;
  private boolean hasExchange;
  private boolean isOptimal = true;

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
    plan.divideFlows(deferredIndex);
    return plan;
  }

  /** Returns whether no other division gives the deferred flow more. False means that it may. */
  public boolean isOptimal() {
    return isOptimal;
  }

  private void divideFlows(int deferredIndex) {
    boolean reverses = reverses(flows.subList(0, table.getFlowCount()));
    for (int index = table.getFlowCount(); index < flows.size(); index++) {
      Flow flow = flows.get(index);
      reverses |= flow.isBaseline() || flow.direction() != flows.getFirst().direction();
      table.addNextFlow(index == deferredIndex);
      divisionStepCount += 60 + 3L * table.getRowCount();
      if (reverses && index != deferredIndex && canImprove(index, flow.excessJoules())) {
        reduceShortage(index, flow.excessJoules());
      }
      if (flow.kind() == Flow.Kind.SCHEDULED_LEVEL && flow.excessJoules() > 0) {
        unreservedJoules[index] = table.reserveExcess();
      }
    }
    if (deferredIndex != NO_FLOW) {
      isOptimal = true;
      reduceShortage(deferredIndex, 0);
    }
  }

  /** Returns whether exchanges can improve on the division by time to go. */
  public static boolean reverses(List<Flow> flows) {
    return flows.stream()
        .anyMatch(flow -> flow.isBaseline() || flow.direction() != flows.getFirst().direction());
  }

  /** Returns the energy that a flow will not move. */
  public long getMissingJoules(int flowIndex) {
    return table.getMissingJoules(flowIndex);
  }

  /** Returns the part of a flow's excess that it would also lack without power limits. */
  public long getUnreservedJoules(int flowIndex) {
    return unreservedJoules[flowIndex];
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
    table.replayRows();
    long targetJoules = excessJoules;
    for (int attempt = 0;
        attempt < MAX_ATTEMPT_COUNT && canImprove(targetIndex, targetJoules);
        attempt++) {
      ShareTable.Checkpoint checkpoint = table.createCheckpoint();
      long oldMissingJoules = table.getMissingJoules(targetIndex);
      long[] allowedJoules = checkpoint.missingJoules().clone();
      allowedJoules[targetIndex] = targetJoules;
      int shortIndex = augmentFlows(allowedJoules, targetIndex);
      long gainJoules = oldMissingJoules - table.getMissingJoules(targetIndex);
      if ((shortIndex != targetIndex && shortIndex != NO_FLOW) || gainJoules < 0) {
        table.restoreCheckpoint(checkpoint);
        isOptimal = false;
      } else {
        hasExchange |= gainJoules > 0;
        if (shortIndex == targetIndex) {
          return;
        }
      }
      targetJoules = Math.max(excessJoules, table.getMissingJoules(targetIndex) - gainJoules / 2);
    }
  }

  /** Returns the index of a flow that still lacks more than is allowed, or {@link #NO_FLOW}. */
  private int augmentFlows(long[] allowedJoules, int targetIndex) {
    var paths = new AugmentingPaths(table);
    for (int pathCount = 0; ; pathCount++) {
      int index = findShortFlow(allowedJoules, targetIndex);
      if (index == NO_FLOW
          || pathCount == MAX_PATH_COUNT
          || table.getStepCount() >= maxStepCount
          || !paths.augmentFlow(index, table.getMissingJoules(index) - allowedJoules[index])) {
        isOptimal &= !paths.hasMetFullRow() && pathCount < MAX_PATH_COUNT;
        return index;
      }
    }
  }

  /** The flow {@code targetIndex} comes last. */
  private int findShortFlow(long[] allowedJoules, int targetIndex) {
    for (int index = 0; index < allowedJoules.length; index++) {
      if (index != targetIndex && table.getMissingJoules(index) > allowedJoules[index]) {
        return index;
      }
    }
    return table.getMissingJoules(targetIndex) > allowedJoules[targetIndex] ? targetIndex : NO_FLOW;
  }
}
