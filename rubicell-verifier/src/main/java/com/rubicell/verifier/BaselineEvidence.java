package com.rubicell.verifier;

import com.rubicell.journal.EntryHeader;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.verifier.BaselineAudit.Claim;
import com.rubicell.verifier.BaselineAudit.Verdict;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/** The readings of one claim's batteries in its compared seconds. Not thread-safe. */
final class BaselineEvidence {
  static final int TELEMETRY_AGE_SECONDS = 2;
  private static final int COMMIT_DELAY_SECONDS = 10;

  /** A second allows 1/20 of its readings' magnitudes, and the share of the missing ones. */
  private static final int MARGIN_DIVISOR = 20;

  private final Claim claim;
  private final int batteryCount;
  private final Map<Integer, Integer> ownUseWattsByPosition;

  /** These are by compared second. A position is a battery's rank within its region. */
  private final BitSet[] positions;

  /** The batteries that have a reading in any compared second. */
  private final BitSet reportingPositions = new BitSet();

  private final long[] joules;
  private final long[] magnitudes;

  /** {@code ownUseWattsByPosition} has the batteries that are offline in the claim's period. */
  BaselineEvidence(Claim claim, int batteryCount, Map<Integer, Integer> ownUseWattsByPosition) {
    this.claim = claim;
    this.batteryCount = batteryCount;
    this.ownUseWattsByPosition = ownUseWattsByPosition;
    int secondCount = (int) (claim.endS() - claim.startS()) + 2 * TELEMETRY_AGE_SECONDS;
    positions = new BitSet[secondCount];
    Arrays.setAll(positions, _ -> new BitSet());
    joules = new long[secondCount];
    magnitudes = new long[secondCount];
  }

  /** Returns whether an entry was journaled in the compared seconds, or soon after them. */
  boolean isTimely(EntryHeader header) {
    long offset =
        Math.floorDiv(header.timeMillis(), PeriodInterval.MILLIS_PER_SECOND)
            - claim.getFirstComparedSecond();
    return offset >= 0 && offset < positions.length + COMMIT_DELAY_SECONDS;
  }

  /** Ignores a second that is not compared, and any reading after a battery's first for it. */
  void addReading(int position, long second, long energyJoules) {
    long offset = second - claim.getFirstComparedSecond();
    if (offset >= 0 && offset < positions.length && !positions[(int) offset].get(position)) {
      positions[(int) offset].set(position);
      joules[(int) offset] += energyJoules;
      magnitudes[(int) offset] += Math.abs(energyJoules);
    }
  }

  /** Completes the readings with the own use of the offline batteries. Call it once. */
  void addOwnUse() {
    Arrays.stream(positions).forEach(reportingPositions::or);
    ownUseWattsByPosition.forEach(
        (position, watts) -> {
          for (int offset = 0; offset < positions.length; offset++) {
            addReading(position, claim.getFirstComparedSecond() + offset, watts);
          }
        });
  }

  /** Call it after {@link #addOwnUse}. */
  boolean hasReading(int position) {
    return reportingPositions.get(position);
  }

  /** Returns whether at most a twentieth of the values is missing. */
  boolean isComplete() {
    long count = Arrays.stream(positions).mapToLong(BitSet::cardinality).sum();
    return MARGIN_DIVISOR * count >= (MARGIN_DIVISOR - 1L) * batteryCount * positions.length;
  }

  /** Each second allows {@code extraWatts} beyond its margin. */
  Verdict compareWithClaim(long extraWatts) {
    boolean hasSecond = false;
    boolean isAtLeastMin = false;
    boolean isAtMostMax = false;
    for (int offset = 0; offset < positions.length; offset++) {
      long count = positions[offset].cardinality();
      if (count > 0 && 2 * count >= batteryCount) {
        long weight = MARGIN_DIVISOR * (batteryCount - count) + count;
        BigInteger margin =
            BigInteger.valueOf(magnitudes[offset])
                .multiply(BigInteger.valueOf(weight))
                .divide(BigInteger.valueOf(MARGIN_DIVISOR * count))
                .add(BigInteger.valueOf(extraWatts));
        var excess = BigInteger.valueOf(claim.powerW() - joules[offset]);
        hasSecond = true;
        isAtLeastMin |= excess.compareTo(margin.negate()) >= 0;
        isAtMostMax |= excess.compareTo(margin) <= 0;
      }
    }
    if (!hasSecond) {
      return Verdict.UNCHECKED;
    }
    return isAtLeastMin && isAtMostMax ? Verdict.MATCH : Verdict.MISMATCH;
  }
}
