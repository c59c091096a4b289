package com.rubicell.journal;

import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Numbers the journals of a cluster: 0 is dispatch, and metering shard {@code s} is {@code s + 1}.
 */
public final class JournalIds {
  public static final int DISPATCH = 0;

  private JournalIds() {}

  public static int forShard(int shard) {
    return shard + 1;
  }

  /** Returns the journal that the dispatch or metering node {@code replica} stores. */
  public static int forReplica(NodeId replica) {
    return switch (replica.role()) {
      case DISPATCH -> DISPATCH;
      case METERING -> forShard(replica.shard());
      case API, GATEWAY, SETTLER ->
          throw new IllegalArgumentException(replica + " is not a journal replica");
    };
  }

  /** Returns every node that can be a replica of the journal, by index. */
  public static List<NodeId> listPossibleReplicas(ClusterSettings settings, int journalId) {
    return journalId == DISPATCH
        ? IntStream.range(0, ClusterSettings.MAX_DISPATCH_REPLICA_COUNT)
            .mapToObj(index -> NodeId.of(NodeRole.DISPATCH, index))
            .toList()
        : getReplicas(settings, journalId);
  }

  public static List<NodeId> getReplicas(ClusterSettings settings, int journalId) {
    return journalId == DISPATCH
        ? settings.getDispatchReplicas()
        : settings.getMeteringReplicas(journalId - 1);
  }
}
