package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.Money;
import com.rubicell.settlement.Ruleset;
import java.math.BigInteger;

/**
 * Converts the amounts of one region and period to pence, in order.
 *
 * <p>Version 1 rounds each amount. Version 2 rounds their running sum and returns its increase, so
 * the results add up to the exact total rounded once.
 */
final class AmountRounder {
  private final boolean roundsOnce;
  private BigInteger totalValue = BigInteger.ZERO;
  private BigInteger totalPence = BigInteger.ZERO;

  AmountRounder(Ruleset ruleset) {
    roundsOnce = ruleset.algorithmVersion() >= 2;
  }

  long roundProduct(long joules, long price) {
    return roundsOnce
        ? roundValue(Money.computeValue(joules, price)).longValueExact()
        : Money.computePence(joules, price);
  }

  /** Takes a sum of results of {@link Money#computeValue}. */
  BigInteger roundValue(BigInteger value) {
    if (!roundsOnce) {
      return Money.roundToPence(value);
    }
    BigInteger previousPence = totalPence;
    totalValue = totalValue.add(value);
    totalPence = Money.roundToPence(totalValue);
    return totalPence.subtract(previousPence);
  }
}
