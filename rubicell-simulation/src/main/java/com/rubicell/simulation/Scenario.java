package com.rubicell.simulation;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * What a seed does between the start of its cluster and the final checks. docs/testing.md has the
 * details.
 */
enum Scenario {
  RANDOM_FAULTS(12),
  RESTRICTIONS(2),
  RESTORE(1),
  HELD_FAULT(3),
  LONG_OUTAGE(1),
  CLOCK_STEP(1);

  private static final List<Scenario> CYCLE =
      Arrays.stream(values())
          .flatMap(scenario -> Collections.nCopies(scenario.seedsPerCycle, scenario).stream())
          .toList();

  private final int seedsPerCycle;

  Scenario(int seedsPerCycle) {
    this.seedsPerCycle = seedsPerCycle;
  }

  boolean checksLiveness() {
    return this != RANDOM_FAULTS && this != RESTRICTIONS && this != RESTORE;
  }

  static Scenario forSeed(long seed) {
    return CYCLE.get(Math.floorMod(seed, CYCLE.size()));
  }
}
