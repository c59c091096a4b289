package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.protocol.Since;
import java.util.List;

/** What became of each value of a proposed market entry, as of entry {@code index}. */
public record MarketImport(long index, long period, List<Value> values)
    implements DispatchReply.CommandResult {
  public static final int NO_REGION = -1;

  /** Whether the period now has the proposed value and, if not, why. */
  public enum Result {
    ADDED,
    CHANGED,
    UNCHANGED,
    FIXED_BY_INSTRUCTION,
    PERIOD_HAS_BEGUN,
    NEWER_REVISION_EXISTS,
    UNUSED_BY_RULESET
  }

  /**
   * One region's prices or baseline, or the system price.
   *
   * @param previousPrices like {@code proposedPrices}, or empty if there were none
   * @param proposedPrices the offer and bid price, or the system price; empty for a baseline
   */
  public record Value(
      int regionIndex,
      Result result,
      List<Long> previousPrices,
      List<Long> proposedPrices,
      @Since(6) List<Pair> previousPairs,
      @Since(6) List<Pair> proposedPairs) {
    /** Creates a value that is not a ladder. */
    public Value(
        int regionIndex, Result result, List<Long> previousPrices, List<Long> proposedPrices) {
      this(regionIndex, result, previousPrices, proposedPrices, List.of(), List.of());
    }
  }
}
