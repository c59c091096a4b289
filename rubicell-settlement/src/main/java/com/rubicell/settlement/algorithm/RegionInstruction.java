package com.rubicell.settlement.algorithm;

import com.rubicell.model.dispatch.Span;

/**
 * One instruction in one region.
 *
 * @param span when it is in force; empty if never
 * @param hasExpiredSuccessor whether the region's next instruction ended before the period and is
 *     no longer carried, so that it returned the region to its baseline for the whole period
 */
public record RegionInstruction(
    String instructionId,
    long entryIndex,
    long price,
    boolean isCease,
    PowerProfile profile,
    Span span,
    boolean hasExpiredSuccessor) {

  /** Returns whether the instruction is in force at some time in {@code [fromMillis, toMillis)}. */
  public boolean isInForceDuring(long fromMillis, long toMillis) {
    return Math.max(fromMillis, span.startMillis()) < Math.min(toMillis, span.endMillis());
  }

  /** Rounds every time up to a whole second, as {@code gb-balancing} does. */
  RegionInstruction roundUpToSeconds() {
    long[] timesMillis = profile.timesMillis().clone();
    for (int i = 0; i < timesMillis.length; i++) {
      timesMillis[i] = roundUpToSecond(timesMillis[i]);
    }
    return new RegionInstruction(
        instructionId,
        entryIndex,
        price,
        isCease,
        new PowerProfile(timesMillis, profile.watts()),
        new Span(roundUpToSecond(span.startMillis()), roundUpToSecond(span.endMillis())),
        hasExpiredSuccessor);
  }

  private static long roundUpToSecond(long timeMillis) {
    return timeMillis - Math.ceilMod(timeMillis, PeriodInterval.MILLIS_PER_SECOND);
  }
}
