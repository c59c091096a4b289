package com.rubicell.loadtest.bench;

import java.util.List;

/**
 * How a benchmark runs its cluster.
 *
 * @param fieldArguments the options of {@code simulate fleet} for links, batteries and firmware
 * @param gatewayCount the number of gateways, or 0 for as many as the fleet needs
 * @param shardCount the number of metering shards, or 0 for as many as the fleet needs
 * @param electionTimeoutMillis the dispatch election timeout, or 0 for the cluster's default
 */
public record BenchmarkOptions(
    int periodSeconds,
    int warmUpSeconds,
    boolean isPlaintext,
    boolean hasLinkDelay,
    List<String> fieldArguments,
    int gatewayCount,
    int shardCount,
    int electionTimeoutMillis) {
  public BenchmarkOptions {
    if (periodSeconds < 1 || 1_800 % periodSeconds != 0) {
      throw new IllegalArgumentException(
          "the period must divide 1800 s, but was " + periodSeconds + " s");
    }
    if (warmUpSeconds < 0) {
      throw new IllegalArgumentException(
          "the warm-up must not be negative, but was " + warmUpSeconds + " s");
    }
  }
}
