package com.rubicell.settlement.period;

import java.util.List;
import java.util.function.Function;

/** Applies a function to independent inputs on any threads. */
public interface ParallelMapper {
  /** Returns the results in input order. Of several failures it throws the first in that order. */
  <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> task);
}
