package com.rubicell.metering;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Counts the unresolved readings of each submission, whose readings may go to several shards.
 * Submissions occupy reused array slots, because most hold a single reading.
 */
final class PendingSubmissions {
  private final UploadListener listener;
  private final LongArrayList tokens = new LongArrayList();
  private final IntArrayList unresolvedCounts = new IntArrayList();
  private final IntArrayList freeSlots = new IntArrayList();

  PendingSubmissions(UploadListener listener) {
    this.listener = listener;
  }

  int allocateSlot(long token, int readingCount) {
    if (freeSlots.isEmpty()) {
      tokens.add(token);
      unresolvedCounts.add(readingCount);
      return tokens.size() - 1;
    }
    int slot = freeSlots.popInt();
    tokens.set(slot, token);
    unresolvedCounts.set(slot, readingCount);
    return slot;
  }

  long getToken(int slot) {
    return tokens.getLong(slot);
  }

  void refuseReading(int slot, int batteryIndex, long second, ReadingRefusal reason) {
    listener.handleReadingRefused(tokens.getLong(slot), batteryIndex, second, reason);
    resolveReading(slot);
  }

  void resolveReading(int slot) {
    int unresolvedCount = unresolvedCounts.getInt(slot) - 1;
    unresolvedCounts.set(slot, unresolvedCount);
    if (unresolvedCount == 0) {
      freeSlots.push(slot);
      listener.handleReadingsCommitted(tokens.getLong(slot));
    }
  }
}
