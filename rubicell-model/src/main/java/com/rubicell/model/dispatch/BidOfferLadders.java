package com.rubicell.model.dispatch;

import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.protocol.Since;
import java.util.List;

/** Regions' bid-offer pairs for a period. It takes effect when a {@link BidOfferPrices} would. */
@Since(6)
public record BidOfferLadders(String caller, long period, List<RegionLadder> regions)
    implements DispatchEntry {
  public static final int MAX_PAIR_ID = 16;

  public BidOfferLadders {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
  }

  /**
   * The prices of one band of power. Positive pairs stack upwards from the baseline, and negative
   * ones downwards. The outermost pair of each side has no limit.
   *
   * @param bandWatts the band's width, which is not negative on either side
   * @param offerPrice the price of an increase within the band, which undoes a negative pair's bid
   * @param bidPrice the price of a decrease within the band, which undoes a positive pair's offer
   */
  public record Pair(int pairId, long bandWatts, long offerPrice, long bidPrice) {
    public Pair {
      Fields.requireRange("the magnitude of pairId", Math.abs((long) pairId), 1, MAX_PAIR_ID);
      Fields.requireRange("bandWatts", bandWatts, 0, InstructionRequest.MAX_WATTS);
    }
  }

  /** One region's pairs, ascending by id, with at least one on each side of the baseline. */
  public record RegionLadder(int regionIndex, List<Pair> pairs) {
    public RegionLadder {
      List<Integer> pairIds = pairs.stream().map(Pair::pairId).toList();
      if (pairIds.isEmpty()
          || pairIds.getFirst() > 0
          || pairIds.getLast() < 0
          || !pairIds.equals(pairIds.stream().sorted().distinct().toList())) {
        throw new IllegalArgumentException(
            "pair ids must strictly ascend from a negative to a positive one, but were " + pairIds);
      }
    }

    /** Converts prices that have no undo prices. An acceptance is then undone at its own price. */
    public static RegionLadder fromPrices(RegionPrices prices) {
      return new RegionLadder(
          prices.regionIndex(),
          List.of(
              new Pair(-1, 0, prices.bidPrice(), prices.bidPrice()),
              new Pair(1, 0, prices.offerPrice(), prices.offerPrice())));
    }

    /** Returns the innermost offer and bid, which are all that an algorithm without pairs uses. */
    public RegionPrices toPrices() {
      int negativeCount = countNegativePairs();
      return new RegionPrices(
          regionIndex,
          pairs.get(negativeCount).offerPrice(),
          pairs.get(negativeCount - 1).bidPrice());
    }

    public int countNegativePairs() {
      return (int) pairs.stream().filter(pair -> pair.pairId() < 0).count();
    }
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
