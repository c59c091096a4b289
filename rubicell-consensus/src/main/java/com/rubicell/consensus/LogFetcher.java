package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.EntryBatch;
import com.rubicell.consensus.ReplicaMessage.EntryBatchRequest;
import com.rubicell.consensus.storage.ReplicaLog;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a peer's entries to this log, pulls the ones that are missing, and serves the pulls of
 * peers. A lagging follower and a recovering replica catch up in the same way.
 */
final class LogFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFetcher.class);

  private final ReplicaState state;
  private int source = ReplicaState.NO_REPLICA;

  /** The nonce of the outstanding request, or 0. */
  private long nonce;

  private long requestNanos;
  private long requestedIndex;
  private long progressNanos;
  private boolean hasSeenMissingEntries;

  LogFetcher(ReplicaState state) {
    this.state = state;
  }

  /** Starts pulling from {@code peer}, or repeats a request that has timed out. */
  void requestEntries(int peer) {
    if (nonce == 0 || peer != source) {
      sendRequest(peer, state.createNonce(), state.log.getLastIndex() + 1);
    } else if (state.getRunningNanos() - requestNanos > state.options.getRequestTimeoutNanos()) {
      sendRequest(peer, nonce, requestedIndex);
    }
  }

  private void sendRequest(int peer, long requestNonce, long firstIndex) {
    if (canAppend()) {
      source = peer;
      nonce = requestNonce;
      requestedIndex = firstIndex;
      requestNanos = state.getRunningNanos();
      state.sendMessage(peer, new EntryBatchRequest(state.createSenderState(), nonce, firstIndex));
    }
  }

  private boolean canAppend() {
    ReplicaLog log = state.log;
    return !log.isDiskExhausted()
        && log.countBytesAfter(log.getDurableIndex()) < state.options.maxPendingBytes();
  }

  /**
   * Pulls if entries stay missing. A heartbeat can overtake them, so one sighting is not enough.
   */
  void handleLeaderLastIndex(int leader, long lastIndex) {
    long nowNanos = state.getRunningNanos();
    if (state.isLogInCurrentTerm() && state.log.getLastIndex() >= lastIndex) {
      recordProgress();
      nonce = 0;
    } else if (!hasSeenMissingEntries) {
      // A leader that was busy has sent no heartbeat since the last progress.
      hasSeenMissingEntries = true;
      progressNanos = Math.max(progressNanos, nowNanos - state.options.getHeartbeatIntervalNanos());
    } else if (nowNanos - progressNanos > 2 * state.options.getHeartbeatIntervalNanos()) {
      requestEntries(leader);
    }
  }

  private void recordProgress() {
    progressNanos = state.getRunningNanos();
    hasSeenMissingEntries = false;
  }

  void handleRequest(int peer, EntryBatchRequest request) {
    sendEntries(peer, request.nonce(), request.firstIndex());
  }

  void sendEntries(int peer, long requestNonce, long requestedFirstIndex) {
    ReplicaLog log = state.log;
    long firstIndex =
        Math.max(log.getFirstIndex(), Math.min(requestedFirstIndex, log.getLastIndex()));
    boolean prefixDeleted = firstIndex > 1 && firstIndex == log.getFirstIndex();
    log.readEntries(
        firstIndex,
        Long.MAX_VALUE,
        state.options.batchBytes(),
        entries -> {
          if (!entries.isEmpty()) {
            state.sendMessage(
                peer,
                new EntryBatch(
                    state.createSenderState(),
                    requestNonce,
                    state.getLastPosition(),
                    log.getCommitIndex(),
                    prefixDeleted,
                    entries));
          }
        });
  }

  /** Appends a batch from a log that the caller has checked to be at least as up to date. */
  void handleBatch(int peer, EntryBatch batch) {
    if (batch.entries().isEmpty() || !canAppend()) {
      return;
    }
    long firstIndex = batch.entries().getFirst().header().index();
    long nextIndex = appendEntries(batch);
    if (batch.nonce() != 0 && batch.nonce() == nonce) {
      // Asking for the same index again would fail again, so that waits for the timeout.
      if (nextIndex != firstIndex) {
        nonce = 0;
        if (nextIndex <= batch.lastPosition().index()) {
          sendRequest(peer, state.createNonce(), nextIndex);
        }
      }
    } else if (nextIndex < firstIndex) {
      requestEntries(peer);
    }
  }

  /** Returns the index of the next entry that is needed from the sender. */
  private long appendEntries(EntryBatch batch) {
    ReplicaLog log = state.log;
    long firstIndex = batch.entries().getFirst().header().index();
    for (Entry entry : batch.entries()) {
      EntryHeader header = entry.header();
      long index = header.index();
      if (index <= log.getCommitIndex()) {
        continue;
      }
      boolean chained =
          index - 1 <= log.getLastIndex() && log.getBoundary(index - 1).isFollowedBy(header);
      if (!chained && !(batch.prefixDeleted() && index == firstIndex)) {
        return findRetryIndex(index - 1);
      }
      if (!entry.isPayloadIntact()) {
        LOGGER.warn("Entry {} from a peer does not match its payload hash", index);
        return index;
      }
      if (!chained) {
        LOGGER.info(
            "Entries before index {} are archived and deleted; the log restarts there", index);
        log.restartAt(entry);
      } else if (index > log.getLastIndex()
          || !log.getBoundary(index).hash().equals(header.computeHash())) {
        log.truncateAfter(index - 1);
        log.appendEntry(entry);
      }
      log.advanceCommitIndex(Math.min(batch.commitIndex(), index));
      recordProgress();
    }
    return Math.max(firstIndex + batch.entries().size(), log.getCommitIndex() + 1);
  }

  /** Returns where to continue if entry {@code index} is absent or differs from the sender's. */
  private long findRetryIndex(long index) {
    ReplicaLog log = state.log;
    if (index > log.getLastIndex()) {
      return log.getLastIndex() + 1;
    }
    long conflictingTerm = log.getBoundary(index).term();
    long previousIndex = index;
    while (previousIndex > log.getCommitIndex()
        && log.getBoundary(previousIndex).term() == conflictingTerm) {
      previousIndex--;
    }
    return previousIndex + 1;
  }
}
