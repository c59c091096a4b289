package com.rubicell.settlement.algorithm;

/**
 * One instruction in one region.
 *
 * @param inForceUntilMillis its end, or the earliest start of a newer instruction if that is
 *     earlier; at most the profile's start if it was never in force
 * @param hasExpiredSuccessor whether the region's next instruction ended before the period and is
 *     no longer carried, so that it returned the region to its baseline for the whole period
 */
public record RegionInstruction(
    String instructionId,
    long entryIndex,
    long price,
    PowerProfile profile,
    long inForceUntilMillis,
    boolean hasExpiredSuccessor) {

  /** Returns whether the instruction is in force at some time in {@code [fromMillis, toMillis)}. */
  public boolean isInForceDuring(long fromMillis, long toMillis) {
    return Math.max(fromMillis, profile.getStartMillis()) < Math.min(toMillis, inForceUntilMillis);
  }
}
