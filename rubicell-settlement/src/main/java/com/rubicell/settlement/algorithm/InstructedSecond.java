package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.Money;
import java.math.BigInteger;

/**
 * The energy and the prices that a region's instructions give one second under {@code
 * pay-as-instructed}.
 */
final class InstructedSecond {
  private final ExactSum netJoules = new ExactSum();
  private BigInteger value = BigInteger.ZERO;
  private long maxPrice = Long.MIN_VALUE;
  private long minPrice = Long.MAX_VALUE;

  /** Adds one instruction's {@code joules}, which are not 0. */
  void addEnergy(long joules, long price) {
    netJoules.add(joules);
    value = value.add(Money.computeValue(joules, price));
    maxPrice = Math.max(maxPrice, price);
    minPrice = Math.min(minPrice, price);
  }

  BigInteger getNetJoules() {
    return netJoules.getValue();
  }

  /**
   * Returns what opposite instructions add to the value of the net energy. No meter can confirm it.
   */
  BigInteger computeReversalValue() {
    return value.subtract(getNetJoules().abs().multiply(getRate())).max(BigInteger.ZERO);
  }

  /** Returns the greatest product of a price and the sign of the net energy. */
  BigInteger getRate() {
    return getNetJoules().signum() > 0
        ? BigInteger.valueOf(maxPrice)
        : BigInteger.valueOf(minPrice).negate();
  }

  BigInteger getMaxAbsolutePrice() {
    return BigInteger.valueOf(maxPrice).max(BigInteger.valueOf(minPrice).negate());
  }
}
