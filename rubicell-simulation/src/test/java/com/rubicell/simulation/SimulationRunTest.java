package com.rubicell.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.settlement.Ruleset;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulationRunTest {
  private static final int SEED_COUNT = 60;

  @Test
  void promisesHoldUnderFaults() {
    var totals = new Statistics();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      runSeed(seed).statistics().getCounts().forEach(totals::addCount);
    }
    // Whether a seed's own change of algorithm ever takes effect depends on its timing.
    for (int version = 2; version <= Ruleset.GbBalancing.NEWEST_VERSION; version++) {
      var run = new SimulationRun(/* seed= */ version, /* printsTrace= */ false);
      run.runToCompletion(Optional.of(new Ruleset.GbBalancing(version, 5_000_000, 2)));
      run.getContext().statistics().getCounts().forEach(totals::addCount);
    }
    for (String name :
        List.of(
            "outcomes: accepted",
            "outcomes: pending",
            "outcomes: no_quorum",
            "setpoints: applied",
            "setpoints: expired",
            "readings acknowledged",
            "snapshots restored: dispatch",
            "snapshots restored: metering",
            "stops on a disk error",
            "attachments: through a hub",
            "restores: from a minority",
            "clock steps on a majority",
            "instructions applied through a lasting fault",
            "corrections",
            "bundles verified: gb-balancing/2",
            "bundles verified: pay-as-instructed/1",
            "bundles verified: pay-as-instructed/2",
            "bundles verified: pay-as-instructed/3",
            "bundles verified: pay-as-instructed/4",
            "bundles verified: pay-as-instructed/5",
            "bundles verified: gb-balancing/3",
            "bundles verified: gb-balancing/4")) {
      assertTrue(totals.getCounts().containsKey(name), "no seed exercised " + name);
    }
  }

  @Test
  void sameSeedGivesSameTrace() {
    Set<Long> traceHashes = new HashSet<>();
    for (long seed = 1; seed <= 5; seed++) {
      long expectedHash = runSeed(seed).simulation().getTraceHash();
      assertEquals(expectedHash, runSeed(seed).simulation().getTraceHash(), "seed=" + seed);
      assertTrue(traceHashes.add(expectedHash), "seed=" + seed + " repeats another seed's trace");
    }
  }

  @Test
  void leaderWithACostOfComputationAcknowledgesInTimeThroughASiteLoss() {
    long busyPercent =
        SiteLossRun.runSeed(1).get("site losses: sum of the leaders' busy percentages");
    assertTrue(busyPercent > 0, "computation took no simulated time");
  }

  private static RunContext runSeed(long seed) {
    var run = new SimulationRun(seed, /* printsTrace= */ false);
    assertDoesNotThrow(
        () -> run.runToCompletion(),
        "reproduce with: bin/simulate-faults --seeds 1 --trace --first-seed " + seed);
    return run.getContext();
  }
}
