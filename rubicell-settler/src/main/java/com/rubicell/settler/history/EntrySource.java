package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * A copy of part of one journal.
 *
 * @param isCommitted whether its entries are known to be committed
 * @param reader returns the entry at an index, or empty if it is absent or damaged. Indexes must
 *     ascend from call to call.
 * @param lastStoredIndex unless this copy is of another chain, the journal reaches that index, so
 *     an entry up to it that cannot be read is lost. 0 proves nothing.
 * @param unconfirmedIndex that of an entry whose header no checksum or successor confirms, or 0
 */
public record EntrySource(
    String name,
    boolean isCommitted,
    LongFunction<Optional<Entry>> reader,
    long lastStoredIndex,
    long unconfirmedIndex) {
  public EntrySource(String name, boolean isCommitted, LongFunction<Optional<Entry>> reader) {
    this(name, isCommitted, reader, 0);
  }

  public EntrySource(
      String name,
      boolean isCommitted,
      LongFunction<Optional<Entry>> reader,
      long lastStoredIndex) {
    this(name, isCommitted, reader, lastStoredIndex, 0);
  }

  public EntrySource withLastStoredIndex(long index) {
    return new EntrySource(name, isCommitted, reader, index, unconfirmedIndex);
  }

  /** Returns the part of this source from {@code firstIndex} to {@code lastIndex}, inclusive. */
  public EntrySource limitToRange(long firstIndex, long lastIndex) {
    return new EntrySource(
        name,
        isCommitted,
        index -> index < firstIndex || index > lastIndex ? Optional.empty() : reader.apply(index),
        Math.min(lastStoredIndex, lastIndex),
        unconfirmedIndex);
  }
}
