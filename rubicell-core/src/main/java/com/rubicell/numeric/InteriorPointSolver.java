package com.rubicell.numeric;

import com.rubicell.numeric.StorageProgram.Period;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Mehrotra's predictor-corrector method for one {@link StorageProgram}. Energies are scaled by the
 * greatest period's range, and costs by the greatest cost. Periods count from 1.
 */
final class InteriorPointSolver {
  private static final int MAX_ITERATION_COUNT = 60;

  /** In units of the least cost that is not 0. */
  private static final double MAX_GAP = 1e-5;

  private static final double MAX_ABSOLUTE_GAP = 1e-8;
  private static final double MAX_INFEASIBILITY = 1e-10;

  /** A step with a greater error has lost its precision, so the last iterate is the result. */
  private static final double MAX_SUM_ERROR = 1e-8;

  /** The part of the way to the boundary that a step takes. */
  private static final double STEP_FRACTION = 0.995;

  /** The weight of a step whose bounds are both 0. */
  private static final double FIXED_WEIGHT = 1e40;

  private final List<Period> periods;
  private final int storeCount;
  private final double storedPart;
  private final double energyUnit;
  private final double maxGap;
  private final NewtonSystem system;

  /** For each period: the increase, the decrease and the state. */
  private final List<InequalityBlock> blocks = new ArrayList<>();

  private final double[][] fixedWeights;
  private final double[][] stepWeights;
  private final double[][] stateWeights;
  private final double[][] costs;
  private final double[][] variables;
  private final double[][] variableSteps;
  private final double[] sums;
  private final double[] sumMultipliers;
  private double[] sumMultiplierSteps = {};
  private int inequalityCount;
  private double primalLength;
  private double dualLength;

  InteriorPointSolver(StorageProgram program) {
    periods = program.periods();
    storeCount = periods.getFirst().costs().length;
    storedPart = program.storedPercent() / 100.0;
    long maxRange = 1;
    long minCost = Long.MAX_VALUE;
    long maxCost = 1;
    int[] anchors = new int[periods.size() + 1];
    for (int t = 1; t < anchors.length; t++) {
      Period period = periods.get(t - 1);
      if (!period.isDischarge()) {
        boolean isFirstCharge =
            period.releasesLosses() || t == 1 || periods.get(t - 2).isDischarge();
        anchors[t] = isFirstCharge ? t - 1 : anchors[t - 1];
      }
      for (int s = 0; s < storeCount; s++) {
        maxRange = Math.max(maxRange, period.maxIncreases()[s] + period.maxDecreases()[s]);
        long cost = Math.abs(period.costs()[s]);
        minCost = cost == 0 ? minCost : Math.min(minCost, cost);
        maxCost = Math.max(maxCost, cost);
      }
    }
    energyUnit = (double) maxRange;
    maxGap = Math.min(MAX_ABSOLUTE_GAP, MAX_GAP * minCost / maxCost);
    system = new NewtonSystem(anchors, 1 - storedPart, storeCount);
    fixedWeights = system.createTable();
    stepWeights = system.createTable();
    stateWeights = system.createTable();
    costs = system.createTable();
    variables = system.createTable();
    variableSteps = system.createTable();
    sums = new double[anchors.length];
    sumMultipliers = new double[anchors.length];
    for (int t = 1; t < anchors.length; t++) {
      addPeriod(t, anchors[t], (double) maxCost);
    }
  }

  static long countIterationSteps(int periodCount, int storeCount) {
    return (long) periodCount * (storeCount + 16) * (100 + periodCount) / 16
        + (long) periodCount * periodCount * periodCount / 40;
  }

  /** Returns the change of a variable for each unit that a store moves in period {@code t}. */
  private double getScale(int t) {
    return (periods.get(t - 1).isDischarge() ? 1 : -storedPart) / energyUnit;
  }

