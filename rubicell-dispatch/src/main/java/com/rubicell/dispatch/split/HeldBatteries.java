package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.schedule.Profile;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Chooses the batteries that one split keeps from serving their homes. Each one changes the
 * released output, and so the power that the setpoints must have. See journal/homes.md.
 */
final class HeldBatteries {
  /** A rotation releases at most 1/4 of the batteries beyond {@link #MIN_ROTATED_COUNT}. */
  private static final int RELEASE_DIVISOR = 4;

  /** The mean home power says little about one of so few batteries. */
  private static final int MIN_ROTATED_COUNT = 8;

  /** Bounds an extrapolation from setpoints that are hardly above the home power. */
  private static final int MAX_EXTRAPOLATION_FACTOR = 4;

  /** A level of this many mean homes tolerates the changes of one released home. */
  private static final int LEVEL_TO_HOME_RATIO = 100;

  /** This many homes may stay released at any level, so a small region holds no more for that. */
  private static final int MIN_RELEASED_LIMIT = 64;

  private final Correction correction;

  /** The batteries that a restriction holds, which count as running. */
  private final BitSet reservedOffsets;

  private final BitSet previousOffsets;
  private final BitSet eligibleOffsets;
  private final long[][] membersByLinkClass;

  /** Batteries that moved into the region after the entry {@code startIndex} are not eligible. */
  HeldBatteries(
      LimitedRegion region,
      BitSet reservedOffsets,
      Correction correction,
      BitSet previousOffsets,
      long startIndex) {
    this.correction = correction;
    this.reservedOffsets = reservedOffsets;
    membersByLinkClass = region.getMembersByLinkClass();
    eligibleOffsets = region.findHoldableOffsets(startIndex);
    eligibleOffsets.or(reservedOffsets);
    this.previousOffsets = (BitSet) previousOffsets.clone();
    this.previousOffsets.and(eligibleOffsets);
  }

  /**
   * Returns the fewest batteries to hold. No battery then opposes the released homes unless all are
   * held. A correction releases none, because the next would undo the error of its estimate.
   */
  int computeMinCount(Profile level, Splitter.Cause cause) {
    int previousCount = previousOffsets.cardinality();
    int keptCount =
        switch (cause) {
          case NEW_LEVEL -> 0;
          case CORRECTION -> previousCount;
          case ROTATION ->
              previousCount - Math.max(0, previousCount - MIN_ROTATED_COUNT) / RELEASE_DIVISOR;
        };
    keptCount = Math.max(keptCount, reservedOffsets.cardinality());
    keptCount = Math.max(keptCount, eligibleOffsets.cardinality() - computeMaxReleasedCount(level));
    int sign = Integer.signum(correction.homeWatts());
    long excessWatts =
        Arrays.stream(level.watts())
            .map(watts -> sign * (correction.releasedWatts() - watts))
            .max()
            .orElseThrow();
    // The remainder must be large enough to be delivered.
    return excessWatts <= 0
        ? keptCount
        : Math.clamp(
            Math.ceilDiv(excessWatts + Capacity.MIN_WATTS, Math.abs(correction.homeWatts())),
            keptCount,
            eligibleOffsets.cardinality());
  }

  /**
   * Released homes change their load between two corrections, by an amount that grows with the
   * square root of their number. Returns how many keep that within the level's tolerance.
   */
  private int computeMaxReleasedCount(Profile level) {
    long levelWatts = Arrays.stream(level.watts()).map(Math::abs).min().orElseThrow();
    long ratio = levelWatts / Math.max(1, Math.abs(correction.homeWatts())) / LEVEL_TO_HOME_RATIO;
    return correction.homeWatts() == 0 || ratio > Short.MAX_VALUE
        ? Integer.MAX_VALUE
        : (int) Math.max(MIN_RELEASED_LIMIT, ratio * ratio);
  }

  /**
   * Returns the count to try after a split for {@code heldCount} needed the higher {@code
   * runningCount}. Each further battery raises the setpoints by its home power, which needs more.
   */
  int extrapolateCount(int heldCount, BitSet runningOffsets, Profile setpoints) {
    int runningCount = runningOffsets.cardinality();
    long homeWatts = Math.abs(correction.homeWatts());
    long meanWatts =
        setpoints.computePeakWatts(correction.homeWatts() > 0 ? Direction.EXPORT : Direction.IMPORT)
            / Math.max(1, runningCount - reservedOffsets.cardinality());
    long extraCount =
        (runningCount - heldCount - 1)
            * homeWatts
            / Math.max(meanWatts - homeWatts, Math.max(1, homeWatts / MAX_EXTRAPOLATION_FACTOR));
    var candidates = (BitSet) runningOffsets.clone();
    candidates.or(eligibleOffsets);
    return (int) Math.min(runningCount + extraCount, candidates.cardinality());
  }

  /** Adds to the running batteries those that were held before, and then the shortest links. */
  BitSet selectOffsets(BitSet runningOffsets, int heldCount) {
    int wordCount = membersByLinkClass[0].length;
    long[] heldWords = Arrays.copyOf(runningOffsets.toLongArray(), wordCount);
    int missingCount = heldCount - runningOffsets.cardinality();
    for (BitSet preferredOffsets : new BitSet[] {previousOffsets, eligibleOffsets}) {
      long[] preferredWords = preferredOffsets.toLongArray();
      for (int linkClass = membersByLinkClass.length - 1; linkClass >= 0; linkClass--) {
        for (int i = 0; i < preferredWords.length && missingCount > 0; i++) {
          long bits = membersByLinkClass[linkClass][i] & preferredWords[i] & ~heldWords[i];
          if (Long.bitCount(bits) > missingCount) {
            bits = Long.expand((1L << missingCount) - 1, bits);
          }
          heldWords[i] |= bits;
          missingCount -= Long.bitCount(bits);
        }
      }
    }
    return BitSet.valueOf(heldWords);
  }

  /** Returns the offsets that have power at any point, or that a restriction holds. */
  BitSet findRunningOffsets(int[][] setpointsByPoint) {
    long[] words = new long[Math.ceilDiv(setpointsByPoint[0].length, Long.SIZE)];
    Arrays.stream(setpointsByPoint)
        .distinct()
        .forEach(
            setpoints -> {
              for (int i = 0; i < words.length; i++) {
                words[i] |= SetpointColumn.findNonZeroBits(setpoints, i * Long.SIZE);
              }
            });
    BitSet offsets = BitSet.valueOf(words);
    offsets.or(reservedOffsets);
    return offsets;
  }
}
