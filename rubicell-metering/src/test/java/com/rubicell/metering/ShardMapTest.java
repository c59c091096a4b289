package com.rubicell.metering;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  private static final int ENROLLED_SHARD = 9;

  @Test
  void usesTheLastAssignmentOfEachSecond() {
    ShardMap map =
        ShardMap.EMPTY
            .withAssignment(new ShardMap.Assignment(100, new int[] {1, 3}))
            .withAssignment(new ShardMap.Assignment(200, new int[] {4, 4}))
            .withAssignment(new ShardMap.Assignment(200, new int[] {0, 2, 4}));

    assertEquals(List.of(9, 9, 9, 9, 9), listShards(map, 99));
    assertEquals(List.of(0, 1, 1, 9, 9), listShards(map, 100));
    assertEquals(List.of(0, 1, 1, 9, 9), listShards(map, 199));
    assertEquals(List.of(1, 1, 2, 2, 9), listShards(map, 200));
  }

  @Test
  void discardsTheOldestAssignmentAtTheLimit() {
    ShardMap map = ShardMap.EMPTY;
    for (int second = 0; second <= ShardMap.MAX_ASSIGNMENT_COUNT; second++) {
      map = map.withAssignment(new ShardMap.Assignment(second, new int[] {1}));
    }

    assertEquals(ENROLLED_SHARD, map.findShard(0, ENROLLED_SHARD, 0));
    assertEquals(0, map.findShard(0, ENROLLED_SHARD, 1));
  }

  private static List<Integer> listShards(ShardMap map, long second) {
    return IntStream.range(0, 5)
        .mapToObj(battery -> map.findShard(battery, ENROLLED_SHARD, second))
        .toList();
  }
}
