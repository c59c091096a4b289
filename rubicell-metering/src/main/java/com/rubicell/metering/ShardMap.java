package com.rubicell.metering;

import java.util.List;
import java.util.stream.Stream;

/**
 * Selects a reading's shard by its battery and its own second. A late reading therefore goes to the
 * shard that can tell whether it is a duplicate, and a rebalance moves no state.
 *
 * @param assignments ascending by first second
 */
public record ShardMap(List<Assignment> assignments) {
  public static final ShardMap EMPTY = new ShardMap(List.of());

  /**
   * Bounds the updates of gateways. A reading from before the oldest assignment goes to the shard
   * of its enrolment, and settlement drops it if another shard has it.
   */
  static final int MAX_ASSIGNMENT_COUNT = 256;

  /** The ranges of a {@link com.rubicell.model.dispatch.ShardRebalance}. */
  public record Assignment(long firstSecond, int[] endIndexByShard) {}

  /** Returns this map with {@code assignment} in place of those that start no earlier. */
  public ShardMap withAssignment(Assignment assignment) {
    List<Assignment> earlier =
        assignments.stream()
            .filter(other -> other.firstSecond() < assignment.firstSecond())
            .toList();
    return new ShardMap(
        Stream.concat(earlier.stream(), Stream.of(assignment))
            .skip(Math.max(0, earlier.size() + 1 - MAX_ASSIGNMENT_COUNT))
            .toList());
  }

  public int findShard(int batteryIndex, int enrolledShard, long second) {
    for (int i = assignments.size() - 1; i >= 0; i--) {
      if (second >= assignments.get(i).firstSecond()) {
        int[] endIndexes = assignments.get(i).endIndexByShard();
        for (int shard = 0; shard < endIndexes.length; shard++) {
          if (batteryIndex < endIndexes[shard]) {
            return shard;
          }
        }
        break;
      }
    }
    return enrolledShard;
  }
}