  private void addPeriod(int t, int anchor, double costUnit) {
    Period period = periods.get(t - 1);
    double sign = Math.signum(getScale(t));
    double scale = Math.abs(getScale(t));
    var increase = new InequalityBlock(t, t - 1, sign, 1, storeCount);
    var decrease = new InequalityBlock(t, t - 1, -sign, 1, storeCount);
    var state = new InequalityBlock(t, anchor, sign, 1 - storedPart, storeCount);
    blocks.addAll(List.of(increase, decrease, state));
    sums[t] = sums[t - 1] + sign * scale * period.totalChange();
    double product = 0.01 / storeCount;
    for (int s = 0; s < storeCount; s++) {
      double range = scale * (period.maxIncreases()[s] + period.maxDecreases()[s]);
      if (range == 0) {
        fixedWeights[t][s] = FIXED_WEIGHT;
        continue;
      }
      double minSlack = Math.max(0.5 * range, 0.1 / storeCount);
      increase.activate(s, scale * period.maxIncreases()[s], minSlack, product);
      decrease.activate(s, scale * period.maxDecreases()[s], minSlack, product);
      inequalityCount += 2;
      if (period.slacks()[s] >= 0) {
        state.activate(s, scale * period.slacks()[s], minSlack, product);
        inequalityCount++;
      }
      double cost = period.costs()[s] / costUnit / (getScale(t) * energyUnit);
      costs[t][s] += cost;
      costs[t - 1][s] -= cost;
    }
  }

  StorageProgram.Solution solve() {
    int iterationCount = 0;
    double gap = computeGap();
    double infeasibility = 1;
    while (iterationCount < MAX_ITERATION_COUNT
        && (gap > maxGap || infeasibility > MAX_INFEASIBILITY)) {
      iterationCount++;
      factorizeSystem();
      computeSteps(1);
      double product = Math.pow(computeGap() / gap, 3) * gap / inequalityCount;
      blocks.forEach(block -> block.setTargets(product));
      computeSteps(STEP_FRACTION);
      gap = computeGap();
      if (!Double.isFinite(gap) || computeSumError() > infeasibility + MAX_SUM_ERROR) {
        break;
      }
      applySteps();
      infeasibility *= 1 - primalLength;
    }
    long[][] changes = new long[periods.size()][storeCount];
    for (int t = 1; t < variables.length; t++) {
      for (int s = 0; s < storeCount; s++) {
        changes[t - 1][s] = Math.round((variables[t][s] - variables[t - 1][s]) / getScale(t));
      }
    }
    return new StorageProgram.Solution(
        changes, iterationCount * countIterationSteps(periods.size(), storeCount));
  }

  private void factorizeSystem() {
    for (int t = 1; t < variables.length; t++) {
      System.arraycopy(fixedWeights[t], 0, stepWeights[t], 0, storeCount);
      Arrays.fill(stateWeights[t], 0);
      blocks.get(3 * t - 3).addWeights(stepWeights[t]);
      blocks.get(3 * t - 2).addWeights(stepWeights[t]);
      blocks.get(3 * t - 1).addWeights(stateWeights[t]);
    }
    system.factorize(stepWeights, stateWeights);
  }

  private void computeSteps(double fraction) {
    double[] missingSums = new double[sums.length];
    for (int t = 1; t < variables.length; t++) {
      Arrays.fill(variableSteps[t], -sumMultipliers[t]);
      NewtonSystem.addMultiple(variableSteps[t], -1, costs[t]);
      missingSums[t] = sums[t] - NewtonSystem.sumValues(variables[t]);
    }
    blocks.forEach(block -> block.addRightHandSide(variableSteps));
    sumMultiplierSteps = system.solve(variableSteps, missingSums);
    primalLength = 1 / fraction;
    dualLength = 1 / fraction;
    for (InequalityBlock block : blocks) {
      block.computeSteps(variableSteps);
      primalLength = block.limitPrimalLength(primalLength);
      dualLength = block.limitDualLength(dualLength);
    }
    primalLength *= fraction;
    dualLength *= fraction;
  }

  /** Returns the greatest error of a period's sum after a whole step. */
  private double computeSumError() {
    double error = 0;
    for (int t = 1; t < variables.length; t++) {
      double sum = NewtonSystem.sumValues(variables[t]) + NewtonSystem.sumValues(variableSteps[t]);
      error = Math.max(error, Math.abs(sum - sums[t]));
    }
    return error;
  }

  private double computeGap() {
    double gap = 0;
    for (InequalityBlock block : blocks) {
      gap += block.computeGap(primalLength, dualLength);
    }
    return gap;
  }

  private void applySteps() {
    blocks.forEach(block -> block.applySteps(primalLength, dualLength));
    NewtonSystem.addMultiple(sumMultipliers, dualLength, sumMultiplierSteps);
    for (int t = 1; t < variables.length; t++) {
      NewtonSystem.addMultiple(variables[t], primalLength, variableSteps[t]);
    }
  }
}
