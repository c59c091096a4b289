package com.rubicell.benchmarks.delivery;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The times from each instruction's submission until its batteries follow it or a later entry. A
 * battery that was released waits only for the entry that it gets.
 */
final class DeliveryTimes {
  private record Submission(List<String> regionIds, long timeMillis) {}

  private final NavigableMap<Long, Submission> submissionsByIndex = new TreeMap<>();

  /** The first and the last entry that each start has served, and its time. */
  private final Map<String, LongArrayList> startsByRegion = new HashMap<>();

  /** An empty {@code regionIds} means all regions. */
  void addInstruction(long index, List<String> regionIds, long submissionMillis) {
    submissionsByIndex.put(index, new Submission(regionIds, submissionMillis));
  }

  /** {@code previousIndex} is the entry that the battery followed until then, or 0. */
  void addStart(String regionId, long previousIndex, long index, long timeMillis) {
    if (index > previousIndex) {
      startsByRegion
          .computeIfAbsent(regionId, _ -> new LongArrayList())
          .addAll(
              LongArrayList.of(previousIndex == 0 ? index : previousIndex + 1, index, timeMillis));
    }
  }

  IntStream streamWaitMillis() {
    IntStream.Builder waits = IntStream.builder();
    startsByRegion.forEach(
        (regionId, starts) -> {
          var submissions = new TreeMap<>(submissionsByIndex);
          submissions
              .values()
              .removeIf(
                  each -> !each.regionIds().isEmpty() && !each.regionIds().contains(regionId));
          for (int field = 0; field < starts.size(); field += 3) {
            for (Submission submission :
                submissions.subMap(starts.getLong(field), starts.getLong(field + 1) + 1).values()) {
              waits.add((int) (starts.getLong(field + 2) - submission.timeMillis()));
            }
          }
        });
    return waits.build();
  }
}
