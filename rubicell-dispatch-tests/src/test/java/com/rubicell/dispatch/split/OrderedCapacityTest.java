package com.rubicell.dispatch.split;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderedCapacityTest {
  /** The plans are a joule short, have a rounding error, and end 5 s before the setpoints do. */
  @ParameterizedTest
  @CsvSource({"59999, 0", "59990, 10", "55000, 0"})
  void startsNoBatteryThatThePlanLeavesIdle(long firstJoules, long secondJoules) {
    long[][] members = new long[RegionAvailability.LINK_CLASS_COUNT][1];
    members[8][0] = 0b11;
    var limits =
        new Capacity(
            Direction.IMPORT,
            new int[] {0, 5_000},
            new int[] {0, 8},
            new int[] {0, 2},
            new int[] {1, 1},
            members,
            2,
            10_000);
    Capacity selected =
        OrderedCapacity.selectBatteries(
            offset -> offset,
            limits,
            new long[] {1_000_000, 100_000_000},
            new Long2LongOpenHashMap(new long[] {0, 1}, new long[] {firstJoules, secondJoules}),
            1_000,
            60_000);
    assertEquals(1_000, selected.getWatts(0));
    assertEquals(0, selected.getWatts(1));
  }
}
