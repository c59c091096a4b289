package com.rubicell.settlement.statement;

/** One region under {@code gb-balancing}. Bid volumes are negative or zero. */
public record GbBalancingResult(
    long offerPrice,
    long bidPrice,
    long baselineJ,
    long offerJ,
    long bidJ,
    long nonDeliveredOfferJ,
    long nonDeliveredBidJ,
    long imbalanceJ,
    long offerPence,
    long bidPence,
    long nonDeliveryPence,
    long imbalancePence) {

  public long computeNetPence() {
    return Math.addExact(
        Math.addExact(offerPence, bidPence), Math.addExact(nonDeliveryPence, imbalancePence));
  }
}
