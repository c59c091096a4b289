package com.rubicell.simulation;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The one history that all nodes must agree on. An entry joins it when the first replica applies
 * it, so a committed entry that is lost shows as a different entry at the same index.
 */
final class CommittedJournals {
  private record Term(int journalId, long number) {}

  private final RunContext context;
  private final Map<Integer, List<Entry>> entriesByJournal = new HashMap<>();
  private final Map<EntryHeader, byte[]> snapshotByHeader = new HashMap<>();
  private final Set<Term> termsWithLeader = new HashSet<>();
  private final List<BiConsumer<EntryHeader, DispatchEntry>> dispatchListeners = new ArrayList<>();
  private final List<Consumer<Entry>> entryListeners = new ArrayList<>();

  private long maxTimeLeadMillis = 200;

  CommittedJournals(RunContext context) {
    this.context = context;
  }

  /**
   * Lets journal time be further ahead of true time, because a majority of wall clocks is wrong.
   */
  void increaseMaxTimeLead(long additionalMillis) {
    maxTimeLeadMillis += additionalMillis;
  }

  void addDispatchListener(BiConsumer<EntryHeader, DispatchEntry> listener) {
    dispatchListeners.add(listener);
  }

  void addEntryListener(Consumer<Entry> listener) {
    entryListeners.add(listener);
  }

  /** Returns the committed entries; the entry with index 1 is first. */
  List<Entry> getEntries(int journalId) {
    return entriesByJournal.computeIfAbsent(journalId, _ -> new ArrayList<>());
  }

  boolean containsEntry(int journalId, long index, Digest hash) {
    List<Entry> entries = getEntries(journalId);
    return index <= entries.size()
        && hash.equals(
            index == 0 ? Digest.ZERO : entries.get((int) index - 1).header().computeHash());
  }

  void recordAppliedEntry(NodeId nodeId, Entry entry) {
    EntryHeader header = entry.header();
    List<Entry> entries = getEntries(header.journalId());
    Check.P5_AGREEMENT.require(
        entry.isPayloadIntact(), () -> nodeId + " applied a corrupt payload of " + header);
    if (header.index() <= entries.size()) {
      requireCommitted(nodeId, header);
      return;
    }
    Check.P5_AGREEMENT.require(
        containsEntry(header.journalId(), header.index() - 1, header.previousHash()),
        () -> nodeId + " applied an entry that does not extend the committed chain: " + header);
    long minTimeMillis = entries.isEmpty() ? 0 : entries.getLast().header().timeMillis();
    long maxTimeMillis = context.simulation().getTimeMillis() + maxTimeLeadMillis;
    Check.JOURNAL_TIME.require(
        header.timeMillis() >= minTimeMillis && header.timeMillis() <= maxTimeMillis,
        () -> "expected a time in [" + minTimeMillis + ", " + maxTimeMillis + "]: " + header);
    entries.add(entry);
    entryListeners.forEach(listener -> listener.accept(entry));
    if (header.journalId() == JournalIds.DISPATCH) {
      DispatchEntry.decode(entry)
          .ifPresent(
              payload -> dispatchListeners.forEach(listener -> listener.accept(header, payload)));
    }
  }

  void requireCommitted(NodeId nodeId, EntryHeader header) {
    List<Entry> entries = getEntries(header.journalId());
    Check.P5_AGREEMENT.require(
        header.index() <= entries.size()
            && entries.get((int) header.index() - 1).header().equals(header),
        () -> nodeId + " holds another entry than the committed one at index " + header.index());
  }

  /** Checks that replicas reach one state, whether by entries alone or through a snapshot. */
  void recordState(NodeId nodeId, EntryHeader header, byte[] snapshot) {
    byte[] expected = snapshotByHeader.computeIfAbsent(header, _ -> snapshot);
    Check.P5_AGREEMENT.require(
        Arrays.equals(expected, snapshot),
        () ->
            "the state of "
                + nodeId
                + " after entry "
                + header.index()
                + " differs from another replica's at byte "
                + Arrays.mismatch(expected, snapshot)
                + " of "
                + expected.length);
  }

  void recordLeadership(NodeId nodeId, long term) {
    Check.P5_AGREEMENT.require(
        termsWithLeader.add(new Term(JournalIds.forReplica(nodeId), term)),
        () -> nodeId + " is the second leader of term " + term);
  }
}
