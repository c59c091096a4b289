package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.Money;
import com.rubicell.settlement.Rounding;
import java.math.BigInteger;

/**
 * The energy and the prices that a region's instructions give one second under {@code
 * pay-as-instructed}.
 */
final class InstructedSecond {
  private final ExactSum exportJoules = new ExactSum();
  private final ExactSum importJoules = new ExactSum();
  private BigInteger exportValue = BigInteger.ZERO;
  private BigInteger importValue = BigInteger.ZERO;
  private long maxPrice = Long.MIN_VALUE;
  private long minPrice = Long.MAX_VALUE;

  /** Adds one instruction's {@code joules}, which are not 0. */
  void addEnergy(long joules, long price) {
    if (joules > 0) {
      exportJoules.add(joules);
      exportValue = exportValue.add(Money.computeValue(joules, price));
    } else {
      importJoules.add(joules);
      importValue = importValue.add(Money.computeValue(joules, price));
    }
    maxPrice = Math.max(maxPrice, price);
    minPrice = Math.min(minPrice, price);
  }

  BigInteger getNetJoules() {
    return exportJoules.getValue().add(importJoules.getValue());
  }

  /** Returns the lesser magnitude of the export and the import. */
  BigInteger getReversedJoules() {
    return exportJoules.getValue().min(importJoules.getValue().negate());
  }

  /**
   * Returns what opposite instructions add to the value of the net energy. No meter can confirm it.
   */
  BigInteger computeReversalValue() {
    if (getReversedJoules().signum() == 0) {
      return BigInteger.ZERO;
    }
    BigInteger netJoules = getNetJoules();
    boolean isExport = netJoules.signum() > 0;
    BigInteger netValue =
        Rounding.divideUnbounded(
            netJoules.abs().multiply(isExport ? exportValue : importValue),
            (isExport ? exportJoules : importJoules).getValue().abs());
    return exportValue.add(importValue).subtract(netValue).max(BigInteger.ZERO);
  }

  /** Returns the greatest product of a price and the sign of the net energy. */
  BigInteger getRate() {
    return getNetJoules().signum() > 0
        ? BigInteger.valueOf(maxPrice)
        : BigInteger.valueOf(minPrice).negate();
  }
}
