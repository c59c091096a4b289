package com.rubicell.dispatch;

import com.rubicell.model.dispatch.BatteryRating;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the greatest power that fits beside a schedule, by a linear program with a variable for
 * each battery and block. It shares no code with the projection.
 */
final class ExactOffer {
  /**
   * No watt-hour of a booking is given up for the offer's sake. Each import between them can
   * multiply its worth by 10.
   */
  private static final double BOOKING_WEIGHT = 1_000_000;

  private static final double EPSILON = 1e-7;

  /** The charge level is from 1 to 14, where the usable energy is linear. */
  record Battery(BatteryRating rating, int chargeLevel) {}

  record Block(double hours, long watts) {}

  private ExactOffer() {}

  /** Returns the magnitude of the greatest power of one block, up to its own {@code watts}. */
  static double computeWatts(List<Battery> batteries, List<Block> blocks, int offerIndex) {
    int blockCount = blocks.size();
    int variableCount = batteries.size() * blockCount;
    List<double[]> constraints = new ArrayList<>();
    double[] objective = new double[variableCount];
    for (int t = 0; t < blockCount; t++) {
      Block block = blocks.get(t);
      double[] total = new double[variableCount + 1];
      total[variableCount] = Math.abs(block.watts()) * block.hours();
      constraints.add(total);
      for (int b = 0; b < batteries.size(); b++) {
        Battery battery = batteries.get(b);
        total[b * blockCount + t] = 1;
        objective[b * blockCount + t] = t == offerIndex ? 1 : BOOKING_WEIGHT;
        double[] power = new double[variableCount + 1];
        power[b * blockCount + t] = 1;
        power[variableCount] =
            block.hours()
                * (block.watts() > 0
                    ? battery.rating().maxDischargeWatts()
                    : battery.rating().maxChargeWatts());
        constraints.add(power);
        constraints.add(createEnergyConstraint(battery, blocks, t, b * blockCount, variableCount));
      }
    }
    double[] solution = maximize(objective, constraints);
    double wattHours = 0;
    for (int b = 0; b < batteries.size(); b++) {
      wattHours += solution[b * blockCount + offerIndex];
    }
    return wattHours / blocks.get(offerIndex).hours();
  }

  /** An import stores 90%, but takes room for all of its energy until the next export. */
  private static double[] createEnergyConstraint(
      Battery battery, List<Block> blocks, int lastIndex, int firstVariable, int variableCount) {
    boolean isExport = blocks.get(lastIndex).watts() > 0;
    double[] row = new double[variableCount + 1];
    row[variableCount] =
        battery.rating().capacityWattHours()
            / 16.0
            * (isExport ? battery.chargeLevel() - 1 : 14 - battery.chargeLevel());
    boolean precedesExport = false;
    for (int t = lastIndex; t >= 0; t--) {
      precedesExport |= blocks.get(t).watts() > 0;
      double drain = blocks.get(t).watts() > 0 ? 1 : precedesExport ? -0.9 : -1;
      row[firstVariable + t] = isExport ? drain : -drain;
    }
    return row;
  }

  /** The simplex method with Bland's rule. A constraint ends with its bound, which is 0 or more. */
  private static double[] maximize(double[] objective, List<double[]> constraints) {
    int n = objective.length;
    int m = constraints.size();
    double[][] table = new double[m + 1][n + m + 1];
    int[] basis = new int[m];
    for (int i = 0; i < m; i++) {
      System.arraycopy(constraints.get(i), 0, table[i], 0, n);
      table[i][n + i] = 1;
      table[i][n + m] = constraints.get(i)[n];
      basis[i] = n + i;
    }
    System.arraycopy(objective, 0, table[m], 0, n);
    for (int column = 0; column < n + m; column++) {
      if (table[m][column] > EPSILON) {
        int row = selectPivotRow(table, basis, column);
        eliminateColumn(table, row, column);
        basis[row] = column;
        column = -1;
      }
    }
    double[] solution = new double[n + m];
    for (int i = 0; i < m; i++) {
      solution[basis[i]] = table[i][n + m];
    }
    return solution;
  }

  private static int selectPivotRow(double[][] table, int[] basis, int column) {
    int row = -1;
    double minRatio = Double.MAX_VALUE;
    for (int i = 0; i < basis.length; i++) {
      if (table[i][column] > EPSILON) {
        double ratio = table[i][table[i].length - 1] / table[i][column];
        if (ratio < minRatio - EPSILON || (ratio < minRatio + EPSILON && basis[i] < basis[row])) {
          minRatio = ratio;
          row = i;
        }
      }
    }
    return row;
  }

  private static void eliminateColumn(double[][] table, int row, int column) {
    double pivot = table[row][column];
    for (int j = 0; j < table[row].length; j++) {
      table[row][j] /= pivot;
    }
    for (int i = 0; i < table.length; i++) {
      double factor = table[i][column];
      for (int j = 0; i != row && factor != 0 && j < table[i].length; j++) {
        table[i][j] -= factor * table[row][j];
      }
    }
  }
}
