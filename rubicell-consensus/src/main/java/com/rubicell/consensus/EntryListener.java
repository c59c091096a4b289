package com.rubicell.consensus;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;

/** Receives a journal's committed entries from a {@link JournalSubscriber}, once and in order. */
public interface EntryListener {
  /**
   * Handles an entry of a selected type. The subscriber has checked the header chain, but has not
   * hashed the payload.
   */
  void handleEntry(Entry entry);

  /** Handles an entry whose type was not selected. */
  default void handleHeader(EntryHeader header) {}

  /**
   * Reports that the next entry is deleted from the replicas. The subscription is cancelled: read
   * the entries below {@code firstAvailableIndex} from the archive, then subscribe again.
   */
  void handleDeletedPrefix(long firstAvailableIndex);
}
