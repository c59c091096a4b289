package com.rubicell.node;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.RevocationFollower;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.node.storage.Replicas;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs one replica of a metering shard. */
public final class MeteringNode {
  private static final long LINK_CHECK_INTERVAL_NANOS = 200_000_000;

  private MeteringNode() {}

  public static void start(NodeContext context) {
    JournalReplica replica = Replicas.open(context);
    var stateMachine =
        new MeteringStateMachine(context.getEnvironment(), context.getSettings(), replica);
    replica.start(stateMachine);
    context.setStatusSource(() -> describeStatus(replica, stateMachine));
    var leaderTracker = new LeaderTracker(context.getEnvironment(), context.getSettings());
    var _ =
        new RevocationFollower(
            context.getEnvironment(), leaderTracker, context.getRevocations()::revoke);
    context
        .getEnvironment()
        .scheduleRepeating(
            LINK_CHECK_INTERVAL_NANOS,
            () ->
                replica.setReachesDispatch(
                    leaderTracker.listLinkHealth().getFirst().roundTripMillis().isPresent()));
    LinkHealthReporter.registerSource(
        context,
        () -> List.of(leaderTracker.listLinkHealth().getFirst(), replica.getStatus().peerLinks()));
  }

  private static NodeStatus describeStatus(
      JournalReplica replica, MeteringStateMachine stateMachine) {
    NodeStatus status = Replicas.describeStatus(replica.getStatus());
    Map<String, Object> details = new TreeMap<>(status.details());
    details.put("has_interval_files", stateMachine.hasIntervalFiles());
    details.put("lost_interval_files", stateMachine.getLostFileCount());
    return new NodeStatus(status.ready() && stateMachine.hasIntervalFiles(), details);
  }
}
