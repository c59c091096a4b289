package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** One region's prices and baselines, for the periods that are not closed. */
final class RegionMarket {
  /** Each applies until the next one, so the last one before the open periods is kept too. */
  private final NavigableMap<Long, RegionPrices> importedPrices = new TreeMap<>();

  /** What each period's own entries say, whether imported or carried forward. */
  private final NavigableMap<Long, RegionPrices> journaledPrices = new TreeMap<>();

  private final NavigableMap<Long, List<Baseline.Segment>> baselines = new TreeMap<>();
  private final TreeSet<Long> coveredPeriods = new TreeSet<>();

  record PeriodPrices(long period, RegionPrices prices) {}

  record PeriodBaseline(long period, List<Baseline.Segment> segments) {}

  record Snapshot(
      List<PeriodPrices> importedPrices,
      List<PeriodPrices> journaledPrices,
      List<PeriodBaseline> baselines,
      List<Long> coveredPeriods) {
    static final Snapshot EMPTY = new Snapshot(List.of(), List.of(), List.of(), List.of());
  }

  RegionMarket(Snapshot snapshot) {
    snapshot.importedPrices().forEach(item -> importedPrices.put(item.period(), item.prices()));
    snapshot.journaledPrices().forEach(item -> journaledPrices.put(item.period(), item.prices()));
    snapshot.baselines().forEach(item -> baselines.put(item.period(), item.segments()));
    coveredPeriods.addAll(snapshot.coveredPeriods());
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        listPrices(importedPrices),
        listPrices(journaledPrices),
        baselines.entrySet().stream()
            .map(entry -> new PeriodBaseline(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(coveredPeriods));
  }

  void addPrices(long period, RegionPrices prices, boolean isImported) {
    journaledPrices.put(period, prices);
    if (isImported) {
      addImportedPrices(period, prices);
    }
  }

  void addImportedPrices(long period, RegionPrices prices) {
    importedPrices.put(period, prices);
  }

  void setBaseline(long period, List<Baseline.Segment> segments) {
    baselines.put(period, segments);
  }

  void markCovered(long period) {
    coveredPeriods.add(period);
  }

  void removePeriodsBefore(long period) {
    importedPrices
        .headMap(Objects.requireNonNullElse(importedPrices.floorKey(period), period))
        .clear();
    journaledPrices.headMap(period).clear();
    baselines.headMap(period).clear();
    coveredPeriods.headSet(period).clear();
  }

  boolean isCovered(long period) {
    return coveredPeriods.contains(period);
  }

  /** Returns 0 if no period is covered. */
  long getLastCoveredPeriod() {
    return coveredPeriods.isEmpty() ? 0 : coveredPeriods.last();
  }

  /** Returns {@link Long#MAX_VALUE} if no prices were imported. */
  long getFirstPricedPeriod() {
    return importedPrices.isEmpty() ? Long.MAX_VALUE : importedPrices.firstKey();
  }

  Optional<RegionPrices> findImportedPrices(long period) {
    return Optional.ofNullable(importedPrices.get(period));
  }

  Optional<RegionPrices> findJournaledPrices(long period) {
    return Optional.ofNullable(journaledPrices.get(period));
  }

  Optional<RegionPrices> findLastImportedPrices(long period) {
    return Optional.ofNullable(importedPrices.floorEntry(period)).map(Map.Entry::getValue);
  }

  List<Baseline.Segment> getBaseline(long period) {
    return baselines.getOrDefault(period, List.of());
  }

  private static List<PeriodPrices> listPrices(Map<Long, RegionPrices> pricesByPeriod) {
    return pricesByPeriod.entrySet().stream()
        .map(entry -> new PeriodPrices(entry.getKey(), entry.getValue()))
        .toList();
  }
}
