package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.AssertionCommitted;
import com.rubicell.consensus.ReplicaMessage.AssertionNotice;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gets each {@link DiskAssertion} into the first entry of a term, at least once. Only that entry
 * can be appended without the state machine, which predicts the indexes of its own entries.
 */
final class DiskAssertions {
  private final ReplicaState state;
  private final Map<Integer, DiskAssertion> pendingByReplica = new TreeMap<>();
  private List<DiskAssertion> termAssertions = List.of();
  private @Nullable DiskAssertion ownAssertion;
  private long ownEntryIndex;

  DiskAssertions(ReplicaState state) {
    this.state = state;
  }

  void setOwnAssertion(DiskAssertion assertion) {
    ownAssertion = assertion;
    ownEntryIndex = 0;
  }

  boolean hasOwnAssertion(String caller, String reason) {
    return ownAssertion != null
        && ownAssertion.caller().equals(caller)
        && ownAssertion.reason().equals(reason);
  }

  /**
   * Returns the index of the committed entry with this replica's assertion, or 0. The assertion is
   * forgotten once its index is returned, so that the index does not answer a later command.
   */
  long pollOwnEntryIndex() {
    if (ownEntryIndex != 0) {
      ownAssertion = null;
    }
    return ownEntryIndex;
  }

  /** Sends this replica's assertion to a candidate or leader, unless it is committed. */
  void sendNotice(int peer) {
    if (ownAssertion != null && ownEntryIndex == 0) {
      state.sendMessage(peer, new AssertionNotice(state.createSenderState(), ownAssertion));
    }
  }

  /** Drops the peers' assertions, because each peer now sends its own to {@code leader}. */
  void handleHeartbeat(int leader) {
    pendingByReplica.clear();
    sendNotice(leader);
  }

  void addPending(int peer, DiskAssertion assertion) {
    pendingByReplica.put(peer, assertion);
  }

  /** Returns the assertions for the first entry of the term that this replica has won. */
  List<DiskAssertion> startTerm() {
    if (ownAssertion != null && ownEntryIndex == 0) {
      addPending(state.self, ownAssertion);
    }
    termAssertions = List.copyOf(pendingByReplica.values());
    pendingByReplica.clear();
    return termAssertions;
  }

  boolean isInTermStart(DiskAssertion assertion) {
    return termAssertions.contains(assertion);
  }

  /** Tells each asserted replica that the term's first entry has committed. */
  void announceCommit(long entryIndex) {
    for (DiskAssertion assertion : termAssertions) {
      var message = new AssertionCommitted(state.createSenderState(), assertion, entryIndex);
      state.sendMessage(assertion.replica(), message);
      handleCommitted(message);
    }
  }

  void handleCommitted(AssertionCommitted message) {
    if (message.assertion().equals(ownAssertion)) {
      ownEntryIndex = message.entryIndex();
    }
  }
}
