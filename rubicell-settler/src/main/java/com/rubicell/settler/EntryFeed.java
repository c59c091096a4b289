package com.rubicell.settler;

import com.rubicell.consensus.EntryListener;
import com.rubicell.consensus.JournalSubscriber;
import com.rubicell.consensus.Subscription;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Environment;
import com.rubicell.settler.archive.LostFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A bounded buffer of committed entries between the node thread and the replay thread. */
final class EntryFeed implements EntryListener, AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  private final Environment environment;
  private final JournalSubscriber subscriber;

  /** Used only on the node thread. */
  private final Map<Integer, Subscription> subscriptionByJournal = new TreeMap<>();

  private final List<Entry> entries = new ArrayList<>();
  private long bufferedBytes;
  private @Nullable String failure;

  EntryFeed(Environment environment, JournalSubscriber subscriber) {
    this.environment = environment;
    this.subscriber = subscriber;
  }

  /** Ends any earlier subscription to the journal, whose buffered entries are still returned. */
  void subscribeToJournal(int journalId, long firstIndex) {
    environment.execute(
        () -> {
          Subscription previous =
              subscriptionByJournal.put(
                  journalId, subscriber.subscribe(journalId, firstIndex, this));
          if (previous != null) {
            previous.cancel();
          }
        });
  }

  /**
   * Returns the entries received since the last call.
   *
   * @throws LostFileException if the replicas have deleted an entry that was not yet received
   */
  synchronized List<Entry> takeEntries() throws IOException {
    if (failure != null) {
      throw new LostFileException(failure);
    }
    if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      environment.execute(() -> subscriptionByJournal.values().forEach(Subscription::resume));
    }
    List<Entry> takenEntries = List.copyOf(entries);
    entries.clear();
    bufferedBytes = 0;
    return takenEntries;
  }

  @Override
  public synchronized void handleEntry(Entry entry) {
    entries.add(entry);
    bufferedBytes += EntryHeader.BYTES + entry.payload().length;
    if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      subscriptionByJournal.values().forEach(Subscription::pause);
    }
  }

  @Override
  public synchronized void handleDeletedPrefix(long firstAvailableIndex) {
    failure =
        "a journal's entries before index " + firstAvailableIndex + " are only in the archive";
  }

  @Override
  public void close() {
    environment.execute(() -> subscriptionByJournal.values().forEach(Subscription::cancel));
  }
}
