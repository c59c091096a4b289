package com.rubicell.settlement.period;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs independent tasks on any threads. */
public interface ParallelMapper {
  /** Returns the results in input order. Of several failures it throws the first in that order. */
  <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> task);

  /** Starts a task that only reads. The returned supplier waits for its result. */
  <R> Supplier<R> startTask(Supplier<R> task);
}
