package com.rubicell.simulation;

import com.rubicell.protocol.ClusterSettings;
import com.rubicell.testkit.Simulation;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What all parts of one seeded run share. */
record RunContext(
    Scenario scenario,
    Simulation simulation,
    AtomicReference<ClusterSettings> currentSettings,
    int firstAlgorithmVersion,
    boolean hasHomes,
    boolean changesVoters,
    Statistics statistics,
    boolean printsTrace) {
  /** The barrier assumes that two monotonic clocks differ by at most 1/512. */
  private static final int MAX_DRIFT_PPM = 900;

  /** Returns the settings, whose epoch a restore changes. */
  ClusterSettings settings() {
    return Objects.requireNonNull(currentSettings.get());
  }

  void traceEvent(Supplier<String> description) {
    if (printsTrace) {
      System.out.printf(Locale.ROOT, "%11.6f %s%n", getNowNanos() / 1e9, description.get());
    }
  }

  RandomGenerator getRandom() {
    return simulation.getRandom();
  }

  long getNowNanos() {
    return simulation.getElapsedNanos();
  }

  boolean drawBoolean(double probability) {
    return getRandom().nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(getRandom().nextInt(elements.size()));
  }

  /** Draws a duration that is about uniform on a logarithmic scale, from 0 to {@code maxMillis}. */
  long drawDurationNanos(long maxMillis) {
    return getRandom().nextLong(TimeUnit.MILLISECONDS.toNanos(maxMillis) >> getRandom().nextInt(6));
  }

  int drawDriftPpm() {
    return getRandom().nextInt(-1, 2) * MAX_DRIFT_PPM;
  }

  /** Runs {@code task} after {@link #drawDurationNanos}. */
  void scheduleWithin(long maxMillis, Runnable task) {
    simulation.schedule(drawDurationNanos(maxMillis), task);
  }
}
