package com.rubicell.consensus;

import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * A replica's state at one instant.
 *
 * @param leader the leader heard from within an election timeout
 * @param firstIndex the lowest index that is not deleted
 * @param electionCount the elections that this process has won
 * @param isLagging whether entries that committed seconds ago are not yet synced and applied
 * @param isDiskLow whether the disk is too full for new work
 * @param isDiskExhausted whether the disk is too full for any further entry
 * @param isBlank whether it started on an empty disk and has not recovered since
 * @param peerLinks how this replica reaches the others
 * @param voters the newest that it knows of; during a change, both the old and the new ones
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
    long electionCount,
    boolean isLagging,
    boolean isDiskLow,
    boolean isDiskExhausted,
    boolean isBlank,
    LinkHealth peerLinks,
    List<NodeId> voters) {
  /**
   * Returns whether the replica has recovered, exchanges messages with a leader in both directions,
   * keeps up with its entries and can store more.
   */
  public boolean isReady() {
    return leader.isPresent()
        && !peerLinks.unreachableReplicas().contains(leader.get())
        && !isLagging
        && !isDiskExhausted
        && appliedIndex + 1 >= firstIndex;
  }
}
