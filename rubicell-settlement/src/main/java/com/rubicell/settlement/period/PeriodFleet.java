package com.rubicell.settlement.period;

import java.util.Arrays;
import java.util.List;

/**
 * The fleet in one period, as known at one seal. Holders never modify the arrays.
 *
 * @param regionIds by region index
 * @param regionCreationMillis by region index, the time of the entry that first named the region
 * @param batteryIds by battery index, like the next four components
 * @param partitionKeys the region and the shard, as {@link #encodePartitionKey} packs them
 * @param expectedReadingCounts the seconds of the period in which each battery was enrolled
 * @param indexesSortedById the battery indexes in ascending order of id
 * @param isRebalanced whether any shard may hold any battery's readings. The shard of each
 *     partition key is then 0.
 */
public record PeriodFleet(
    List<String> regionIds,
    long[] regionCreationMillis,
    List<String> batteryIds,
    int[] regionIndexes,
    int[] shards,
    int[] partitionKeys,
    int[] expectedReadingCounts,
    int[] indexesSortedById,
    boolean isRebalanced) {

  public static final int NO_POSITION = -1;

  static final int SHARD_BITS = 10;

  /** Returns a negative key for values that do not fit, whose readings take a slower path. */
  public static int encodePartitionKey(int regionIndex, int shard) {
    return (shard >>> SHARD_BITS | regionIndex >>> (Integer.SIZE - 1 - SHARD_BITS)) == 0
        ? regionIndex << SHARD_BITS | shard
        : -1;
  }

  public int getBatteryCount() {
    return regionIndexes.length;
  }

  public boolean mayHoldReadings(int shard, int batteryIndex) {
    return batteryIndex < getBatteryCount() && (isRebalanced || shards[batteryIndex] == shard);
  }

  /**
   * Returns, by battery index, its rank among the batteries of its region that are expected to
   * report, or {@link #NO_POSITION}.
   *
   * @param batteryCounts receives the number of those batteries, by region index
   */
  public int[] rankExpectedBatteries(int[] batteryCounts) {
    int[] positions = new int[getBatteryCount()];
    for (int battery = 0; battery < positions.length; battery++) {
      positions[battery] =
          expectedReadingCounts[battery] > 0
              ? batteryCounts[regionIndexes[battery]]++
              : NO_POSITION;
    }
    return positions;
  }

  /**
   * Returns, by region index and rank, the batteries that {@link #rankExpectedBatteries} ranked.
   */
  public int[][] listRankedBatteries(int[] positions, int[] batteryCounts) {
    int[][] batteries = new int[batteryCounts.length][];
    Arrays.setAll(batteries, region -> new int[batteryCounts[region]]);
    for (int battery = 0; battery < positions.length; battery++) {
      if (positions[battery] != NO_POSITION) {
        batteries[regionIndexes[battery]][positions[battery]] = battery;
      }
    }
    return batteries;
  }

  /** Returns -1 for an unknown id. */
  public int findBatteryIndex(String batteryId) {
    int low = 0;
    int high = indexesSortedById.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = batteryIds.get(indexesSortedById[middle]).compareTo(batteryId);
      if (order == 0) {
        return indexesSortedById[middle];
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }
}
