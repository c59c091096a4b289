package com.rubicell.node;

import com.rubicell.consensus.JournalReplica;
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
  }
}
