package com.rubicell.dispatch.fleet;

import com.rubicell.numeric.StorageProgram;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Changes the shares of a {@link ShareTable} by a linear program, which also finds the exchanges
 * that {@link AugmentingPaths} cannot. The table then replays them in integers, so an error of the
 * program can only leave energy missing.
 */
final class ShareOptimizer {
  /** Two more stores stand for what a flow lacks: within its allowance, and beyond it. */
  private static final int SHORTAGE_STORE_COUNT = 2;

  private final ShareTable table;
  private final List<Flow> flows;
  private final int rowCount;

  /**
   * By row, the last baseline that takes it to its end. Its state after that is not linear in its
   * earlier shares, so those stay as they are.
   */
  private final int[] saturationIndexes;

  ShareOptimizer(ShareTable table, List<Flow> flows) {
    this.table = table;
    this.flows = flows;
    rowCount = table.getRowCount();
    saturationIndexes = new int[rowCount];
    Arrays.fill(saturationIndexes, -1);
    for (int index = 0; index < flows.size(); index++) {
      for (int row = 0; row < rowCount && flows.get(index).isBaseline(); row++) {
        if (table.isSaturatedByBaseline(index, row)) {
          saturationIndexes[row] = index;
        }
      }
    }
  }

  static long estimateStepCount(List<Flow> flows, int rowCount) {
    return StorageProgram.estimateStepCount(
        (int) flows.stream().filter(flow -> !flow.isBaseline()).count(),
        rowCount + SHORTAGE_STORE_COUNT);
  }

  /** Minimizes the sum of {@code costs} times what each flow lacks beyond {@code allowedJoules}. */
  void optimizeShares(long[] allowedJoules, long[] costs) {
    int[] indexes =
        IntStream.range(0, flows.size()).filter(i -> !flows.get(i).isBaseline()).toArray();
    List<StorageProgram.Period> periods = new ArrayList<>();
    boolean releasesLosses = false;
    for (int index = 0; index < flows.size(); index++) {
      Flow flow = flows.get(index);
      if (flow.isBaseline()) {
        releasesLosses |=
            flow.kind() == Flow.Kind.IMPORTED_BASELINE && flow.direction() == Direction.EXPORT;
      } else {
        periods.add(createPeriod(index, releasesLosses, allowedJoules[index], costs[index]));
        releasesLosses = false;
      }
    }
    StorageProgram.Solution solution =
        new StorageProgram(periods, (int) UsableEnergy.deductLoss(100)).solve();
    table.addSteps(solution.stepCount());
    table.copySharedFlows(0);
    for (int i = 0; i < indexes.length; i++) {
      table.addToShares(indexes[i], solution.changes()[i]);
    }
    table.replayRows(IntStream.range(0, rowCount).toArray(), 0);
  }

  private StorageProgram.Period createPeriod(
      int index, boolean releasesLosses, long allowedJoules, long cost) {
    Flow flow = flows.get(index);
    int storeCount = rowCount + SHORTAGE_STORE_COUNT;
    long[] maxIncreases = new long[storeCount];
    long[] maxDecreases = new long[storeCount];
    long[] slacks = new long[storeCount];
    Arrays.fill(slacks, -1);
    for (int row = 0; row < rowCount; row++) {
      if (saturationIndexes[row] < index) {
        maxDecreases[row] = table.getShareJoules(index, row);
        maxIncreases[row] = table.getMaxShareJoules(index, row) - maxDecreases[row];
        slacks[row] = Math.max(0, table.getSlackJoules(flow.direction(), index, row));
      }
    }
    maxIncreases[rowCount] = allowedJoules;
    maxIncreases[rowCount + 1] = flow.joules() - allowedJoules;
    long[] costs = new long[storeCount];
    costs[rowCount + 1] = cost;
    return new StorageProgram.Period(
        flow.direction() == Direction.EXPORT,
        releasesLosses,
        table.getMissingJoules(index),
        maxIncreases,
        maxDecreases,
        slacks,
        costs);
  }
}
