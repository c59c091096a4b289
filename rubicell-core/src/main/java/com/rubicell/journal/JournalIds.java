package com.rubicell.journal;

import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import java.util.List;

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

  public static List<NodeId> getReplicas(ClusterSettings settings, int journalId) {
    return journalId == DISPATCH
        ? settings.getDispatchReplicas()
        : settings.getMeteringReplicas(journalId - 1);
  }
}
