package com.rubicell.model.dispatch;

/** The first dispatch entry after the consensus entries. It fixes the cluster's periods. */
public record Genesis(
    String clusterId, int periodSeconds, long settlementStartSecond, int shardCount)
    implements DispatchEntry {
  public Genesis {
    Fields.requireRange("periodSeconds", periodSeconds, 1, 1800);
    Fields.requireRange(
        "settlementStartSecond", settlementStartSecond, 0, Instruction.MAX_TIME_MILLIS / 1000);
    Fields.requireRange("shardCount", shardCount, 1, ShardAddition.MAX_SHARD_COUNT);
  }
}
