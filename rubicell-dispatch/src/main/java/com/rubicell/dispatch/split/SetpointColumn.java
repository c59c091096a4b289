package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * One region's setpoints in one direction, while a split changes them. Each change is made with the
 * best link classes that have room for it, without sorting. Parameters and results are magnitudes
 * unless stated otherwise.
 */
final class SetpointColumn {
  private final Capacity capacity;
  private final int directionSign;
  private final int[] signedWatts;
  private final long[] wattsByClass;
  private long totalWatts;
  private int lastChangedOffset;
  private int spreadStride;

  /** Keeps as much of the signed {@code presentWatts} as {@code maxWattsByClass} allows. */
  SetpointColumn(Capacity capacity, int[] presentWatts, int[] maxWattsByClass) {
    this.capacity = capacity;
    directionSign = capacity.direction().getSign();
    signedWatts = Arrays.copyOf(presentWatts, capacity.offsetCount());
    wattsByClass =
        presentWatts.length == 0
            ? new long[maxWattsByClass.length]
            : limitSetpoints(signedWatts, directionSign, capacity.classByOffset(), maxWattsByClass);
    totalWatts = Proportions.sumValues(wattsByClass);
  }

  long getTotalWatts() {
    return totalWatts;
  }

  int getWatts(int offset) {
    return directionSign * signedWatts[offset];
  }

  void setWatts(int offset, int newWatts) {
    int changeWatts = newWatts - getWatts(offset);
    totalWatts += changeWatts;
    wattsByClass[capacity.classByOffset()[offset]] += changeWatts;
    signedWatts[offset] = directionSign * newWatts;
  }

  /** Returns, by link class, how far setpoints can rise (sign 1) or fall (-1) to their targets. */
  long[] sumRoom(int[] targetByClass, int sign) {
    long[] roomByClass = new long[targetByClass.length];
    boolean hasPartialTarget = false;
    for (int i = 0; i < roomByClass.length; i++) {
      roomByClass[i] =
          sign * ((long) targetByClass[i] * capacity.memberCounts()[i] - wattsByClass[i]);
      hasPartialTarget |=
          wattsByClass[i] > 0 && targetByClass[i] != (sign > 0 ? capacity.wattsByClass()[i] : 0);
    }
    // A class's sum gives its room only if no member can be beyond the target.
    if (hasPartialTarget) {
      Arrays.fill(roomByClass, 0);
      for (int offset = 0; offset < signedWatts.length; offset++) {
        int classIndex = capacity.classByOffset()[offset];
        roomByClass[classIndex] +=
            Math.max(0, sign * (targetByClass[classIndex] - getWatts(offset)));
      }
    }
    long[] roomByLinkClass = new long[RegionAvailability.LINK_CLASS_COUNT];
    for (int i = 0; i < roomByClass.length; i++) {
      roomByLinkClass[capacity.linkClassByClass()[i]] += roomByClass[i];
    }
    return roomByLinkClass;
  }

  /**
   * Moves setpoints to their targets until they sum to {@code levelWatts}, or none can move
   * further.
   */
  void approachLevel(long levelWatts, int[] targetByClass) {
    int sign = Long.signum(levelWatts - totalWatts);
    if (sign == 0) {
      return;
    }
    long[] room = sumRoom(targetByClass, sign);
    for (int linkClass = room.length - 1; linkClass > 0; linkClass--) {
      long changeWatts = Math.min(Math.abs(levelWatts - totalWatts), room[linkClass]);
      if (changeWatts > 0) {
        moveSetpoints(
            capacity.membersByLinkClass()[linkClass],
            targetByClass,
            sign,
            changeWatts,
            changeWatts == room[linkClass]);
      }
    }
  }

