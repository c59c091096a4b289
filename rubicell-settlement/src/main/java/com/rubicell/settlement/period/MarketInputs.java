package com.rubicell.settlement.period;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.settlement.algorithm.GbBalancingAlgorithm.Prices;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.PowerProfile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One period's baselines and prices. A newer entry replaces the values of the regions it names. */
public final class MarketInputs {
  private final Map<Integer, List<PowerProfile>> baselineByRegion = new TreeMap<>();
  private final Map<Integer, RegionPrices> pricesByRegion = new TreeMap<>();
  private Optional<Long> systemPrice = Optional.empty();

  /** Applies the period's market entries, which are in journal order. */
  MarketInputs(PeriodInterval interval, List<Entry> entries) {
    for (Entry entry : entries) {
      boolean isBeforePeriod = entry.header().timeMillis() < interval.toMillis(0);
      switch (DispatchEntry.decode(entry).orElseThrow()) {
        case SystemPrice price -> systemPrice = Optional.of(price.price());
        case Baseline baseline when isBeforePeriod -> applyBaseline(interval, baseline);
        case BidOfferPrices prices when isBeforePeriod ->
            prices.regions().forEach(region -> pricesByRegion.put(region.regionIndex(), region));
        // Baselines and bid and offer prices are frozen when the period begins.
        default -> {}
      }
    }
  }

  public static boolean includesType(int entryType) {
    return entryType == DispatchEntryType.BASELINE.getNumber()
        || entryType == DispatchEntryType.BID_OFFER_PRICES.getNumber()
        || entryType == DispatchEntryType.SYSTEM_PRICE.getNumber();
  }

  List<PowerProfile> getBaselineSegments(int regionIndex) {
    return baselineByRegion.getOrDefault(regionIndex, List.of());
  }

  Prices getPrices(int regionIndex, long appliedSystemPrice) {
    RegionPrices prices =
        pricesByRegion.getOrDefault(regionIndex, new RegionPrices(regionIndex, 0, 0));
    return new Prices(prices.offerPrice(), prices.bidPrice(), appliedSystemPrice);
  }

  Optional<Long> getSystemPrice() {
    return systemPrice;
  }

  private void applyBaseline(PeriodInterval interval, Baseline baseline) {
    var segmentsByRegion = new TreeMap<Integer, List<PowerProfile>>();
    for (Baseline.Segment segment : baseline.segments()) {
      long[] timesMillis = {
        interval.toMillis(segment.startOffsetSeconds()),
        interval.toMillis(segment.endOffsetSeconds())
      };
      segmentsByRegion
          .computeIfAbsent(segment.regionIndex(), _ -> new ArrayList<>())
          .add(
              new PowerProfile(timesMillis, new long[] {segment.startWatts(), segment.endWatts()}));
    }
    baselineByRegion.putAll(segmentsByRegion);
  }
}
