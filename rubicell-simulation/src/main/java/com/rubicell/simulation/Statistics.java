package com.rubicell.simulation;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Counts of injected faults and checked operations, which show what a run exercised. */
final class Statistics {
  private final Map<String, Long> countByName = new TreeMap<>();

  void incrementCount(String name) {
    addCount(name, 1);
  }

  void addCount(String name, long count) {
    countByName.merge(name, count, Long::sum);
  }

  Map<String, Long> getCounts() {
    return Collections.unmodifiableMap(countByName);
  }
}
