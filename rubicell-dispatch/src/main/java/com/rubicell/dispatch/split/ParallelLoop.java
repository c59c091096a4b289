package com.rubicell.dispatch.split;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs independent iterations, in any order and on any threads, and returns when all are done. */
@FunctionalInterface
public interface ParallelLoop {
  ParallelLoop SEQUENTIAL =
      (iterationCount, body) -> IntStream.range(0, iterationCount).forEach(body);

  void runIterations(int iterationCount, IntConsumer body);
}
