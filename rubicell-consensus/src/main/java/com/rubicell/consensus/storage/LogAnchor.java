package com.rubicell.consensus.storage;

/**
 * The range of the log that is known to be committed and durable. An unreadable entry inside it is
 * corruption, which is repaired from a peer; only entries after it can be a torn tail.
 *
 * @param firstIndex the lowest index that is not deleted; always the first index of a segment
 */
public record LogAnchor(long firstIndex, EntryBoundary committed) {
  static final LogAnchor EMPTY = new LogAnchor(1, EntryBoundary.ORIGIN);

  /** Returns the later value of each component; neither ever decreases. */
  LogAnchor mergeWith(LogAnchor other) {
    return new LogAnchor(
        Math.max(firstIndex, other.firstIndex),
        other.committed.index() > committed.index() ? other.committed : committed);
  }
}
