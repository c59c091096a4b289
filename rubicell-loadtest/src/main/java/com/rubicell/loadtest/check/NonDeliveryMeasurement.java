package com.rubicell.loadtest.check;

import com.rubicell.settlement.Money;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Relates the non-delivery charges of each period's latest revision to its instructed amounts. */
final class NonDeliveryMeasurement {
  /** Converts joules times a scaled price in pounds per MWh to pence. */
  private static final double PENCE_PER_PRICE_JOULE =
      100 / (3.6e9 * Math.pow(10, Money.PRICE_SCALE));

  private record PeriodAmounts(long chargePence, double instructedPence) {}

  private final NavigableMap<Long, PeriodAmounts> amountsByEndMillis = new TreeMap<>();

  /** Replaces any earlier revision of the period that ends at {@code endMillis}. */
  void addRevision(long endMillis, List<PayAsInstructedResult> results) {
    amountsByEndMillis.put(
        endMillis,
        new PeriodAmounts(
            results.stream().mapToLong(PayAsInstructedResult::nonDeliveryChargePence).sum(),
            results.stream()
                .flatMap(result -> result.lines().stream())
                .mapToDouble(
                    line -> Math.abs(PENCE_PER_PRICE_JOULE * line.price() * line.instructedJ()))
                .sum()));
  }

  /**
   * Covers the periods that ended by {@code endMillis}. In later ones, the fleet had stopped
   * metering.
   */
  double computePercent(long endMillis) {
    Collection<PeriodAmounts> periods = amountsByEndMillis.headMap(endMillis, true).values();
    double instructedPence = periods.stream().mapToDouble(PeriodAmounts::instructedPence).sum();
    return instructedPence == 0
        ? 0
        : Math.round(
                1e4
                    * periods.stream().mapToLong(PeriodAmounts::chargePence).sum()
                    / instructedPence)
            / 100.0;
  }
}