  /** Gives a remainder that is too small to be delivered to a running battery on as good a link. */
  void mergeSmallRemainder() {
    int remainderWatts = signedWatts.length == 0 ? 0 : getWatts(lastChangedOffset);
    if (remainderWatts == 0 || remainderWatts >= Capacity.MIN_WATTS) {
      return;
    }
    for (int offset = 0; offset < signedWatts.length; offset++) {
      if (getWatts(offset) <= capacity.getWatts(offset) - remainderWatts
          && getWatts(offset) >= Capacity.MIN_WATTS
          && capacity.getLinkClass(offset) >= capacity.getLinkClass(lastChangedOffset)) {
        setWatts(offset, getWatts(offset) + remainderWatts);
        setWatts(lastChangedOffset, 0);
        return;
      }
    }
  }

  /**
   * Returns signed setpoints in proportion to these, whose magnitudes sum to {@code levelWatts},
   * which is at most the total. Watts left by rounding go, one each, to the first running
   * batteries. The column must not change afterwards.
   */
  int[] scaleTo(long levelWatts) {
    Fields.requireRange("levelWatts", levelWatts, 0, totalWatts);
    if (levelWatts == totalWatts) {
      return signedWatts;
    }
    int[] setpoints = new int[signedWatts.length];
    long ratio = Proportions.scaleValue(1L << 62, levelWatts, totalWatts);
    long missingWatts = levelWatts;
    for (int offset = 0; offset < setpoints.length; offset++) {
      int scaledWatts = (int) Math.multiplyHigh(4L * getWatts(offset), ratio);
      setpoints[offset] = directionSign * scaledWatts;
      missingWatts -= scaledWatts;
    }
    // Rounding lost less than 1 + 2^-32 W of each running battery, so enough of them exist.
    for (int offset = 0; missingWatts > 0; offset++) {
      int extraWatts = Math.min(1, getWatts(offset));
      setpoints[offset] += directionSign * extraWatts;
      missingWatts -= extraWatts;
    }
    return setpoints;
  }

  /**
   * As {@link #scaleTo}, but setpoints below {@code leastWatts} are gathered on fewer batteries.
   * Those move more than their share of the energy, so they are the ones with the most to spare,
   * and each rotation chooses them again.
   *
   * @param usableJoules by offset
   * @param fullPowerMillis how long these setpoints would take to move the level's remaining energy
   */
  int[] scaleToDeliverable(
      long levelWatts, int leastWatts, IntToLongFunction usableJoules, long fullPowerMillis) {
    int[] setpoints = scaleTo(levelWatts);
    if (levelWatts == totalWatts) {
      return setpoints;
    }
    int[] smallOffsets =
        IntStream.range(0, setpoints.length)
            .filter(
                offset ->
                    Math.abs(setpoints[offset]) < Math.min(leastWatts, getWatts(offset))
                        && getWatts(offset) >= Capacity.MIN_WATTS)
            .toArray();
    long gatheredWatts =
        Arrays.stream(smallOffsets).mapToLong(offset -> Math.abs(setpoints[offset])).sum();
    long[] deficitJoules =
        Arrays.stream(smallOffsets)
            .mapToLong(
                offset ->
                    getWatts(offset) * fullPowerMillis / 1000 - usableJoules.applyAsLong(offset))
            .toArray();
    int[] sortedIndexes = IntStream.range(0, smallOffsets.length).toArray();
    LongArrays.radixSortIndirect(sortedIndexes, deficitJoules, /* stable= */ true);
    for (int index : sortedIndexes) {
      int maxWatts = Math.min(leastWatts, getWatts(smallOffsets[index]));
      int watts = gatheredWatts < maxWatts ? 0 : maxWatts;
      setpoints[smallOffsets[index]] = directionSign * watts;
      gatheredWatts -= watts;
    }
    for (int minWatts : new int[] {Capacity.MIN_WATTS, 0}) {
      for (int offset = 0; offset < setpoints.length && gatheredWatts > 0; offset++) {
        if (Math.abs(setpoints[offset]) >= minWatts) {
          int extraWatts =
              (int) Math.min(gatheredWatts, getWatts(offset) - Math.abs(setpoints[offset]));
          setpoints[offset] += directionSign * extraWatts;
          gatheredWatts -= extraWatts;
        }
      }
    }
    return setpoints;
  }

