package com.rubicell.dispatch.fleet;

import java.math.BigInteger;

/** Exact integer arithmetic for pro rata shares. */
public final class Proportions {
  private Proportions() {}

  /**
   * Returns {@code value * numerator / denominator} rounded towards zero. The product may exceed 64
   * bits.
   */
  public static long scaleValue(long value, long numerator, long denominator) {
    long product = value * numerator;
    if (Math.multiplyHigh(value, numerator) == product >> 63) {
      return product / denominator;
    }
    return BigInteger.valueOf(value)
        .multiply(BigInteger.valueOf(numerator))
        .divide(BigInteger.valueOf(denominator))
        .longValueExact();
  }

  /** As {@link #scaleValue} for arguments that are not negative, but rounds up. */
  public static long scaleUp(long value, long numerator, long denominator) {
    long result = scaleValue(value, numerator, denominator);
    return result * denominator == value * numerator ? result : result + 1;
  }

  /** A stream takes ten times as long on the leader, where its call sites are megamorphic. */
  public static long sumValues(long[] values) {
    long sum = 0;
    for (long value : values) {
      sum += value;
    }
    return sum;
  }

  /**
   * Divides {@code total}, which is positive. Rounding the running sum makes the shares add up
   * exactly, and keeps each within 1 of its exact value. None exceeds its weight if {@code total}
   * is at most the sum of the weights.
   */
  public static long[] divideTotal(long total, long[] weights) {
    long weightSum = sumValues(weights);
    long[] shares = new long[weights.length];
    long cumulativeWeight = 0;
    long assigned = 0;
    for (int i = 0; i < weights.length; i++) {
      cumulativeWeight += weights[i];
      shares[i] = scaleValue(total, cumulativeWeight, weightSum) - assigned;
      assigned += shares[i];
    }
    return shares;
  }
}
