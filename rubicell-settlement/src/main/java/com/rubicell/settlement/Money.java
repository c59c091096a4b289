package com.rubicell.settlement;

import java.math.BigDecimal;
import java.math.BigInteger;

/** Converts energy and prices to pence. A price is an integer in 0.00001 GBP per MWh. */
public final class Money {
  /** The number of decimal digits of a price in GBP per MWh. */
  public static final int PRICE_SCALE = 5;

  /** 1,000,000 GBP per MWh. */
  public static final long MAX_PRICE = 100_000_000_000L;

  private static final BigInteger VALUE_PER_PENNY = BigInteger.valueOf(3_600_000_000_000L);

  private Money() {}

  /** Returns the exact product, which exceeds 64 bits for 22.5 MW at a real system price. */
  public static BigInteger computeValue(long joules, long price) {
    return BigInteger.valueOf(joules).multiply(BigInteger.valueOf(price));
  }

  /** Rounds a sum of results of {@link #computeValue} to pence. */
  public static BigInteger roundToPence(BigInteger value) {
    return Rounding.divideUnbounded(value, VALUE_PER_PENNY);
  }

  public static long computePence(long joules, long price) {
    long value = joules * price;
    boolean isExact = Math.multiplyHigh(joules, price) == value >> (Long.SIZE - 1);
    return isExact
        ? Rounding.divideAndRound(value, VALUE_PER_PENNY.longValue())
        : roundToPence(computeValue(joules, price)).longValueExact();
  }

  /** Formats an amount for display, such as {@code -12.30 GBP}. */
  public static String formatPence(long pence) {
    return BigDecimal.valueOf(pence, 2).toPlainString() + " GBP";
  }
}
