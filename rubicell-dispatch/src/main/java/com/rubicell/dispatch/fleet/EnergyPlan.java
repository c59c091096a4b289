package com.rubicell.dispatch.fleet;

import java.util.List;

/**
 * Divides flows among rows in order of time, so that each lacks as little as the earlier ones
 * allow. A flow is first divided by time to go, which is optimal until the schedule reverses. What
 * it then lacks comes from exchanges of earlier shares. See journal/booked-energy.md.
 */
public final class EnergyPlan {
  private static final int MAX_ATTEMPT_COUNT = 6;

  /** Bounds an attempt in which paths pass a rounding error from one flow to another. */
  private static final int MAX_PATH_COUNT = 200;

  private final ShareTable table;
  private final long maxStepCount;
  private final long[] unreservedJoules;
  private long divisionStepCount;
  private boolean hasExchange;

  /**
   * After {@code maxStepCount} steps of about 7 ns for exchanges, it divides by time to go alone.
   */
  public EnergyPlan(UsableEnergy initialEnergy, List<Flow> flows, long maxStepCount) {
    this.maxStepCount = maxStepCount;
    table = new ShareTable(initialEnergy, flows);
    unreservedJoules = new long[flows.size()];
    boolean reverses = false;
    for (int index = 0; index < flows.size(); index++) {
      Flow flow = flows.get(index);
      reverses |= flow.isBaseline() || flow.direction() != flows.getFirst().direction();
      table.addNextFlow();
      divisionStepCount += 60 + 3L * table.getRowCount();
      if (reverses && canImprove(index, flow.excessJoules())) {
        reduceShortage(index, flow.excessJoules());
      }
      if (flow.kind() == Flow.Kind.SCHEDULED_LEVEL && flow.excessJoules() > 0) {
        unreservedJoules[index] = table.reserveExcess();
      }
    }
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

  public long getExchangeStepCount() {
    return table.getStepCount();
  }

  public long getStepCount() {
    return divisionStepCount + table.getStepCount();
  }

  private boolean canImprove(int index, long allowedJoules) {
    return table.getMissingJoules(index) > allowedJoules && table.getStepCount() < maxStepCount;
  }

  /**
   * An import needs room for its losses too, which a path accounts for only where it begins in that
   * import. So a path can leave an earlier flow short, and further paths repair that. If none does,
   * the next attempt bisects the gain.
   */
  private void reduceShortage(int last, long excessJoules) {
    table.replayRows();
    long targetJoules = excessJoules;
    for (int attempt = 0;
        attempt < MAX_ATTEMPT_COUNT && canImprove(last, targetJoules);
        attempt++) {
      ShareTable.Checkpoint checkpoint = table.createCheckpoint();
      long oldMissingJoules = table.getMissingJoules(last);
      long[] allowedJoules = checkpoint.missingJoules().clone();
      allowedJoules[last] = targetJoules;
      int shortIndex = augmentFlows(allowedJoules);
      long gainJoules = oldMissingJoules - table.getMissingJoules(last);
      if (shortIndex < last || gainJoules < 0) {
        table.restoreCheckpoint(checkpoint);
      } else {
        hasExchange |= gainJoules > 0;
        if (shortIndex == last) {
          return;
        }
      }
      targetJoules = Math.max(excessJoules, table.getMissingJoules(last) - gainJoules / 2);
    }
  }

  /** Returns the index of the first flow that still lacks more than is allowed, or the count. */
  private int augmentFlows(long[] allowedJoules) {
    var paths = new AugmentingPaths(table);
    int index = 0;
    for (int pathCount = 0; index < allowedJoules.length; ) {
      long joules = table.getMissingJoules(index) - allowedJoules[index];
      if (joules <= 0) {
        index++;
      } else if (pathCount++ < MAX_PATH_COUNT
          && table.getStepCount() < maxStepCount
          && paths.augmentFlow(index, joules)) {
        index = 0;
      } else {
        break;
      }
    }
    return index;
  }
}
