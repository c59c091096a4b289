package com.rubicell.numeric;

import java.util.Arrays;

/**
 * Solves the linear system of one interior-point iteration. A store's variable in a period is its
 * cumulative discharge, so its matrix has at most two entries left of the diagonal: the previous
 * period, and the anchor. Eliminating the stores leaves one dense matrix over the periods. All
 * two-dimensional arrays are by period and store, so that the inner loops are vectorized.
 */
final class NewtonSystem {
  /**
   * The dense matrix is singular near the optimum of a degenerate program. A smaller pivot is
   * rounding noise, and its multiplier is left unchanged.
   */
  private static final double MIN_RELATIVE_PIVOT = 1e-14;

  private final int periodCount;
  private final int storeCount;
  private final int[] anchors;
  private final double anchorGain;
  private final double[][] inversePivots;
  private final double[][] previousFactors;
  private final double[][] anchorFactors;
  private final double[][] choleskyFactor;
  private final double[][] correction;

  // Rows of each store's inverse.
  private double[][] inverseRow;
  private double[][] previousInverseRow;
  private final double[][] anchorInverseRow;

  /**
   * Period 0 stands for the initial state, whose variables are 0. The state constraint of period
   * {@code t} is on its variable less {@code anchorGain} times that of {@code anchors[t]}.
   * Consecutive periods share an anchor, which directly precedes them, or have the anchor 0.
   */
  NewtonSystem(int[] anchors, double anchorGain, int storeCount) {
    this.anchors = anchors;
    this.anchorGain = anchorGain;
    this.storeCount = storeCount;
    periodCount = anchors.length;
    inversePivots = createTable();
    previousFactors = createTable();
    anchorFactors = createTable();
    correction = createTable();
    inverseRow = createTable();
    previousInverseRow = createTable();
    anchorInverseRow = createTable();
    choleskyFactor = new double[periodCount][periodCount];
  }

  double[][] createTable() {
    return new double[periodCount][storeCount];
  }

  /** Takes the weights of the squares of each period's step and of its state constraint. */
  void factorize(double[][] stepWeights, double[][] stateWeights) {
    eliminatePeriods(stepWeights, stateWeights);
    sumInverses();
    for (int t = 1; t < periodCount; t++) {
      double[] row = choleskyFactor[t];
      double minPivot = MIN_RELATIVE_PIVOT * row[t];
      for (int j = 1; j <= t; j++) {
        double value = row[j];
        for (int k = 1; k < j; k++) {
          value -= row[k] * choleskyFactor[j][k];
        }
        row[j] =
            j < t
                ? value / choleskyFactor[j][j]
                : value > minPivot ? Math.sqrt(value) : Double.POSITIVE_INFINITY;
      }
    }
  }

  /** The star-mesh transform only adds positive terms, so weights of any size lose no precision. */
  private void eliminatePeriods(double[][] stepWeights, double[][] stateWeights) {
    double[] ownWeights = new double[storeCount];
    double[] anchoredWeights = new double[storeCount];
    double[] anchorWeights = new double[storeCount];
    for (int t = periodCount - 1; t > 0; t--) {
      double[] steps = stepWeights[t];
      double[] states = stateWeights[t];
      double gain = anchors[t] == 0 ? 0 : anchorGain;
      for (int s = 0; s < storeCount; s++) {
        double anchored = anchoredWeights[s] + states[s];
        double inversePivot = 1 / (ownWeights[s] + anchored + steps[s]);
        inversePivots[t][s] = inversePivot;
        previousFactors[t][s] = steps[s] * inversePivot;
        anchorFactors[t][s] = gain * anchored * inversePivot;
        anchorWeights[s] += gain * gain * anchored * ownWeights[s] * inversePivot;
        ownWeights[s] *= steps[s] * inversePivot;
        anchoredWeights[s] = anchored * steps[s] * inversePivot;
      }
      if (anchors[t] == 0 || anchors[t] == t - 1) {
        for (int s = 0; s < storeCount; s++) {
          ownWeights[s] += (1 - gain) * (1 - gain) * anchoredWeights[s] + anchorWeights[s];
        }
        Arrays.fill(anchoredWeights, 0);
        Arrays.fill(anchorWeights, 0);
      }
    }
  }

