package com.rubicell.numeric;

import java.util.List;

/**
 * A linear program that changes what stores discharge or charge in consecutive periods, so that
 * each period's changes have a given sum, at the least cost. See journal/booked-energy.md.
 *
 * @param storedPercent how much of a charge can be discharged again
 */
public record StorageProgram(List<Period> periods, int storedPercent) {
  /**
   * One period. Its arrays are by store, and in its own direction.
   *
   * @param releasesLosses whether the losses of earlier charges become room before it. They do
   *     after every discharge
   * @param slacks what a store can still move after the period, or a negative value for no limit
   * @param costs of each unit of change
   */
  public record Period(
      boolean isDischarge,
      boolean releasesLosses,
      long totalChange,
      long[] maxIncreases,
      long[] maxDecreases,
      long[] slacks,
      long[] costs) {}

  /**
   * The result.
   *
   * @param changes by period and store
   * @param stepCount the work, in steps of about 7 ns
   */
  public record Solution(long[][] changes, long stepCount) {}

  /** Returns the usual work of {@link #solve}. */
  public static long estimateStepCount(int periodCount, int storeCount) {
    return 20 * InteriorPointSolver.countIterationSteps(periodCount, storeCount);
  }

  /**
   * Returns changes that are feasible to about 10^-9 of the greatest period's range, if the program
   * is feasible, and arbitrary ones otherwise.
   */
  public Solution solve() {
    return new InteriorPointSolver(this).solve();
  }
}
