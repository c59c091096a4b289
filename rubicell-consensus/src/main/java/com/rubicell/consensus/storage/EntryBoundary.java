package com.rubicell.consensus.storage;

import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;

/**
 * The end of one entry: all that is needed to chain and store its successor without reading it.
 *
 * @param segmentIndex the first index of the segment that holds the entry
 * @param endOffset the offset in that segment of the byte after the entry
 */
public record EntryBoundary(
    long index, long term, long timeMillis, Digest hash, long segmentIndex, long endOffset) {
  /** The boundary before entry 1. */
  static final EntryBoundary ORIGIN = new EntryBoundary(0, 0, 0, Digest.ZERO, 1, 0);

  /** Returns the boundary before the first entry of a log whose earlier entries are deleted. */
  static EntryBoundary createBefore(EntryHeader header) {
    return new EntryBoundary(header.index() - 1, 0, 0, header.previousHash(), header.index(), 0);
  }

  /** Returns whether {@code header} is the next link of the hash chain. */
  public boolean isFollowedBy(EntryHeader header) {
    return header.index() == index + 1 && header.previousHash().equals(hash);
  }

  /**
   * Returns whether no hash chain can hold both this entry and one with the given values, because
   * neither the term nor the time decreases along a chain.
   */
  public boolean contradictsEntry(long otherIndex, long otherTerm, long otherTimeMillis) {
    return (otherIndex >= index && (otherTerm < term || otherTimeMillis < timeMillis))
        || (otherIndex <= index && (otherTerm > term || otherTimeMillis > timeMillis));
  }

  /** Returns the boundary after {@code header}, stored in this segment or first in a new one. */
  EntryBoundary computeNext(EntryHeader header, boolean startsSegment) {
    return new EntryBoundary(
        header.index(),
        header.term(),
        header.timeMillis(),
        header.computeHash(),
        startsSegment ? header.index() : segmentIndex,
        (startsSegment ? 0 : endOffset) + SegmentFormat.computeFrameBytes(header));
  }
}
