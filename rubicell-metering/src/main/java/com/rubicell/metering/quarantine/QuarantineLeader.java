package com.rubicell.metering.quarantine;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Answers {@link QuarantineRequest}s during one term of a shard's leader. */
public final class QuarantineLeader {
  /** Each listed key costs one lookup at the dispatch leader. */
  private static final int PAGE_KEY_COUNT = 512;

  /** The keys share it equally, so that one whose readings must wait holds up no other. */
  private static final int MAX_REQUESTED_READING_COUNT = 16_384;

  private record PendingRequest(
      long index, NodeId gateway, QuarantineRequest request, List<String> fullHubIds) {}

  private final Environment environment;
  private final ReplicatedJournal journal;
  private final QuarantineStore store;
  private final Queue<PendingRequest> pendingRequests = new ArrayDeque<>();

  /** All gateways share this position, and so the work. */
  private QuarantineKey lastListedKey = QuarantineKey.FIRST;

  public QuarantineLeader(
      Environment environment, ReplicatedJournal journal, QuarantineStore store) {
    this.environment = environment;
    this.journal = journal;
    this.store = store;
  }

  /** The store can exceed its limits by one request of each gateway. */
  public void handleRequest(NodeId gateway, QuarantineRequest request) {
    if (journal.getAdmission() != Admission.OPEN
        || pendingRequests.stream().anyMatch(pending -> pending.gateway().equals(gateway))) {
      return; // The gateway sends it again.
    }
    List<QuarantinedReadings> added = request.change().added();
    List<String> fullHubIds =
        added.stream()
            .map(readings -> readings.key().hubId())
            .filter(hubId -> !store.hasRoom(hubId))
            .distinct()
            .toList();
    var change =
        new QuarantineChange(
            added.stream().filter(readings -> store.hasRoom(readings.key().hubId())).toList(),
            request.change().removed());
    var pending = new PendingRequest(journal.getNextIndex(), gateway, request, fullHubIds);
    if (change.added().isEmpty() && change.removed().isEmpty()) {
      sendResponse(pending);
    } else {
      pendingRequests.add(pending);
      journal.append(QuarantineChange.ENTRY_TYPE, EntryHeader.NO_PERIOD, change.encode());
    }
  }

  public void handleEntryApplied(long index) {
    while (!pendingRequests.isEmpty() && pendingRequests.element().index() <= index) {
      sendResponse(pendingRequests.remove());
    }
  }

  private void sendResponse(PendingRequest pending) {
    QuarantineRequest request = pending.request();
    List<QuarantineKey> keys =
        store.listKeysAfter(lastListedKey, request.listsKeys() ? PAGE_KEY_COUNT : 0);
    if (!keys.isEmpty()) {
      lastListedKey = keys.getLast();
    }
    environment.send(
        pending.gateway(),
        new QuarantineResponse(
            request.requestId(),
            pending.fullHubIds(),
            store.listReadings(keys, 1),
            store.listReadings(
                request.requestedKeys(),
                Math.ceilDiv(
                    MAX_REQUESTED_READING_COUNT, Math.max(1, request.requestedKeys().size())))));
  }
}
