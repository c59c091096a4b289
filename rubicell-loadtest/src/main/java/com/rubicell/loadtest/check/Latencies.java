package com.rubicell.loadtest.check;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.HdrHistogram.Histogram;

/** A distribution of durations, with three significant digits and an exact maximum. */
final class Latencies {
  private final Histogram micros = new Histogram(3);
  private long maxMicros;

  void recordNanos(long nanos) {
    micros.recordValue(Math.max(0, nanos / 1_000));
    maxMicros = Math.max(maxMicros, nanos / 1_000);
  }

  long getSampleCount() {
    return micros.getTotalCount();
  }

  void addAll(Latencies other) {
    micros.add(other.micros);
    maxMicros = Math.max(maxMicros, other.maxMicros);
  }

  /** Returns {@code p50}, {@code p99} and {@code max} in milliseconds. */
  ObjectNode toJson() {
    return JsonNodeFactory.instance
        .objectNode()
        .put("p50", getPercentileMillis(50))
        .put("p99", getPercentileMillis(99))
        .put("max", getPercentileMillis(100));
  }

  private double getPercentileMillis(double percentile) {
    return Math.min(maxMicros, micros.getValueAtPercentile(percentile)) / 1e3;
  }
}
