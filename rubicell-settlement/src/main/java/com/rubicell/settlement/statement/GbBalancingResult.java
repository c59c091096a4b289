package com.rubicell.settlement.statement;

import com.rubicell.settlement.ExactSum;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One region under {@code gb-balancing}. Bid volumes are negative or zero. Each displaced span adds
 * to both volumes, so they and their amounts can exceed 64 bits.
 */
public record GbBalancingResult(
    long offerPrice,
    long bidPrice,
    long baselineJ,
    BigInteger offerJ,
    BigInteger bidJ,
    long nonDeliveredOfferJ,
    long nonDeliveredBidJ,
    long imbalanceJ,
    BigInteger offerPence,
    BigInteger bidPence,
    long nonDeliveryPence,
    long imbalancePence,
    @Nullable List<PairResult> pairs) {

  /** The part of one pair of the ladder, from version 3 on. */
  public record PairResult(
      int pairId,
      long bandW,
      long offerPrice,
      long bidPrice,
      BigInteger offerJ,
      BigInteger bidJ,
      long nonDeliveredJ,
      BigInteger offerPence,
      BigInteger bidPence) {}

  public long computeNetPence() {
    return ExactSum.saturateValue(
        offerPence
            .add(bidPence)
            .add(BigInteger.valueOf(nonDeliveryPence))
            .add(BigInteger.valueOf(imbalancePence)));
  }
}