  /**
   * Limits {@code signedWatts} in place, clears those too small to be delivered, and returns the
   * sums of their magnitudes by class.
   */
  private static long[] limitSetpoints(
      int[] signedWatts, int sign, int[] classByOffset, int[] maxWattsByClass) {
    long[] sums = new long[maxWattsByClass.length];
    for (int first = 0; first < signedWatts.length; first += Long.SIZE) {
      for (long bits = findNonZeroBits(signedWatts, first); bits != 0; bits &= bits - 1) {
        int offset = first + Long.numberOfTrailingZeros(bits);
        int classIndex = classByOffset[offset];
        int maxWatts = maxWattsByClass[classIndex];
        int keptWatts = Math.min(sign * signedWatts[offset], maxWatts);
        keptWatts &= ~((keptWatts - Math.min(Capacity.MIN_WATTS, maxWatts)) >> 31);
        signedWatts[offset] = sign * keptWatts;
        sums[classIndex] += keptWatts;
      }
    }
    return sums;
  }

  /**
   * Moves setpoints of the bitmap {@code members} by {@code changeWatts} in all. Unless that moves
   * them all, it takes every eighth offset of a word, and words at a stride near the golden ratio.
   * Any number of batteries is then spread evenly over the offsets, and so over gateways and hubs.
   */
  private void moveSetpoints(
      long[] members, int[] targetByClass, int sign, long changeWatts, boolean movesAll) {
    int wordCount = Math.ceilDiv(signedWatts.length, Long.SIZE);
    if (spreadStride == 0 && !movesAll) {
      spreadStride = computeStride(wordCount);
    }
    int stride = movesAll ? 1 : spreadStride;
    long missingWatts = changeWatts;
    for (long mask = movesAll ? -1 : 0x0101_0101_0101_0101L;
        missingWatts > 0;
        mask = Long.rotateLeft(mask, 3)) {
      for (int step = 0, wordIndex = 0; step < wordCount && missingWatts > 0; step++) {
        missingWatts =
            moveWord(
                members[wordIndex] & mask,
                wordIndex * Long.SIZE,
                targetByClass,
                sign,
                missingWatts);
        wordIndex += wordIndex + stride < wordCount ? stride : stride - wordCount;
      }
    }
    totalWatts += sign * changeWatts;
  }

  /** Returns the part of {@code changeWatts} for which the offsets of {@code word} had no room. */
  private long moveWord(
      long word, int firstOffset, int[] targetByClass, int sign, long changeWatts) {
    int[] classes = capacity.classByOffset();
    long missingWatts = changeWatts;
    for (long bits = word; bits != 0 && missingWatts > 0; bits &= bits - 1) {
      int offset = firstOffset + Long.numberOfTrailingZeros(bits);
      int movedWatts = Math.max(0, sign * (targetByClass[classes[offset]] - getWatts(offset)));
      if (movedWatts > missingWatts) {
        movedWatts = (int) missingWatts;
        lastChangedOffset = offset;
      }
      missingWatts -= movedWatts;
      signedWatts[offset] += directionSign * sign * movedWatts;
      wattsByClass[classes[offset]] += (long) sign * movedWatts;
    }
    return missingWatts;
  }

  /** Returns a bit for each of the 64 values from {@code first} that is not 0, without a branch. */
  static long findNonZeroBits(int[] values, int first) {
    long bits = 0;
    int count = Math.min(values.length - first, Long.SIZE);
    // A descending loop fails the compiled code's check of its limit, which discards that code.
    for (int bit = 0; bit < count; bit++) {
      int value = values[first + bit];
      bits |= (long) ((value | -value) >>> 31) << bit;
    }
    return bits;
  }

  private static int computeStride(int wordCount) {
    int stride = Math.max(1, (int) (wordCount * 610L / 987));
    while (BigInteger.valueOf(stride).gcd(BigInteger.valueOf(wordCount)).intValue() != 1) {
      stride++;
    }
    return stride;
  }
}
