package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.EntryRepairRequest;
import com.rubicell.consensus.ReplicaMessage.EntryRepairResponse;
import com.rubicell.consensus.storage.ReplicaLog;
import com.rubicell.journal.Entry;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds corrupt committed entries by reading the log in a loop, and rewrites them from peers. */
final class LogRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRepair.class);
  private static final int MAX_CONCURRENT_REPAIRS = 4;

  private final ReplicaState state;
  private final Applier applier;
  private int source;
  private long scrubIndex;
  private boolean scrubbing;

  LogRepair(ReplicaState state, Applier applier) {
    this.state = state;
    this.applier = applier;
  }

  /** Reads the next batch from the disk, and asks the next peer for what is known to be corrupt. */
  void runMaintenance() {
    ReplicaLog log = state.log;
    if (scrubIndex < log.getFirstIndex() || log.isCachedAfter(scrubIndex - 1)) {
      scrubIndex = log.getFirstIndex();
    }
    if (!scrubbing && !log.isCachedAfter(scrubIndex - 1)) {
      scrubbing = true;
      log.readEntries(
          scrubIndex,
          Long.MAX_VALUE,
          state.options.batchBytes(),
          entries -> {
            scrubbing = false;
            scrubIndex += Math.max(1, entries.size());
          });
    }
    source = state.getNextPeer(source);
    requestRepairs();
  }

  private void requestRepairs() {
    state.log.getCorruptIndexes().stream()
        .limit(MAX_CONCURRENT_REPAIRS)
        .forEach(
            index -> {
              LOGGER.warn(
                  "Entry {} is corrupt; requesting it from {}", index, state.replicas.get(source));
              state.sendMessage(source, new EntryRepairRequest(state.createSenderState(), index));
            });
  }

  void handleRequest(int peer, EntryRepairRequest request) {
    state.log.readEntries(
        request.firstIndex(),
        state.log.getCommitIndex(),
        state.options.batchBytes(),
        entries ->
            state.sendMessage(
                peer,
                new EntryRepairResponse(
                    state.createSenderState(), state.log.getFirstIndex(), entries)));
  }

  void handleResponse(int peer, EntryRepairResponse response) {
    if (state.log.forgetCorruptEntriesBefore(response.firstAvailableIndex())) {
      // The archive has these entries, and a snapshot replaces them for the state machine.
      applier.abandonCorruptEntry();
    }
    List<Entry> entries = response.entries();
    if (entries.isEmpty()
        || !entries.stream().allMatch(Entry::isPayloadIntact)
        || !state.log.repairEntries(entries)) {
      return;
    }
    LOGGER.warn(
        "Repaired entry {} from {}", entries.getFirst().header().index(), state.replicas.get(peer));
    // A damaged range can be longer than one batch.
    long nextIndex = entries.getLast().header().index() + 1;
    state.log.runWhenDurable(
        () ->
            state.log.readEntries(
                nextIndex,
                nextIndex,
                0,
                nextEntries -> {
                  if (state.log.getCorruptIndexes().contains(nextIndex)) {
                    state.sendMessage(
                        peer, new EntryRepairRequest(state.createSenderState(), nextIndex));
                  }
                }));
  }
}
