package com.rubicell.dispatch.split;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs independent iterations, in any order and on any threads, and returns when all are done. */
@FunctionalInterface
public interface ParallelLoop {
  ParallelLoop SEQUENTIAL =
      (iterationCount, body) -> IntStream.range(0, iterationCount).forEach(body);

  /** Below this, waking other threads costs more than it saves. */
  int MIN_PARALLEL_BATTERY_COUNT = 150_000;

  void runIterations(int iterationCount, IntConsumer body);

  /** Returns the loop for a pass over this many batteries or setpoints. */
  default ParallelLoop selectFor(long batteryCount) {
    return batteryCount >= MIN_PARALLEL_BATTERY_COUNT ? this : SEQUENTIAL;
  }
}
