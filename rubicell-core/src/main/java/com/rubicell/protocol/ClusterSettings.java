package com.rubicell.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Settings that every node of a cluster shares.
 *
 * @param epoch 1 at creation; a restore from the archive increments it
 * @param meteringShardCount the number of shards at creation; later shards are journaled
 * @param settlementStartSecond the Unix second at which the first settled period starts
 * @param electionTimeoutMillis the timeout of the lowest-ranked dispatch replica
 */
public record ClusterSettings(
    String clusterId,
    int epoch,
    int dispatchReplicaCount,
    int meteringShardCount,
    int settlerCount,
    int periodSeconds,
    int closeGraceSeconds,
    int assessmentWindowSeconds,
    long settlementStartSecond,
    int deliveryWindowMillis,
    int holdTimeoutSeconds,
    int electionTimeoutMillis) {
  public static final int METERING_REPLICA_COUNT = 3;

  public List<NodeId> getDispatchReplicas() {
    return listNodes(NodeRole.DISPATCH, 0, dispatchReplicaCount);
  }

  public List<NodeId> getMeteringReplicas(int shard) {
    return listNodes(NodeRole.METERING, shard, METERING_REPLICA_COUNT);
  }

  public List<NodeId> getSettlers() {
    return listNodes(NodeRole.SETTLER, 0, settlerCount);
  }

  private static List<NodeId> listNodes(NodeRole role, int shard, int nodeCount) {
    return IntStream.range(0, nodeCount).mapToObj(index -> new NodeId(role, shard, index)).toList();
  }
}
