package com.rubicell.metering;

import java.util.List;

/**
 * A gateway's reading counts since it started.
 *
 * @param stalledShardCount the shards that have committed none of their pending readings for 3 s
 * @param committedCount readings confirmed by their shard, duplicates included
 * @param mostDuplicates the batteries with the most duplicate readings
 */
public record UploadStatistics(
    long pendingCount,
    int stalledShardCount,
    long committedCount,
    long duplicateCount,
    long refusedCount,
    List<BatteryCount> mostDuplicates) {
  /** A count of one battery's readings. */
  public record BatteryCount(int batteryIndex, long readingCount) {}
}
