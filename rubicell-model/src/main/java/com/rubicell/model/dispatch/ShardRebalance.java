package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Gives each shard a range of battery indexes, for the readings of {@code effectivePeriod} and
 * later. A battery beyond the last range keeps the shard of its enrolment.
 *
 * <p>A gateway may not know this entry yet, or have sent an early reading before it. From the first
 * such entry, settlement therefore accepts any battery's reading in any shard.
 *
 * @param endIndexByShard the exclusive end of each range, at which the next range starts
 */
@Since(6)
public record ShardRebalance(String caller, long effectivePeriod, int[] endIndexByShard)
    implements DispatchEntry {
  public ShardRebalance {
    Fields.requireRange("effectivePeriod", effectivePeriod, 0, Long.MAX_VALUE);
    Fields.requireRange(
        "endIndexByShard.length", endIndexByShard.length, 0, ShardAddition.MAX_SHARD_COUNT);
    int startIndex = 0;
    for (int endIndex : endIndexByShard) {
      Fields.requireRange("endIndexByShard", endIndex, startIndex, Integer.MAX_VALUE);
      startIndex = endIndex;
    }
  }

  /** Returns a request, for which the leader chooses the period and the ranges. */
  public static ShardRebalance createProposal(String caller) {
    return new ShardRebalance(caller, 0, new int[0]);
  }

  /** Returns the number of batteries in all ranges, including retired ones. */
  public int getBatteryCount() {
    return endIndexByShard.length == 0 ? 0 : endIndexByShard[endIndexByShard.length - 1];
  }
}
