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

  public static List<NodeId> getReplicas(ClusterSettings settings, int journalId) {
    return journalId == DISPATCH
        ? settings.getDispatchReplicas()
        : settings.getMeteringReplicas(journalId - 1);
  }
}
