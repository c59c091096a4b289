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

  int allocateSlot(long token) {
    if (freeSlots.isEmpty()) {
      tokens.add(token);
      unresolvedCounts.add(0);
      return tokens.size() - 1;
    }
    int slot = freeSlots.popInt();
    tokens.set(slot, token);

    return slot;
  }

  long getToken(int slot) {
    return tokens.getLong(slot);
  }

  /** Completes the submission if no unresolved reading remains. */
  void changeUnresolvedCount(int slot, int change) {
    int unresolvedCount = unresolvedCounts.getInt(slot) + change;
    unresolvedCounts.set(slot, unresolvedCount);
    if (unresolvedCount == 0) {
      freeSlots.push(slot);
      listener.handleReadingsCommitted(tokens.getLong(slot));
    }
  }
}
