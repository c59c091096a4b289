package com.rubicell.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Settings that every node of a cluster shares.
 *
 * @param epoch 1 at creation; a restore from the archive increments it
 * @param dispatchReplicaCount the number that the topology listed when these settings were read;
 *     {@link Environment#listReplicas} has the present replicas, and the journal knows its voters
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
  /** A single voter would have no peer to recover from. */
  public static final int MIN_VOTER_COUNT = 2;

  public static final int MAX_DISPATCH_REPLICA_COUNT = 7;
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
