package com.rubicell.metering;

import java.util.List;

/**
 * A gateway's reading counts since it started.
 *
 * @param committedCount readings confirmed by their shard, duplicates included
 * @param mostDuplicates the batteries with the most duplicate readings
 */
public record UploadStatistics(
    long pendingCount,
    long committedCount,
    long duplicateCount,
    long refusedCount,
    List<BatteryCount> mostDuplicates) {
  /** A count of one battery's readings. */
  public record BatteryCount(int batteryIndex, long readingCount) {}
}
