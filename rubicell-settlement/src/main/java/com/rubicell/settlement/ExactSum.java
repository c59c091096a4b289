package com.rubicell.settlement;

import java.math.BigInteger;
import java.util.function.ToLongFunction;

/**
 * A sum that cannot overflow, and so does not depend on the order of its terms. Not thread-safe.
 */
public final class ExactSum {
  private BigInteger overflowedSum = BigInteger.ZERO;
  private long partialSum;

  /** Returns the {@code long} that is nearest to {@code value}. */
  public static long saturateValue(BigInteger value) {
    if (value.bitLength() < Long.SIZE) {
      return value.longValue();
    }
    return value.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** Returns the {@code long} that is nearest to {@code minuend - subtrahend}. */
  public static long subtractSaturated(long minuend, long subtrahend) {
    return saturateValue(BigInteger.valueOf(minuend).subtract(BigInteger.valueOf(subtrahend)));
  }

  /** Returns the {@code long} that is nearest to the sum. */
  public static <T> long sumSaturated(Iterable<T> items, ToLongFunction<T> selector) {
    var sum = new ExactSum();
    items.forEach(item -> sum.add(selector.applyAsLong(item)));
    return saturateValue(sum.getValue());
  }

  public void add(long term) {
    long result = partialSum + term;
    if (((partialSum ^ result) & (term ^ result)) < 0) {
      overflowedSum = getValue();
      result = term;
    }
    partialSum = result;
  }

  public void subtract(long term) {
    // -term does not fit for Long.MIN_VALUE.
    add(~term);
    add(1);
  }

  public BigInteger getValue() {
    return overflowedSum.add(BigInteger.valueOf(partialSum));
  }
}
