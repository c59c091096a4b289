package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.FinalCommitIndex;
import com.rubicell.consensus.storage.ReplicaLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards the entries that an outage left uncommitted. Raft would commit them when the outage
 * ends, and an instruction among them would be accepted for a time that has passed.
 *
 * <p>An entry is discarded only with a proof that no leader has committed it, or can. The leader of
 * its term has stepped down and stated a lower commit index. And the log of an elected leader ends
 * in that term, so no later term has committed anything. The model is models/discard.pml.
 */
final class UncommittedEntries {
  private static final Logger LOGGER = LoggerFactory.getLogger(UncommittedEntries.class);

  /**
   * Entries of fewer election timeouts of age are kept, because an ordinary failover commits them
   * sooner than their clients can resend them.
   */
  private static final int MIN_AGE_FACTOR = 8;

  private final ReplicaState state;

  /** The latest known term whose leader has stepped down, with its final commit index. */
  private LogPosition finalCommit = new LogPosition(0, 0);

  UncommittedEntries(ReplicaState state) {
    this.state = state;
  }

  /** Records that this process has stopped leading, with {@link Leadership#getCommitPosition}. */
  void recordResignation(LogPosition commitPosition) {
    finalCommit = commitPosition;
    state.getPeers().forEach(peer -> sendProof(peer.index()));
  }

  /** Sends {@code peer} the final commit index of this log's last term, if the log exceeds it. */
  void sendProof(int peer) {
    if (hasEntriesAfterFinalCommit()) {
      state.sendMessage(peer, new FinalCommitIndex(state.createSenderState(), finalCommit));
    }
  }

  void handleProof(FinalCommitIndex proof) {
    if (proof.position().term() > finalCommit.term()) {
      finalCommit = proof.position();
    }
  }

  /** Must be called only between winning an election and appending the term's first entry. */
  void discardOldEntries(long timeMillis) {
    if (!hasEntriesAfterFinalCommit()) {
      return;
    }
    ReplicaLog log = state.log;
    long ageMillis = timeMillis - log.getBoundary(finalCommit.index() + 1).timeMillis();
    if (ageMillis >= MIN_AGE_FACTOR * state.options.electionTimeoutNanos() / 1_000_000) {
      LOGGER.warn(
          "Discarding entries {} to {}, which the leader of term {} appended {} ms ago and never committed",
          finalCommit.index() + 1,
          log.getLastIndex(),
          finalCommit.term(),
          ageMillis);
      log.truncateAfter(finalCommit.index());
    }
  }

  private boolean hasEntriesAfterFinalCommit() {
    LogPosition last = state.getLastPosition();
    return last.term() == finalCommit.term() && last.index() > finalCommit.index();
  }
}
