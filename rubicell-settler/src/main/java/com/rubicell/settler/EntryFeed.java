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
import org.jspecify.annotations.Nullable;

/** A bounded buffer of committed entries between the node thread and the replay thread. */
final class EntryFeed implements EntryListener, AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  private final Environment environment;
  private final JournalSubscriber subscriber;

  /** Used only on the node thread. */
  private final List<Subscription> subscriptions = new ArrayList<>();

  private final List<Entry> entries = new ArrayList<>();
  private long bufferedBytes;
  private @Nullable String failure;

  EntryFeed(Environment environment, JournalSubscriber subscriber) {
    this.environment = environment;
    this.subscriber = subscriber;
  }

  void subscribeToJournal(int journalId, long firstIndex) {
    environment.execute(() -> subscriptions.add(subscriber.subscribe(journalId, firstIndex, this)));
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
      environment.execute(() -> subscriptions.forEach(Subscription::resume));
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
      subscriptions.forEach(Subscription::pause);
    }
  }

  @Override
  public synchronized void handleDeletedPrefix(long firstAvailableIndex) {
    failure =
        "a journal's entries before index " + firstAvailableIndex + " are only in the archive";
  }

  @Override
  public void close() {
    environment.execute(() -> subscriptions.forEach(Subscription::cancel));
  }
}
