package com.rubicell.model.dispatch;

import java.util.List;

/** Regions' prices for a period. They are journaled before the period begins. */
public record BidOfferPrices(String caller, long period, List<RegionPrices> regions)
    implements DispatchEntry {
  public BidOfferPrices {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
  }

  /** One region's prices. */
  public record RegionPrices(int regionIndex, long offerPrice, long bidPrice) {}

  public BidOfferLadders toLadders() {
    return new BidOfferLadders(
        caller, period, regions.stream().map(BidOfferLadders.RegionLadder::fromPrices).toList());
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