  /** Each row of an inverse follows from those of the previous period and of the anchor. */
  private void sumInverses() {
    for (int t = 1; t < periodCount; t++) {
      double[][] unusedRow = previousInverseRow;
      previousInverseRow = inverseRow;
      inverseRow = unusedRow;
      int anchor = anchors[t];
      for (int j = 1; j < t; j++) {
        if (anchor == t - 1) {
          System.arraycopy(previousInverseRow[j], 0, anchorInverseRow[j], 0, storeCount);
        }
        combineRows(t, previousInverseRow[j], anchorInverseRow[j], inverseRow[j]);
        choleskyFactor[t][j] = sumValues(inverseRow[j]);
      }
      combineRows(t, inverseRow[t - 1], inverseRow[anchor], inverseRow[t]);
      for (int s = 0; s < storeCount; s++) {
        inverseRow[t][s] += inversePivots[t][s];
      }
      choleskyFactor[t][t] = sumValues(inverseRow[t]);
      System.arraycopy(inverseRow[anchor], 0, anchorInverseRow[t], 0, storeCount);
    }
  }

  private void combineRows(int t, double[] previousValues, double[] anchorValues, double[] result) {
    double[] previous = previousFactors[t];
    double[] anchored = anchorFactors[t];
    for (int s = 0; s < result.length; s++) {
      result[s] = previous[s] * previousValues[s] + anchored[s] * anchorValues[s];
    }
  }

  /**
   * Replaces the right-hand side {@code values} by the solution whose periods have {@code sums},
   * and returns the multipliers of those sums.
   */
  double[] solve(double[][] values, double[] sums) {
    solveStores(values);
    double[] multipliers = new double[periodCount];
    for (int t = 1; t < periodCount; t++) {
      double value = sumValues(values[t]) - sums[t];
      for (int j = 1; j < t; j++) {
        value -= choleskyFactor[t][j] * multipliers[j];
      }
      multipliers[t] = value / choleskyFactor[t][t];
    }
    for (int t = periodCount - 1; t > 0; t--) {
      for (int j = t + 1; j < periodCount; j++) {
        multipliers[t] -= choleskyFactor[j][t] * multipliers[j];
      }
      multipliers[t] /= choleskyFactor[t][t];
      Arrays.fill(correction[t], multipliers[t]);
    }
    solveStores(correction);
    for (int t = 1; t < periodCount; t++) {
      addMultiple(values[t], -1, correction[t]);
    }
    return multipliers;
  }

  private void solveStores(double[][] values) {
    for (int t = periodCount - 1; t > 0; t--) {
      addProducts(values[t - 1], previousFactors[t], values[t]);
      addProducts(values[anchors[t]], anchorFactors[t], values[t]);
    }
    Arrays.fill(values[0], 0);
    for (int t = 1; t < periodCount; t++) {
      double[] row = values[t];
      for (int s = 0; s < storeCount; s++) {
        row[s] *= inversePivots[t][s];
      }
      addProducts(row, previousFactors[t], values[t - 1]);
      addProducts(row, anchorFactors[t], values[anchors[t]]);
    }
  }

  private static void addProducts(double[] sums, double[] factors, double[] values) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] += factors[i] * values[i];
    }
  }

  static void addMultiple(double[] sums, double factor, double[] values) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] += factor * values[i];
    }
  }

  /** Four partial sums hide the latency of an addition. */
  static double sumValues(double[] values) {
    double first = 0;
    double second = 0;
    double third = 0;
    double fourth = 0;
    int i = 0;
    for (; i + 3 < values.length; i += 4) {
      first += values[i];
      second += values[i + 1];
      third += values[i + 2];
      fourth += values[i + 3];
    }
    for (; i < values.length; i++) {
      first += values[i];
    }
    return first + second + third + fourth;
  }
}
