package com.rubicell.simulation;

import com.rubicell.consensus.VoterChange;
import com.rubicell.journal.JournalIds;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Adds and removes voters at random, by polling leaders as {@code cluster add-voter} does. */
final class VoterChanges {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private ReplicaNode target;
  private boolean isVoter = true;
  private boolean hasBegun;
  private boolean allowsRemovals;
  private boolean isStarted;
  private boolean isStopped;

  VoterChanges(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    target = cluster.listReplicas(JournalIds.DISPATCH).getLast();
  }

  /** Until {@link #allowRemovals}, only voters are added, so that one fault stops no journal. */
  void start() {
    if (context.changesVoters() && !isStarted) {
      isStarted = true;
      context.simulation().schedule(POLL_INTERVAL_NANOS, this::pollLeaders);
    }
  }

  void allowRemovals() {
    allowsRemovals = true;
  }

  void stop() {
    isStopped = true;
  }

  private void pollLeaders() {
    if (isStopped) {
      return;
    }
    context.simulation().schedule(POLL_INTERVAL_NANOS, this::pollLeaders);
    // Some commands are abandoned, possibly in the middle of their change.
    if (context.drawBoolean(0.05)) {
      selectTarget();
    }
    for (ReplicaNode node : cluster.listReplicas(target.journalId)) {
      if (node.isLeader()) {
        ReplicaNode polledTarget = target;
        node.getEnvironment().execute(() -> requestChange(node, polledTarget));
      }
    }
  }

  private void requestChange(ReplicaNode leader, ReplicaNode polledTarget) {
    if (!polledTarget.equals(target)) {
      return;
    }
    hasBegun |= leader.getReplica().getStatus().voters().contains(target.nodeId) != isVoter;
    switch (leader.getReplica().changeVoter(target.nodeId, isVoter, "administrator:a", "test")) {
      case VoterChange.Pending _ -> {}
      case VoterChange.Refused _ -> selectTarget();
      case VoterChange.Completed _ -> {
        if (hasBegun) {
          context.statistics().incrementCount(isVoter ? "voters added" : "voters removed");
          context.traceEvent(() -> "voters " + leader.getReplica().getStatus().voters());
        }
        selectTarget();
      }
    }
  }

  private void selectTarget() {
    List<ReplicaNode> candidates =
        context.drawBoolean(0.6) ? cluster.listReplicas(JournalIds.DISPATCH) : cluster.replicas;
    target = context.drawElement(candidates);
    isVoter = !allowsRemovals || context.drawBoolean(0.55);
    hasBegun = false;
  }
}
