package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.protocol.Since;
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
  private final NavigableMap<Long, RegionLadder> importedPrices = new TreeMap<>();

  /** What each period's own entries say, whether imported or carried forward. */
  private final NavigableMap<Long, RegionLadder> journaledPrices = new TreeMap<>();

  private final NavigableMap<Long, List<Baseline.Segment>> baselines = new TreeMap<>();
  private final TreeSet<Long> coveredPeriods = new TreeSet<>();

  /** The measured baseline of each period that an instruction has fixed under the baseline rule. */
  private final NavigableMap<Long, Measurement> fixedMeasurements = new TreeMap<>();

  private Optional<Measurement> lastMeasurement;

  /** The end of the last instruction that covered more periods than it could fix at once, or 0. */
  private long lastDeferredPeriod;

  /** {@code pairs} is empty in a snapshot from before ladders. */
  record PeriodPrices(long period, RegionPrices prices, @Since(6) List<Pair> pairs) {
    RegionLadder toLadder() {
      return pairs.isEmpty()
          ? RegionLadder.fromPrices(prices)
          : new RegionLadder(prices.regionIndex(), pairs);
    }
  }

  record PeriodMeasurement(long period, Measurement measurement) {}

  record PeriodBaseline(long period, List<Baseline.Segment> segments) {}

  record Snapshot(
      List<PeriodPrices> importedPrices,
      List<PeriodPrices> journaledPrices,
      List<PeriodBaseline> baselines,
      List<Long> coveredPeriods,
      @Since(6) List<PeriodMeasurement> fixedMeasurements,
      @Since(6) Optional<Measurement> lastMeasurement,
      @Since(6) long lastDeferredPeriod) {
    static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), List.of(), List.of(), List.of(), Optional.empty(), 0);
  }

  RegionMarket(Snapshot snapshot) {
    snapshot.importedPrices().forEach(item -> importedPrices.put(item.period(), item.toLadder()));
    snapshot.journaledPrices().forEach(item -> journaledPrices.put(item.period(), item.toLadder()));
    snapshot.baselines().forEach(item -> baselines.put(item.period(), item.segments()));
    coveredPeriods.addAll(snapshot.coveredPeriods());
    snapshot
        .fixedMeasurements()
        .forEach(item -> fixedMeasurements.put(item.period(), item.measurement()));
    lastMeasurement = snapshot.lastMeasurement();
    lastDeferredPeriod = snapshot.lastDeferredPeriod();
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        listPrices(importedPrices),
        listPrices(journaledPrices),
        baselines.entrySet().stream()
            .map(entry -> new PeriodBaseline(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(coveredPeriods),
        fixedMeasurements.entrySet().stream()
            .map(entry -> new PeriodMeasurement(entry.getKey(), entry.getValue()))
            .toList(),
        lastMeasurement,
        lastDeferredPeriod);
  }

  void addPrices(long period, RegionLadder prices, boolean isImported) {
    journaledPrices.put(period, prices);
    if (isImported) {
      addImportedPrices(period, prices);
    }
  }

  void addImportedPrices(long period, RegionLadder prices) {
    importedPrices.put(period, prices);
  }

  void setBaseline(long period, List<Baseline.Segment> segments) {
    baselines.put(period, segments);
  }

  void deferBaselinesUntil(long period) {
    lastDeferredPeriod = Math.max(lastDeferredPeriod, period);
  }

  boolean isDeferred(long period) {
    return period <= lastDeferredPeriod;
  }

  void addMeasurement(long period, Measurement measurement) {
    lastMeasurement = Optional.of(measurement);
    if (isDeferred(period)) {
      fixBaseline(period);
    }
  }

  Optional<Measurement> findLastMeasurement() {
    return lastMeasurement;
  }

  /** The leader journals a period's measurement directly before its first instruction. */
  void fixBaseline(long period) {
    lastMeasurement.ifPresent(measurement -> fixedMeasurements.putIfAbsent(period, measurement));
  }

  Optional<Measurement> findFixedMeasurement(long period) {
    return Optional.ofNullable(fixedMeasurements.get(period));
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
    fixedMeasurements.headMap(period).clear();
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

  Optional<RegionLadder> findImportedPrices(long period) {
    return Optional.ofNullable(importedPrices.get(period));
  }

  Optional<RegionLadder> findJournaledPrices(long period) {
    return Optional.ofNullable(journaledPrices.get(period));
  }

  Optional<RegionLadder> findLastImportedPrices(long period) {
    return Optional.ofNullable(importedPrices.floorEntry(period)).map(Map.Entry::getValue);
  }

  List<Baseline.Segment> getBaseline(long period) {
    return baselines.getOrDefault(period, List.of());
  }

  private static List<PeriodPrices> listPrices(Map<Long, RegionLadder> pricesByPeriod) {
    return pricesByPeriod.entrySet().stream()
        .map(
            entry ->
                new PeriodPrices(
                    entry.getKey(), entry.getValue().toPrices(), entry.getValue().pairs()))
        .toList();
  }
}
