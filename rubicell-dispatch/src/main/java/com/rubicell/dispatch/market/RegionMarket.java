package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.IdleOutput;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** One region's prices and baselines, for the periods that are not closed. */
final class RegionMarket {
  /** Each applies until the next one, so the last one before the open periods is kept too. */
  private final NavigableMap<Long, RegionLadder> importedPrices = new TreeMap<>();

  /** What each period's own entries say, whether imported or carried forward. */
  private final NavigableMap<Long, RegionLadder> journaledPrices = new TreeMap<>();

  private final NavigableMap<Long, List<Baseline.Segment>> baselines = new TreeMap<>();
  private final TreeSet<Long> coveredPeriods = new TreeSet<>();

  /** The periods whose prices a restore may have lost. A covered one stays after it closes. */
  private final TreeSet<Long> unconfirmedPeriods = new TreeSet<>();

  /** The measured baseline that settlement would use for each period. */
  private final NavigableMap<Long, Measurement> measurements = new TreeMap<>();

  /** The last period by the first of each range whose baselines an instruction has fixed. */
  private final NavigableMap<Long, Long> fixedRanges = new TreeMap<>();

  private Optional<Measurement> lastMeasurement;

  /** See {@link IdleOutput}. */
  private Optional<Measurement> idleOutput;

  /** The segments of all {@link #baselines}. */
  private int segmentCount;

  /** The pairs of all {@link #importedPrices}. */
  private int pairCount;

  /** {@code pairs} is empty in a snapshot from before ladders. */
  record PeriodPrices(long period, RegionPrices prices, @Since(6) List<Pair> pairs) {
    RegionLadder toLadder() {
      return pairs.isEmpty()
          ? RegionLadder.fromPrices(prices)
          : new RegionLadder(prices.regionIndex(), pairs);
    }
  }

  record PeriodMeasurement(long period, Measurement measurement) {}

  record PeriodRange(long firstPeriod, long lastPeriod) {}

  record PeriodBaseline(long period, List<Baseline.Segment> segments) {}

  record Snapshot(
      List<PeriodPrices> importedPrices,
      List<PeriodPrices> journaledPrices,
      List<PeriodBaseline> baselines,
      List<Long> coveredPeriods,
      @Since(6) List<PeriodMeasurement> measurements,
      @Since(6) Optional<Measurement> lastMeasurement,
      @Since(6) List<PeriodRange> fixedRanges,
      @Since(7) Optional<Measurement> idleOutput,
      @Since(7) List<Long> unconfirmedPeriods) {
    static final Snapshot EMPTY =
        new Snapshot(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Optional.empty(),
            List.of(),
            Optional.empty(),
            List.of());
  }

