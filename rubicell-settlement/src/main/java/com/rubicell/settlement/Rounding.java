package com.rubicell.settlement;

import java.math.BigInteger;

/**
 * Divides by a positive denominator and rounds halves away from zero. Overflow throws an {@link
 * ArithmeticException}.
 */
public final class Rounding {
  private Rounding() {}

  public static long divideAndRound(long numerator, long denominator) {
    long quotient = numerator / denominator;
    long remainder = Math.abs(numerator % denominator);
    return remainder >= denominator - remainder ? quotient + Long.signum(numerator) : quotient;
  }

  public static long divideAndRound(BigInteger numerator, BigInteger denominator) {
    return divideUnbounded(numerator, denominator).longValueExact();
  }

  public static BigInteger divideUnbounded(BigInteger numerator, BigInteger denominator) {
    if (numerator.bitLength() < Long.SIZE && denominator.bitLength() < Long.SIZE) {
      return BigInteger.valueOf(divideAndRound(numerator.longValue(), denominator.longValue()));
    }
    BigInteger magnitude =
        numerator.abs().shiftLeft(1).add(denominator).divide(denominator.shiftLeft(1));
    return numerator.signum() < 0 ? magnitude.negate() : magnitude;
  }
}
