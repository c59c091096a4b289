package com.rubicell.consensus;

import com.rubicell.protocol.NodeId;
import java.util.Optional;

/**
 * A replica's state at one instant.
 *
 * @param leader the leader heard from within an election timeout
 * @param firstIndex the lowest index that is not deleted
 * @param electionCount the elections that this process has won
 */
public record ReplicaStatus(
    int journalId,
    ReplicaRole role,
    long term,
    Optional<NodeId> leader,
    long firstIndex,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    long snapshotIndex,
    long electionCount) {
  /** Returns whether the replica has recovered, has a leader and needs no snapshot from a peer. */
  public boolean isReady() {
    return leader.isPresent() && appliedIndex + 1 >= firstIndex;
  }
}
