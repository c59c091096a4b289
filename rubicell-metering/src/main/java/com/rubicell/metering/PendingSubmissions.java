package com.rubicell.metering;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * Counts the unresolved readings of each submission, whose readings may go to several shards.
 * Submissions occupy reused array slots, because most hold a single reading. The slots are used in
 * rotation, so that consecutive submissions share cache lines.
 */
final class PendingSubmissions {
  private final UploadListener listener;
  private final LongArrayList tokens = new LongArrayList();
  private final IntArrayList unresolvedCounts = new IntArrayList();
  private final BitSet usedSlots = new BitSet();
  private int usedCount;
  private int nextSlot;

  PendingSubmissions(UploadListener listener) {
    this.listener = listener;
  }

  int allocateSlot(long token) {
    int slot = usedSlots.nextClearBit(nextSlot);
    if (slot == tokens.size()) {
      if (2 * usedCount < tokens.size()) {
        slot = usedSlots.nextClearBit(0);
      } else {
        tokens.add(0);
        unresolvedCounts.add(0);
      }
    }
    tokens.set(slot, token);
    usedSlots.set(slot);
    usedCount++;
    nextSlot = slot + 1;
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
      usedSlots.clear(slot);
      usedCount--;
      listener.handleReadingsCommitted(tokens.getLong(slot));
    }
  }
}
