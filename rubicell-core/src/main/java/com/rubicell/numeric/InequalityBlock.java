package com.rubicell.numeric;

import java.util.Arrays;

/**
 * One inequality for each store: {@code sign * (z[period] - gain * z[otherPeriod]) <= bound}, with
 * its slack and multiplier. An inactive one keeps the multiplier 0.
 */
final class InequalityBlock {
  private final int period;
  private final int otherPeriod;
  private final double sign;
  private final double gain;

  /** 1 for an active inequality, and 0 otherwise. */
  private final double[] masks;

  private final double[] slacks;
  private final double[] inverseSlacks;
  private final double[] multipliers;
  private final double[] slackSteps;
  private final double[] multiplierSteps;

  /** What the slack exceeds the inequality's own by. */
  private final double[] residuals;

  /** The product of slack and multiplier at which the next step aims. */
  private final double[] targets;

  InequalityBlock(int period, int otherPeriod, double sign, double gain, int storeCount) {
    this.period = period;
    this.otherPeriod = otherPeriod;
    this.sign = sign;
    this.gain = gain;
    masks = new double[storeCount];
    slacks = new double[storeCount];
    inverseSlacks = new double[storeCount];
    multipliers = new double[storeCount];
    slackSteps = new double[storeCount];
    multiplierSteps = new double[storeCount];
    residuals = new double[storeCount];
    targets = new double[storeCount];
    Arrays.fill(slacks, 1);
  }

  /** The variables start at 0. */
  void activate(int store, double bound, double minSlack, double product) {
    masks[store] = 1;
    slacks[store] = Math.max(bound, minSlack);
    residuals[store] = slacks[store] - bound;
    multipliers[store] = product / slacks[store];
  }

  /** Begins an iteration, whose first step aims at products of 0. */
  void addWeights(double[] weights) {
    for (int s = 0; s < weights.length; s++) {
      inverseSlacks[s] = 1 / slacks[s];
      weights[s] += multipliers[s] * inverseSlacks[s];
    }
    Arrays.fill(targets, 0);
  }

  /** Aims at {@code product}, and corrects the second-order error of the last computed step. */
  void setTargets(double product) {
    for (int s = 0; s < targets.length; s++) {
      targets[s] = masks[s] * product - slackSteps[s] * multiplierSteps[s];
    }
  }

  void addRightHandSide(double[][] values) {
    double[] own = values[period];
    double[] other = values[otherPeriod];
    for (int s = 0; s < own.length; s++) {
      double value = sign * (targets[s] + multipliers[s] * residuals[s]) * inverseSlacks[s];
      own[s] -= value;
      other[s] += gain * value;
    }
  }

  void computeSteps(double[][] variableSteps) {
    double[] own = variableSteps[period];
    double[] other = variableSteps[otherPeriod];
    for (int s = 0; s < own.length; s++) {
      slackSteps[s] = masks[s] * (-residuals[s] - sign * (own[s] - gain * other[s]));
    }
    for (int s = 0; s < own.length; s++) {
      multiplierSteps[s] =
          (targets[s] - multipliers[s] * slackSteps[s]) * inverseSlacks[s] - multipliers[s];
    }
  }

  double limitPrimalLength(double length) {
    return limitLength(length, slacks, slackSteps);
  }

  double limitDualLength(double length) {
    return limitLength(length, multipliers, multiplierSteps);
  }

  private static double limitLength(double maxLength, double[] values, double[] steps) {
    double length = maxLength;
    for (int s = 0; s < values.length; s++) {
      if (values[s] + length * steps[s] < 0) {
        length = -values[s] / steps[s];
      }
    }
    return length;
  }

  /** Returns the duality gap after steps of these lengths. */
  double computeGap(double primalLength, double dualLength) {
    double gap = 0;
    for (int s = 0; s < slacks.length; s++) {
      gap +=
          (slacks[s] + primalLength * slackSteps[s])
              * (multipliers[s] + dualLength * multiplierSteps[s]);
    }
    return gap;
  }

  void applySteps(double primalLength, double dualLength) {
    NewtonSystem.addMultiple(slacks, primalLength, slackSteps);
    NewtonSystem.addMultiple(multipliers, dualLength, multiplierSteps);
    NewtonSystem.addMultiple(residuals, -primalLength, residuals);
  }
}
