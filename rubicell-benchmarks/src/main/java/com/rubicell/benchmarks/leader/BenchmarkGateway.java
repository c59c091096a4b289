package com.rubicell.benchmarks.leader;

import com.rubicell.model.csv.FleetRow;

/** A gateway of {@link LeaderBenchmark}. Call its methods on its node thread. */
interface BenchmarkGateway {
  /** Looks the battery up at the leader, adds it to the roster, and runs {@code onAttached}. */
  void attachBattery(FleetRow battery, Runnable onAttached);

  void detachAllBatteries();

  /** Returns the time since the latest usable grant was requested. */
  int getGrantAgeMillis();
}
