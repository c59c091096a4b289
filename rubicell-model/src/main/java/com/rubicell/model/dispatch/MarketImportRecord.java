package com.rubicell.model.dispatch;

import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * What an import adds or changes in one period, so that a repetition of it can report that. It
 * directly precedes the market entries, and settlement ignores it.
 *
 * @param lastRetainedPeriod replicas forget the record after this period
 */
@Since(6)
public record MarketImportRecord(
    long importId, long period, long lastRetainedPeriod, List<Change> changes)
    implements DispatchEntry {
  /**
   * One region's value, or the system price if {@code regionIndex} is negative. The lists are empty
   * for an added value.
   */
  public record Change(
      int regionIndex, boolean isAdded, List<Long> previousPrices, List<Pair> previousPairs) {}
}
