package com.rubicell.benchmarks.delivery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The time of each acknowledgement, and its floor: the rest of the longest round trip, without
 * jitter, of the setpoints that were in flight in its regions at its submission.
 */
final class AcknowledgementTimes {
  private record Sample(int ackMillis, int floorMillis) {}

  private final Map<String, Long> answerMillisByRegion = new HashMap<>();
  private final List<Sample> samples = new ArrayList<>();

  void recordSetpoint(String regionId, long answerMillis) {
    answerMillisByRegion.merge(regionId, answerMillis, Math::max);
  }

  /** An empty {@code regionIds} means all regions. */
  int computeFloorMillis(List<String> regionIds, long nowMillis) {
    return (regionIds.isEmpty() ? answerMillisByRegion.keySet() : regionIds)
        .stream()
            .mapToInt(
                id -> (int) Math.max(0, answerMillisByRegion.getOrDefault(id, 0L) - nowMillis))
            .max()
            .orElse(0);
  }

  void addAcknowledgement(int ackMillis, int floorMillis) {
    samples.add(new Sample(ackMillis, floorMillis));
  }

  IntStream streamAckMillis() {
    return samples.stream().mapToInt(Sample::ackMillis);
  }

  String describeSlowestPercent() {
    List<Sample> slowest =
        samples.stream()
            .sorted(Comparator.comparingInt(Sample::ackMillis).reversed())
            .limit(Math.ceilDiv(samples.size(), 100))
            .toList();
    return String.format(
        Locale.ROOT,
        "ack_ms=%.0f floor_ms=%.0f",
        slowest.stream().mapToInt(Sample::ackMillis).average().orElse(0),
        slowest.stream().mapToInt(Sample::floorMillis).average().orElse(0));
  }
}
