package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.EntryBatch;
import com.rubicell.consensus.ReplicaMessage.EntryBatchRequest;
import com.rubicell.consensus.ReplicaMessage.TransferProbe;
import com.rubicell.consensus.storage.EntryBoundary;
import com.rubicell.consensus.storage.ReplicaLog;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a peer's entries to this log, pulls the ones that are missing, and serves the pulls of
 * peers. A lagging follower and a recovering replica catch up in the same way.
 */
final class LogFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFetcher.class);

  /** After this many requests without a response, the source may be unable to read the entry. */
  private static final int MAX_LOST_REQUEST_COUNT = 3;

  private final ReplicaState state;
  private final TransferRequest request;
  private final LongSupplier archivedIndex;

  /** The first index of the request that is outstanding or was lost, or 0. */
  private long retryIndex;

  private long progressNanos;
  private boolean hasSeenMissingEntries;

  /** The nonce of the probes for pushed entries since the last progress or request, or 0. */
  private long probeNonce;

  private long probeNanos;
  private int probedLeader;
  private int lostRequestCount;
  private int fallbackPeer;

  LogFetcher(ReplicaState state, TransferRequest request, LongSupplier archivedIndex) {
    this.archivedIndex = archivedIndex;
    this.state = state;
    this.request = request;
  }

  /**
   * Starts pulling from {@code preferredPeer}, unless a response may be on its way. While requests
   * are lost, it tries each peer in turn.
   */
  void requestEntries(int preferredPeer) {
    boolean usesFallback = lostRequestCount == MAX_LOST_REQUEST_COUNT;
    if (usesFallback && request.isOutstanding() && request.isOverdue() && !request.isInProgress()) {
      recordLostRequest();
    }
    int peer = usesFallback ? fallbackPeer : preferredPeer;
    if (request.isOutstanding() && peer == request.getSource()) {
      request.probeIfOverdue();
    } else {
      sendRequest(
          peer,
          retryIndex != 0 && peer == request.getSource()
              ? retryIndex
              : state.log.getLastIndex() + 1);
    }
  }

  /** Returns whether a response is overdue, but neither lost nor from a source that has failed. */
  boolean isReceivingSlowly() {
    return request.isInProgress() && request.isOverdue();
  }

  void handleTransferEnd(long nonce) {
    if (request.hasNonce(nonce)) {
      recordLostRequest();
    }
    if (probeNonce != 0 && nonce == probeNonce) {
      requestEntries(probedLeader);
    }
  }

  private void recordLostRequest() {
    request.finish();
    lostRequestCount = Math.min(lostRequestCount + 1, MAX_LOST_REQUEST_COUNT);
    if (lostRequestCount == MAX_LOST_REQUEST_COUNT) {
      fallbackPeer = state.getNextPeer(fallbackPeer);
    }
  }

  private void sendRequest(int peer, long firstIndex) {
    if (canAppend()) {
      retryIndex = firstIndex;
      probeNonce = 0;
      state.sendMessage(
          peer, new EntryBatchRequest(state.createSenderState(), request.start(peer), firstIndex));
    }
  }

  private void finishRequest() {
    request.finish();
    retryIndex = 0;
    lostRequestCount = 0;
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
      finishRequest();
    } else if (!hasSeenMissingEntries) {
      // A leader that was busy has sent no heartbeat since the last progress.
      hasSeenMissingEntries = true;
      progressNanos = Math.max(progressNanos, nowNanos - state.options.getHeartbeatIntervalNanos());
    } else if (nowNanos - progressNanos > 2 * state.options.getHeartbeatIntervalNanos()) {
      if (state.isLogInCurrentTerm() && retryIndex == 0) {
        probePushedEntries(leader, nowNanos);
      } else {
        requestEntries(leader);
      }
    }
  }

  /**
   * Tells lost entries from those that are queued on a slow link, where a pull would send them
   * twice. The leader's answer follows them, so only an answer without progress shows a loss. The
   * interval doubles up to the request timeout, because the answers use that link too.
   */
  private void probePushedEntries(int leader, long nowNanos) {
    if (probeNonce == 0) {
      probeNonce = state.createNonce();
    } else if (nowNanos - probeNanos
        < Math.min(probeNanos - progressNanos, state.options.getRequestTimeoutNanos())) {
      return;
    }
    probeNanos = nowNanos;
    probedLeader = leader;
    state.sendMessage(leader, new TransferProbe(state.createSenderState(), probeNonce));
  }

  private void recordProgress() {
    probeNonce = 0;
    progressNanos = state.getRunningNanos();
    hasSeenMissingEntries = false;
  }

  void handleRequest(int peer, EntryBatchRequest peerRequest) {
    sendEntries(peer, peerRequest.nonce(), peerRequest.firstIndex());
  }

  void sendEntries(int peer, long requestNonce, long requestedFirstIndex) {
    ReplicaLog log = state.log;
    long firstIndex =
        Math.max(log.getFirstIndex(), Math.min(requestedFirstIndex, log.getLastIndex()));
    sendEntries(
        peer, requestNonce, firstIndex, firstIndex > 1 && firstIndex == log.getFirstIndex());
  }

  /** A corrupt entry that the archive has counts as deleted, since no peer may have it either. */
  private void sendEntries(int peer, long requestNonce, long firstIndex, boolean prefixDeleted) {
    ReplicaLog log = state.log;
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
            return;
          }
          long resumeIndex = Math.min(archivedIndex.getAsLong() + 1, log.getCommitIndex());
          if (firstIndex < resumeIndex && log.getCorruptIndexes().contains(firstIndex)) {
            sendEntries(peer, requestNonce, resumeIndex, /* prefixDeleted= */ true);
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
    if (request.hasNonce(batch.nonce())) {
      // Asking for the same index again would fail again, so that waits for the timeout.
      if (nextIndex != firstIndex) {
        finishRequest();
        if (nextIndex <= batch.lastPosition().index()) {
          sendRequest(peer, nextIndex);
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
      if (contradictsCommittedEntry(header)) {
        LOGGER.error("Refusing entry {} from a peer: it belongs to another hash chain", index);
        return firstIndex;
      }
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

  private boolean contradictsCommittedEntry(EntryHeader header) {
    EntryBoundary committed = state.log.getCommitBoundary();
    return header.index() == committed.index() + 1
        ? !committed.isFollowedBy(header)
        : committed.contradictsEntry(header.index(), header.term(), header.timeMillis());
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
