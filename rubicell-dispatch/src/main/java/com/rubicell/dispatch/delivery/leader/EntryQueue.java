package com.rubicell.dispatch.delivery.leader;

import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.protocol.Environment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Journals the entries that the worker derives, one batch at a time. A large batch is appended in
 * parts, each once the previous one is applied, so it never fills the journal's window or delays an
 * instruction by more than one part.
 */
final class EntryQueue {
  private static final int PART_BYTES = 16 << 10;

  private record EncodedEntry(int type, long period, byte[] payload) {}

  private final Environment environment;
  private final ReplicatedJournal journal;
  private final FeedState state;
  private final ArrayDeque<EncodedEntry> entries = new ArrayDeque<>();
  private long lastAppendedIndex;
  private boolean isAwaitingWorker;
  private boolean isStopped;

  EntryQueue(Environment environment, ReplicatedJournal journal, FeedState state) {
    this.environment = environment;
    this.journal = journal;
    this.state = state;
  }

  /** Returns whether the previous batch is applied. */
  boolean isIdle() {
    return !isAwaitingWorker && entries.isEmpty() && lastAppendedIndex <= state.getAppliedIndex();
  }

  /** Runs {@code batchSource} on the worker, and appends its entries. Requires {@link #isIdle}. */
  void addBatch(Supplier<List<DispatchEntry>> batchSource) {
    isAwaitingWorker = true;
    environment.executeOnWorker(
        () -> {
          List<EncodedEntry> batch =
              batchSource.get().stream()
                  .map(
                      entry ->
                          new EncodedEntry(
                              entry.getType(), entry.getHeaderPeriod(), entry.encode()))
                  .toList();
          environment.execute(
              () -> {
                isAwaitingWorker = false;
                entries.addAll(batch);
                appendNextPart();
              });
        });
  }

  void handleEntryApplied() {
    if (lastAppendedIndex == state.getAppliedIndex() && !entries.isEmpty()) {
      environment.execute(this::appendNextPart);
    }
  }

  /** Call it in each tick too, since the journal may have had no room. */
  void appendNextPart() {
    if (isStopped || lastAppendedIndex > state.getAppliedIndex()) {
      return;
    }
    long byteCount = 0;
    while (byteCount < PART_BYTES && !entries.isEmpty() && journal.getAdmission().allowsReserve()) {
      EncodedEntry entry = entries.removeFirst();
      lastAppendedIndex = journal.append(entry.type(), entry.period(), entry.payload()).index();
      byteCount += entry.payload().length;
    }
  }

  void stop() {
    isStopped = true;
  }
}
