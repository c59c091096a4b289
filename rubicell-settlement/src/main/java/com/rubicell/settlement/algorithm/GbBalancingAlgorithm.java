package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.GbBalancingResult;
import java.math.BigInteger;
import java.util.List;

/**
 * {@code gb-balancing/1} and {@code /2} for one region, as in docs/spec/algorithms.md. Both are
 * frozen: a change of any result needs a new version.
 */
public final class GbBalancingAlgorithm {
  private final RegionBaseline baseline;
  private final ScheduleChanges changes;
  private final ExactSum offerJoules = new ExactSum();
  private final ExactSum bidJoules = new ExactSum();

  /** The prices of one region and period. */
  public record Prices(long offerPrice, long bidPrice, long systemPrice) {}

  public GbBalancingAlgorithm(PeriodInterval interval, RegionBaseline baseline) {
    this.baseline = baseline;
    changes =
        new ScheduleChanges(
            interval,
            baseline,
            (_, previousJoules, joules) -> {
              ExactSum volume = joules > previousJoules ? offerJoules : bidJoules;
              volume.add(joules);
              volume.subtract(previousJoules);
            });
  }

  /** Computes the volumes of version 1 from {@code instructions}, which are in journal order. */
  public void applyInstructions(List<RegionInstruction> instructions) {
    changes.applyInstructions(instructions);
  }

  /** Computes the volumes of version 2 from {@code spans}, which are in journal order. */
  public void applySpans(List<AcceptedSpan> spans) {
    changes.applySpans(spans);
  }

  public GbBalancingResult computeResult(Ruleset ruleset, long deliveredJoules, Prices prices) {
    long baselineJoules = baseline.sumJoules();
    BigInteger offer = offerJoules.getValue();
    BigInteger bid = bidJoules.getValue();
    BigInteger accepted = offer.add(bid);
    BigInteger gap =
        BigInteger.valueOf(baselineJoules)
            .add(accepted)
            .subtract(BigInteger.valueOf(deliveredJoules));
    BigInteger nonDeliveredOffer = gap.max(BigInteger.ZERO).min(offer);
    BigInteger nonDeliveredBid = gap.min(BigInteger.ZERO).max(bid);
    BigInteger imbalance = accepted.min(nonDeliveredOffer).max(nonDeliveredBid);
    var offerPrice = BigInteger.valueOf(prices.offerPrice());
    var bidPrice = BigInteger.valueOf(prices.bidPrice());
    var systemPrice = BigInteger.valueOf(prices.systemPrice());
    BigInteger offerMargin = offerPrice.subtract(systemPrice).max(BigInteger.ZERO);
    BigInteger bidMargin = bidPrice.subtract(systemPrice).min(BigInteger.ZERO);
    BigInteger nonDeliveryValue =
        nonDeliveredOffer.multiply(offerMargin).add(nonDeliveredBid.multiply(bidMargin));
    var rounder = new AmountRounder(ruleset);
    return new GbBalancingResult(
        prices.offerPrice(),
        prices.bidPrice(),
        baselineJoules,
        offer,
        bid,
        nonDeliveredOffer.longValueExact(),
        nonDeliveredBid.longValueExact(),
        imbalance.longValueExact(),
        rounder.roundValue(offer.multiply(offerPrice)),
        rounder.roundValue(bid.multiply(bidPrice)),
        rounder.roundValue(nonDeliveryValue.negate()).longValueExact(),
        rounder.roundValue(imbalance.multiply(systemPrice).negate()).longValueExact(),
        null);
  }
}
