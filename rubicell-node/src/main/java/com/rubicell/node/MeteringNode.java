package com.rubicell.node;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.replica.Replicas;
import com.rubicell.transport.NodeContext;

/** Runs one replica of a metering shard. */
public final class MeteringNode {
  private MeteringNode() {}

  public static void start(NodeContext context) {
    JournalReplica replica = Replicas.open(context);
    replica.start(
        new MeteringStateMachine(context.getEnvironment(), context.getSettings(), replica));
    var leaderTracker = new LeaderTracker(context.getEnvironment(), context.getSettings());
    new DispatchClient(context.getEnvironment(), context.getSettings(), leaderTracker)
        .setRevocationListener(context.getRevocations()::revoke);
  }
}
