package com.rubicell.settlement.algorithm;

/**
 * A part of an accepted instruction, which {@code gb-balancing} bills even if it was displaced.
 *
 * @param displacingIndex the entry that displaced it, or {@link #NOT_DISPLACED}
 */
public record AcceptedSpan(RegionInstruction instruction, long displacingIndex) {
  public static final long NOT_DISPLACED = 0;
}
