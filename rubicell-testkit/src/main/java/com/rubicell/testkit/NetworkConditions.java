package com.rubicell.testkit;

import java.time.Duration;

/**
 * How a {@link SimulatedNetwork} treats each message. Messages of one source, destination and lane
 * arrive in order, except for reordered messages and duplicates.
 *
 * @param maxReorderDelay the largest additional delay of a reordered message or a duplicate
 */
public record NetworkConditions(
    Duration minDelay,
    Duration maxDelay,
    double lossProbability,
    double duplicateProbability,
    double reorderProbability,
    Duration maxReorderDelay) {
  /** A local network without faults. */
  public static final NetworkConditions RELIABLE =
      new NetworkConditions(
          Duration.ofNanos(100_000), Duration.ofNanos(500_000), 0, 0, 0, Duration.ZERO);

  /** Loses, duplicates and reorders 5% of messages each. */
  public static final NetworkConditions FAULTY =
      new NetworkConditions(
          Duration.ofNanos(100_000),
          Duration.ofMillis(3),
          0.05,
          0.05,
          0.05,
          Duration.ofMillis(200));
}