  RegionMarket(Snapshot snapshot) {
    snapshot.importedPrices().forEach(item -> addImportedPrices(item.period(), item.toLadder()));
    snapshot.journaledPrices().forEach(item -> journaledPrices.put(item.period(), item.toLadder()));
    snapshot.baselines().forEach(item -> setBaseline(item.period(), item.segments()));
    coveredPeriods.addAll(snapshot.coveredPeriods());
    snapshot.measurements().forEach(item -> measurements.put(item.period(), item.measurement()));
    lastMeasurement = snapshot.lastMeasurement();
    idleOutput = snapshot.idleOutput();
    unconfirmedPeriods.addAll(snapshot.unconfirmedPeriods());
    snapshot.fixedRanges().forEach(range -> fixBaselines(range.firstPeriod(), range.lastPeriod()));
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        listPrices(importedPrices),
        listPrices(journaledPrices),
        baselines.entrySet().stream()
            .map(entry -> new PeriodBaseline(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(coveredPeriods),
        measurements.entrySet().stream()
            .map(entry -> new PeriodMeasurement(entry.getKey(), entry.getValue()))
            .toList(),
        lastMeasurement,
        fixedRanges.entrySet().stream()
            .map(entry -> new PeriodRange(entry.getKey(), entry.getValue()))
            .toList(),
        idleOutput,
        List.copyOf(unconfirmedPeriods));
  }

  void addPrices(long period, RegionLadder prices, boolean isImported) {
    journaledPrices.put(period, prices);
    unconfirmedPeriods.remove(period);
    if (isImported) {
      addImportedPrices(period, prices);
    }
  }

  void addImportedPrices(long period, RegionLadder prices) {
    RegionLadder previous = importedPrices.put(period, prices);
    pairCount += prices.pairs().size() - (previous == null ? 0 : previous.pairs().size());
  }

  int getPairCount() {
    return pairCount;
  }

  /** Forgets the imported prices, and the own prices of the periods that can be restated. */
  void resetPrices(LongPredicate isRestatable) {
    importedPrices.clear();
    pairCount = 0;
    Stream.concat(journaledPrices.keySet().stream(), coveredPeriods.stream())
        .filter(isRestatable::test)
        .forEach(unconfirmedPeriods::add);
    journaledPrices.keySet().removeAll(unconfirmedPeriods);
  }

  boolean hasUnconfirmedPrices(long period) {
    return unconfirmedPeriods.contains(period);
  }

  /** Returns {@link Long#MAX_VALUE} if no period has unconfirmed prices. */
  long getFirstUnconfirmedPeriod() {
    return unconfirmedPeriods.isEmpty() ? Long.MAX_VALUE : unconfirmedPeriods.first();
  }

  void setBaseline(long period, List<Baseline.Segment> segments) {
    segmentCount += segments.size() - getBaseline(period).size();
    baselines.put(period, segments);
  }

  int getSegmentCount() {
    return segmentCount;
  }

  /** Adds a range, and joins it with those that it overlaps. */
  void fixBaselines(long firstPeriod, long lastPeriod) {
    long joinedFirstPeriod =
        isBaselineFixed(firstPeriod) ? fixedRanges.floorKey(firstPeriod) : firstPeriod;
    NavigableMap<Long, Long> overlapped =
        fixedRanges.subMap(joinedFirstPeriod, true, lastPeriod, true);
    long joinedLastPeriod =
        overlapped.isEmpty() ? lastPeriod : Math.max(lastPeriod, overlapped.lastEntry().getValue());
    overlapped.clear();
    fixedRanges.put(joinedFirstPeriod, joinedLastPeriod);
  }

  boolean isBaselineFixed(long period) {
    Map.Entry<Long, Long> range = fixedRanges.floorEntry(period);
    return range != null && period <= range.getValue();
  }

  void addMeasurement(long period, Measurement measurement, boolean replacesFixed) {
    lastMeasurement = Optional.of(measurement);
    if (replacesFixed || findFixedMeasurement(period).isEmpty()) {
      measurements.put(period, measurement);
    }
  }

  void setIdleOutput(Measurement measurement) {
    idleOutput = Optional.of(measurement);
  }

  Optional<Measurement> findIdleOutput() {
    return idleOutput;
  }

  Optional<Measurement> findLastMeasurement() {
    return lastMeasurement;
  }

  Optional<Measurement> findFixedMeasurement(long period) {
    return isBaselineFixed(period)
        ? Optional.ofNullable(measurements.get(period))
        : Optional.empty();
  }

  void markCovered(long period) {
    coveredPeriods.add(period);
  }

  void removePeriodsBefore(long period) {
    Map<Long, RegionLadder> expiredPrices =
        importedPrices.headMap(Objects.requireNonNullElse(importedPrices.floorKey(period), period));
    pairCount -= expiredPrices.values().stream().mapToInt(prices -> prices.pairs().size()).sum();
    expiredPrices.clear();
    journaledPrices.headMap(period).clear();
    segmentCount -= baselines.headMap(period).values().stream().mapToInt(List::size).sum();
    baselines.headMap(period).clear();
    measurements.headMap(period).clear();
    fixedRanges.headMap(period).values().removeIf(lastPeriod -> lastPeriod < period);
    unconfirmedPeriods.headSet(period).retainAll(coveredPeriods);
    coveredPeriods.headSet(period).retainAll(unconfirmedPeriods);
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

  Map<Long, List<Baseline.Segment>> listBaselines(long firstPeriod, long lastPeriod) {
    return baselines.subMap(firstPeriod, true, lastPeriod, true);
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
