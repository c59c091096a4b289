package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import java.util.ArrayList;
import java.util.List;

/** The newest entries of the log, in memory. Every entry before them is committed and durable. */
final class LogTail {
  /** {@code cumulativeBytes} counts the frames from an arbitrary origin to the end of the entry. */
  private record Slot(Entry entry, EntryBoundary boundary, long cumulativeBytes) {}

  private final List<Slot> slots = new ArrayList<>();
  private EntryBoundary base;
  private long baseCumulativeBytes;

  LogTail(EntryBoundary base) {
    this.base = base;
  }

  /** Returns the index of the last entry that is not in memory. */
  long getBaseIndex() {
    return base.index();
  }

  EntryBoundary getLastBoundary() {
    return slots.isEmpty() ? base : slots.getLast().boundary();
  }

  EntryBoundary getBoundary(long index) {
    return index == base.index() ? base : getSlot(index).boundary();
  }

  Entry getEntry(long index) {
    return getSlot(index).entry();
  }

  /** Returns the size of the entries in memory whose index exceeds {@code index}. */
  long countBytesAfter(long index) {
    if (slots.isEmpty() || index >= getLastBoundary().index()) {
      return 0;
    }
    return slots.getLast().cumulativeBytes()
        - (index <= base.index() ? baseCumulativeBytes : getSlot(index).cumulativeBytes());
  }

  void addEntry(Entry entry, boolean startsSegment) {
    long previousBytes = slots.isEmpty() ? baseCumulativeBytes : slots.getLast().cumulativeBytes();
    slots.add(
        new Slot(
            entry,
            getLastBoundary().computeNext(entry.header(), startsSegment),
            previousBytes + SegmentFormat.computeFrameBytes(entry.header())));
  }

  void truncateAfter(long index) {
    slots.subList((int) (index - base.index()), slots.size()).clear();
  }

  /** Drops entries up to {@code maxIndex}, in bulk, while the tail exceeds {@code cacheBytes}. */
  void evictEntries(long maxIndex, long cacheBytes) {
    if (countBytesAfter(base.index()) <= cacheBytes + cacheBytes / 4) {
      return;
    }
    long index = base.index();
    while (index < maxIndex && countBytesAfter(index) > cacheBytes) {
      index++;
    }
    if (index > base.index()) {
      Slot lastEvicted = getSlot(index);
      slots.subList(0, (int) (index - base.index())).clear();
      base = lastEvicted.boundary();
      baseCumulativeBytes = lastEvicted.cumulativeBytes();
    }
  }

  private Slot getSlot(long index) {
    return slots.get(Math.toIntExact(index - base.index() - 1));
  }
}
