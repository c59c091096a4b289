package com.rubicell.model.dispatch;

/** Adds the metering shard {@code shard}, which is the number of shards before it. */
public record ShardAddition(String caller, int shard) implements DispatchEntry {
  public static final int MAX_SHARD_COUNT = 1024;

  public ShardAddition {
    Fields.requireRange("shard", shard, 1, MAX_SHARD_COUNT - 1);
  }
}
