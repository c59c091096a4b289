package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.settlement.market.MarketCsv;
import java.util.List;
import java.util.Optional;

/**
 * Bounds imported baselines and prices, which accumulate over imports. See journal/size-limits.md.
 */
final class MarketLimits {
  /** An entry repeats the earlier segments of its regions, so this bounds it to 5.6 MB. */
  private static final int MAX_PERIOD_SEGMENT_COUNT = MarketCsv.MAX_VALUE_COUNT;

  /** They take 56 to 80 MB of a snapshot. */
  private static final int MAX_OPEN_SEGMENT_COUNT = 2_000_000;

  /** They take up to 88 MB of a snapshot. 330 regions have as many in a month of simple prices. */
  private static final int MAX_OPEN_PAIR_COUNT = 1_000_000;

  private MarketLimits() {}

  /** Describes the limit that {@code ledger} would exceed with these prices for {@code period}. */
  static Optional<String> findPriceExcess(
      MarketLedger ledger, long period, List<RegionLadder> ladders) {
    long addedCount = 0;
    for (RegionLadder ladder : ladders) {
      Optional<RegionLadder> previous =
          ledger.getRegion(ladder.regionIndex()).findImportedPrices(period);
      addedCount += ladder.pairs().size() - previous.map(old -> old.pairs().size()).orElse(0);
    }
    long pairCount = addedCount;
    for (int regionIndex : ledger.getRegionIndexes()) {
      pairCount += ledger.getRegion(regionIndex).getPairCount();
    }
    return addedCount > 0 && pairCount > MAX_OPEN_PAIR_COUNT
        ? Optional.of(
            "with earlier imports, the periods that have not ended would have "
                + pairCount
                + " bid-offer pairs; the limit is "
                + MAX_OPEN_PAIR_COUNT)
        : Optional.empty();
  }

  /** Describes the limit that {@code ledger} would exceed once it has applied {@code entry}. */
  static Optional<String> findBaselineExcess(MarketLedger ledger, Baseline entry) {
    long periodCount = entry.segments().size();
    for (int regionIndex : MarketLedger.groupByRegion(entry).keySet()) {
      periodCount -= ledger.getRegion(regionIndex).getBaseline(entry.period()).size();
    }
    long openCount = periodCount;
    for (int regionIndex : ledger.getRegionIndexes()) {
      periodCount += ledger.getRegion(regionIndex).getBaseline(entry.period()).size();
      openCount += ledger.getRegion(regionIndex).getSegmentCount();
    }
    if (periodCount > MAX_PERIOD_SEGMENT_COUNT) {
      return describeExcess(
          "the period from " + ledger.getPeriodStart(entry.period()),
          periodCount,
          MAX_PERIOD_SEGMENT_COUNT);
    }
    return openCount > MAX_OPEN_SEGMENT_COUNT
        ? describeExcess("the periods that have not ended", openCount, MAX_OPEN_SEGMENT_COUNT)
        : Optional.empty();
  }

  private static Optional<String> describeExcess(String subject, long count, int maxCount) {
    return Optional.of(
        "with earlier imports, the baselines of "
            + subject
            + " would have "
            + count
            + " segments; the limit is "
            + maxCount);
  }
}
