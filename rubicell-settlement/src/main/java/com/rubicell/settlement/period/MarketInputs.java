package com.rubicell.settlement.period;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.settlement.algorithm.AcceptedSpan;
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
  private final PeriodInterval interval;
  private final List<RegionSchedule> schedules;
  private Optional<Long> systemPrice = Optional.empty();

  /** Applies the period's market entries, which are in journal order. */
  MarketInputs(PeriodInputs inputs, List<Entry> entries) {
    interval = inputs.interval();
    schedules = inputs.schedules();
    for (Entry entry : entries) {
      long index = entry.header().index();
      boolean isBeforePeriod = entry.header().timeMillis() < interval.toMillis(0);
      switch (DispatchEntry.decode(entry).orElseThrow()) {
        case SystemPrice price -> systemPrice = Optional.of(price.price());
        case Baseline baseline when isBeforePeriod -> applyBaseline(index, baseline);
        case BidOfferPrices prices -> applyPrices(index, isBeforePeriod, prices);
        default -> {}
      }
    }
  }

  public static boolean includesType(int entryType) {
    return entryType == DispatchEntryType.BASELINE.getNumber()
        || entryType == DispatchEntryType.BID_OFFER_PRICES.getNumber()
        || entryType == DispatchEntryType.MEASURED_BASELINE.getNumber()
        || entryType == DispatchEntryType.BID_OFFER_LADDERS.getNumber()
        || entryType == DispatchEntryType.SYSTEM_PRICE.getNumber();
  }

  List<PowerProfile> getBaselineSegments(int regionIndex) {
    return baselineByRegion.getOrDefault(regionIndex, List.of());
  }

  Prices getPrices(int regionIndex, long appliedSystemPrice) {
    List<AcceptedSpan> spans = schedules.get(regionIndex).acceptedSpans();
    long defaultPrice = spans.isEmpty() ? 0 : spans.getFirst().instruction().price();
    RegionPrices prices =
        pricesByRegion.getOrDefault(
            regionIndex, new RegionPrices(regionIndex, defaultPrice, defaultPrice));
    return new Prices(prices.offerPrice(), prices.bidPrice(), appliedSystemPrice);
  }

  Optional<Long> getSystemPrice() {
    return systemPrice;
  }

  private long getFixingIndex(int regionIndex) {
    return regionIndex >= 0 && regionIndex < schedules.size()
        ? schedules.get(regionIndex).fixingIndex()
        : RegionSchedule.NOT_FIXED;
  }

  private void applyPrices(long entryIndex, boolean isBeforePeriod, BidOfferPrices prices) {
    for (RegionPrices region : prices.regions()) {
      long fixingIndex = getFixingIndex(region.regionIndex());
      if (entryIndex < fixingIndex && isBeforePeriod) {
        pricesByRegion.put(region.regionIndex(), region);
      } else if (entryIndex < fixingIndex && fixingIndex != RegionSchedule.NOT_FIXED) {
        pricesByRegion.putIfAbsent(region.regionIndex(), region);
      }
    }
  }

  private void applyBaseline(long entryIndex, Baseline baseline) {
    var segmentsByRegion = new TreeMap<Integer, List<PowerProfile>>();
    for (Baseline.Segment segment : baseline.segments()) {
      if (entryIndex >= getFixingIndex(segment.regionIndex())) {
        continue;
      }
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
