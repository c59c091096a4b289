package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.schedule.Profile;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;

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

  /** After this many drafts whose running batteries had other homes, none is released again. */
  private static final int MAX_EXCHANGE_COUNT = 2;

  /** The first drafts of a split hold no more batteries than the extrapolation gives. */
  private static final int SLOW_GROWTH_DIVISOR = 8;

  /** The batteries to hold, and the setpoints that were drafted under {@code correction}. */
  record Selection(BitSet offsets, Correction correction, Splitter.Draft draft) {}

  private final LimitedRegion region;
  private final long startIndex;
  private final Correction correction;

  /** The batteries that a restriction holds, which count as running. */
  private final BitSet reservedOffsets;

  private final BitSet previousOffsets;
  private final BitSet eligibleOffsets;
  private final BitSet connectedOffsets;
  private final long[][] membersByLinkClass;

  /** Batteries that moved into the region after the entry {@code startIndex} are not eligible. */
  HeldBatteries(
      LimitedRegion region,
      BitSet reservedOffsets,
      Correction correction,
      BitSet previousOffsets,
      long startIndex) {
    this.region = region;
    this.startIndex = startIndex;
    this.correction = correction;
    this.reservedOffsets = reservedOffsets;
    membersByLinkClass = region.getMembersByLinkClass();
    eligibleOffsets = region.findHoldableOffsets(startIndex);
    eligibleOffsets.or(reservedOffsets);
    connectedOffsets = region.region().copyConnectedOffsets();
    this.previousOffsets = (BitSet) previousOffsets.clone();
    this.previousOffsets.and(eligibleOffsets);
  }

  /** Drafts setpoints until they fit the own use of the batteries that are held. */
  Selection selectBatteries(
      Profile level,
      Splitter.Cause cause,
      long timeMillis,
      Function<Correction, Splitter.Draft> drafter) {
    long toleranceWatts = computeLeastMagnitude(level) / TrimController.LEVEL_DEADBAND_DIVISOR;
    BitSet offsets = selectOffsets(reservedOffsets, computeMinCount(level, cause), level);
    Correction applied = applyOffsets(offsets);
    int growthCount = 0;
    int exchangeCount = 0;
    var keptOffsets = new BitSet();
    while (true) {
      Splitter.Draft draft = drafter.apply(applied);
      BitSet runningOffsets = findRunningOffsets(draft.setpointsByPoint());
      int heldCount = offsets.cardinality();
      if (runningOffsets.cardinality() <= heldCount) {
        keptOffsets.or(findOpposingOffsets(runningOffsets, draft, applied, timeMillis));
      }
      if (exchangeCount >= MAX_EXCHANGE_COUNT) {
        keptOffsets.or(offsets);
      }
      runningOffsets.or(keptOffsets);
      boolean needsMore = runningOffsets.cardinality() > heldCount;
      if (needsMore) {
        // The least step doubles, or setpoints that equal the homes would need a draft each.
        long minExtraCount = (1L << growthCount++) / SLOW_GROWTH_DIVISOR;
        heldCount = extrapolateCount(heldCount, runningOffsets, draft.profile(), minExtraCount);
      }
      offsets = selectOffsets(runningOffsets, heldCount, level);
      Correction exact = applyOffsets(offsets);
      if (!needsMore) {
        if (Math.abs(exact.releasedWatts() - applied.releasedWatts()) <= toleranceWatts) {
          return new Selection(offsets, applied, draft);
        }
        exchangeCount++;
      }
      applied = exact;
    }
  }

  /** Returns the idle batteries whose homes oppose a remainder that exceeds the capacity. */
  private BitSet findOpposingOffsets(
      BitSet runningOffsets, Splitter.Draft draft, Correction applied, long timeMillis) {
    var idleOffsets = (BitSet) eligibleOffsets.clone();
    idleOffsets.andNot(runningOffsets);
    Profile remainder = draft.level().addTrim(applied.trimThousandths());
    for (Direction direction : Direction.values()) {
      long peakWatts = remainder.computePeakWatts(direction);
      if (peakWatts > 0
          && peakWatts
              > region
                  .computeResplitCapacity(
                      direction,
                      Math.max(1, remainder.computeFullPowerMillis(direction, timeMillis)),
                      startIndex,
                      /* countsPresentLevel= */ false)
                  .totalWatts()) {
        return correction.selectOpposingOffsets(idleOffsets, direction);
      }
    }
    return new BitSet();
  }

  private static long computeLeastMagnitude(Profile level) {
    return Arrays.stream(level.watts()).map(Math::abs).min().orElseThrow();
  }

  /**
   * Returns the fewest batteries to hold, apart from those that {@link #selectOffsets} adds. A
   * correction releases none, because the next would undo the error of its estimate.
   */
  private int computeMinCount(Profile level, Splitter.Cause cause) {
    int previousCount = previousOffsets.cardinality();
    int keptCount =
        switch (cause) {
          case NEW_LEVEL -> 0;
          case CORRECTION -> previousCount;
          case ROTATION ->
              previousCount - Math.max(0, previousCount - MIN_ROTATED_COUNT) / RELEASE_DIVISOR;
        };
    keptCount = Math.max(keptCount, reservedOffsets.cardinality());
    return Math.max(keptCount, eligibleOffsets.cardinality() - computeMaxReleasedCount(level));
  }

  /**
   * Returns the correction of a split that holds {@code offsets}. An offline one serves its home.
   */
  private Correction applyOffsets(BitSet offsets) {
    var selectedOffsets = (BitSet) offsets.clone();
    selectedOffsets.and(connectedOffsets);
    return correction.applyHeldOffsets(selectedOffsets);
  }

  /**
   * Returns at least {@code minCount} batteries, including the running ones. No battery then needs
   * to oppose the released homes at {@code level}, unless all are held.
   */
  private BitSet selectOffsets(BitSet runningOffsets, int minCount, Profile level) {
    int heldCount = minCount;
    // Doubling the least step bounds the passes if the next homes are far below the mean.
    for (long minStep = 1; ; minStep *= 2) {
      BitSet offsets = fillOffsets(runningOffsets, heldCount);
      long excessWatts = computeExcessWatts(applyOffsets(offsets), level);
      if (excessWatts <= 0 || offsets.cardinality() < heldCount) {
        return offsets;
      }
      long step = Math.max(minStep, Math.ceilDiv(excessWatts, Math.abs(correction.homeWatts())));
      heldCount = (int) Math.min(Integer.MAX_VALUE, offsets.cardinality() + step);
    }
  }

  /** Returns by how much the released output must move towards 0 W. */
  private long computeExcessWatts(Correction applied, Profile level) {
    int sign = Integer.signum(correction.homeWatts());
    long leastWatts = Arrays.stream(level.watts()).map(watts -> sign * watts).min().orElseThrow();
    // A remainder that holding causes must be large enough to be delivered.
    int marginWatts = sign * correction.releasedWatts() > leastWatts ? Capacity.MIN_WATTS : 0;
    return sign * applied.releasedWatts() - leastWatts + marginWatts;
  }

  /**
   * Released homes change their load between two corrections, by an amount that grows with the
   * square root of their number. Returns how many keep that within the level's tolerance.
   */
  private int computeMaxReleasedCount(Profile level) {
    long levelWatts = computeLeastMagnitude(level);
    long ratio = levelWatts / Math.max(1, Math.abs(correction.homeWatts())) / LEVEL_TO_HOME_RATIO;
    return correction.homeWatts() == 0 || ratio > Short.MAX_VALUE
        ? Integer.MAX_VALUE
        : (int) Math.max(MIN_RELEASED_LIMIT, ratio * ratio);
  }

  /**
   * Returns the count to try after a split for {@code heldCount} needed the higher {@code
   * runningCount}. Each further battery raises the setpoints by its home power, which needs more.
   * It adds at least {@code minExtraCount}.
   */
  private int extrapolateCount(
      int heldCount, BitSet runningOffsets, Profile setpoints, long minExtraCount) {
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
    return (int)
        Math.min(runningCount + Math.max(minExtraCount, extraCount), candidates.cardinality());
  }

  /** Adds to the running batteries those that were held before, and then the shortest links. */
  private BitSet fillOffsets(BitSet runningOffsets, int heldCount) {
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
  private BitSet findRunningOffsets(int[][] setpointsByPoint) {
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
