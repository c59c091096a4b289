package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Prices that were imported again after a {@link PriceReset}, for a period that has begun or is
 * fixed. They replace the period's prices whenever they are journaled.
 */
@Since(7)
public record PriceRestatement(BidOfferLadders ladders) implements DispatchEntry {
  @Override
  public long getHeaderPeriod() {
    return ladders.period();
  }
}
