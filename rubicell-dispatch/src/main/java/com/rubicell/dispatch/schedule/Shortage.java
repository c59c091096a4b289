package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.fleet.EnergyPlan;
import com.rubicell.dispatch.fleet.Flow;
import java.util.Arrays;
import java.util.List;

/**
 * What each level of a region lacks.
 *
 * @param missingJoules the energy that it will not move
 * @param unreservedJoules the part of that which it would also lack without power limits
 */
record Shortage(long[] missingJoules, long[] unreservedJoules) {
  static Shortage createEmpty(int levelCount) {
    return new Shortage(new long[levelCount], new long[levelCount]);
  }

  static Shortage summarizePlan(EnergyPlan plan, int levelCount) {
    Shortage shortage = createEmpty(levelCount);
    for (int i = 0; i < plan.getFlows().size(); i++) {
      int levelIndex = plan.getFlows().get(i).levelIndex();
      shortage.missingJoules[levelIndex] += plan.getMissingJoules(i);
      shortage.unreservedJoules[levelIndex] += plan.getUnreservedJoules(i);
    }
    return shortage;
  }

  long sumMissingJoules() {
    return Arrays.stream(missingJoules).sum();
  }

  /** Returns a shortage in which each level lacks what it does here beyond {@code allowed}. */
  Shortage computeIncrease(Shortage allowed) {
    Shortage increase = createEmpty(missingJoules.length);
    Arrays.setAll(
        increase.missingJoules,
        i ->
            Math.max(
                Math.max(0, missingJoules[i] - allowed.missingJoules[i]),
                unreservedJoules[i] - allowed.unreservedJoules[i]));
    return increase;
  }

  /**
   * Divides each level's missing energy among its flows, first to those that lack any in a plan.
   */
  long[] divideAmongFlows(EnergyPlan plan) {
    List<Flow> flows = plan.getFlows();
    long[] remainingJoules = missingJoules.clone();
    long[] joules = new long[flows.size()];
    for (int pass = 0; pass < 2; pass++) {
      for (int i = 0; i < joules.length; i++) {
        Flow flow = flows.get(i);
        long maxJoules = pass == 0 || flow.isBaseline() ? plan.getMissingJoules(i) : flow.joules();
        long addedJoules = Math.min(maxJoules - joules[i], remainingJoules[flow.levelIndex()]);
        joules[i] += addedJoules;
        remainingJoules[flow.levelIndex()] -= addedJoules;
      }
    }
    return joules;
  }
}
