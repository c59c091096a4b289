package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.settlement.market.MarketCsv;
import java.util.Optional;

/** Bounds imported baselines, which accumulate over imports. See journal/size-limits.md. */
final class BaselineLimits {
  /** An entry repeats the earlier segments of its regions, so this bounds it to 5.6 MB. */
  private static final int MAX_PERIOD_SEGMENT_COUNT = MarketCsv.MAX_VALUE_COUNT;

  /** They take 56 to 80 MB of a snapshot. */
  private static final int MAX_OPEN_SEGMENT_COUNT = 2_000_000;

  private BaselineLimits() {}

  /** Describes the limit that {@code ledger} would exceed once it has applied {@code entry}. */
  static Optional<String> findExcess(MarketLedger ledger, Baseline entry) {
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
