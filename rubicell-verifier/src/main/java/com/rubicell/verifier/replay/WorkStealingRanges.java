package com.rubicell.verifier.replay;

/** Gives each worker consecutive indexes, and then half of the longest range that remains. */
final class WorkStealingRanges {
  static final int NO_INDEX = -1;

  private final int[] nextIndexes;
  private final int[] endIndexes;

  WorkStealingRanges(int indexCount, int workerCount) {
    nextIndexes = new int[workerCount];
    endIndexes = new int[workerCount];
    for (int worker = 0; worker < workerCount; worker++) {
      nextIndexes[worker] = (int) ((long) indexCount * worker / workerCount);
      endIndexes[worker] = (int) (indexCount * (worker + 1L) / workerCount);
    }
  }

  /** Returns an index that no call has returned, or {@link #NO_INDEX} if there is none. */
  synchronized int claimIndex(int worker) {
    if (countRemaining(worker) == 0) {
      int victim = worker;
      for (int other = 0; other < nextIndexes.length; other++) {
        victim = countRemaining(other) > countRemaining(victim) ? other : victim;
      }
      if (victim == worker) {
        return NO_INDEX;
      }
      endIndexes[worker] = endIndexes[victim];
      nextIndexes[worker] = nextIndexes[victim] + countRemaining(victim) / 2;
      endIndexes[victim] = nextIndexes[worker];
    }
    return nextIndexes[worker]++;
  }

  private int countRemaining(int worker) {
    return endIndexes[worker] - nextIndexes[worker];
  }
}
