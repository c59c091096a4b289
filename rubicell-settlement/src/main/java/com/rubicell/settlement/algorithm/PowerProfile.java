package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.Rounding;
import java.math.BigInteger;

/** Power that is linear between points. Times never decrease, and two equal times are a step. */
public record PowerProfile(long[] timesMillis, long[] watts) {
  /** Converts twice an area in watt-milliseconds to joules. */
  private static final long DOUBLED_AREA_PER_JOULE = 2000;

  /** Below this product of watts and milliseconds, one second's area fits in 64 bits. */
  private static final int MAX_FAST_PRODUCT_BITS = 50;

  public static PowerProfile create(long startMillis, int[] offsetsMillis, long[] watts) {
    long[] timesMillis = new long[offsetsMillis.length];
    for (int point = 0; point < timesMillis.length; point++) {
      timesMillis[point] = startMillis + offsetsMillis[point];
    }
    return new PowerProfile(timesMillis, watts);
  }

  public long getStartMillis() {
    return timesMillis[0];
  }

  public long getEndMillis() {
    return timesMillis[timesMillis.length - 1];
  }

  /** Returns the energy of a second that lies within the profile. */
  long integrateSecond(PeriodInterval interval, int secondOffset) {
    return integrateJoules(interval.toMillis(secondOffset), interval.toMillis(secondOffset + 1L));
  }

  /**
   * Returns the exact integral over {@code [fromMillis, toMillis)}, rounded once. The interval is
   * not empty, is at most one second long and lies within the profile.
   */
  public long integrateJoules(long fromMillis, long toMillis) {
    int segment = 0;
    while (timesMillis[segment + 1] <= fromMillis) {
      segment++;
    }
    long startMillis = timesMillis[segment];
    long lengthMillis = timesMillis[segment + 1] - startMillis;
    // The magnitude of Long.MIN_VALUE keeps its sign bit, and so counts as 64 bits.
    long magnitude = Math.abs(watts[segment]) | Math.abs(watts[segment + 1]);
    if (toMillis > timesMillis[segment + 1]
        || countBits(magnitude) + countBits(lengthMillis) > MAX_FAST_PRODUCT_BITS
        || countBits(lengthMillis) > Integer.SIZE) {
      return integrateSegments(segment, fromMillis, toMillis);
    }
    long doubledMidpoint = (fromMillis - startMillis) + (toMillis - startMillis);
    long weightedWatts =
        watts[segment] * (2 * lengthMillis - doubledMidpoint)
            + watts[segment + 1] * doubledMidpoint;
    return Rounding.divideAndRound(
        weightedWatts * (toMillis - fromMillis), lengthMillis * DOUBLED_AREA_PER_JOULE);
  }

  private long integrateSegments(int firstSegment, long fromMillis, long toMillis) {
    BigInteger numerator = BigInteger.ZERO;
    BigInteger denominator = BigInteger.ONE;
    for (int segment = firstSegment; timesMillis[segment] < toMillis; segment++) {
      long startMillis = timesMillis[segment];
      long fromOffset = Math.max(fromMillis, startMillis) - startMillis;
      long toOffset = Math.min(toMillis, timesMillis[segment + 1]) - startMillis;
      if (toOffset > fromOffset) {
        BigInteger length = BigInteger.valueOf(timesMillis[segment + 1] - startMillis);
        BigInteger doubledMidpoint = BigInteger.valueOf(Math.addExact(fromOffset, toOffset));
        BigInteger area =
            BigInteger.valueOf(watts[segment])
                .multiply(length.shiftLeft(1).subtract(doubledMidpoint))
                .add(BigInteger.valueOf(watts[segment + 1]).multiply(doubledMidpoint))
                .multiply(BigInteger.valueOf(toOffset - fromOffset));
        numerator = numerator.multiply(length).add(area.multiply(denominator));
        denominator = denominator.multiply(length);
      }
    }
    return Rounding.divideAndRound(
        numerator, denominator.multiply(BigInteger.valueOf(DOUBLED_AREA_PER_JOULE)));
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
