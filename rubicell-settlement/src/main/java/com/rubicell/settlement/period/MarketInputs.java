package com.rubicell.settlement.period;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.AcceptedSpan;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.algorithm.PowerProfile;
import com.rubicell.settlement.algorithm.RegionBaseline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One period's baselines and prices. A newer entry replaces the values of the regions it names. */
public final class MarketInputs {
  private final Map<Integer, List<PowerProfile>> baselineByRegion = new TreeMap<>();
  private final Map<Integer, List<RegionBaseline.Step>> measurementsByRegion = new TreeMap<>();
  private final Map<Integer, RegionLadder> ladderByRegion = new TreeMap<>();
  private final List<DerivedBaseline> derivedBaselines = new ArrayList<>();
  private final List<MeterCorrection> meterCorrections = new ArrayList<>();
  private final List<OfflineList> offlineLists = new ArrayList<>();
  private final Map<Measurement, RevisedPower> revisionByMeasurement = new HashMap<>();
  private final Map<Integer, Digest> restatementByRegion = new TreeMap<>();
  private final PeriodInterval interval;
  private final boolean hasBaselineRule;
  private final boolean hasOwnUseRule;
  private final List<RegionSchedule> schedules;
  private final List<Entry> entries;
  private Optional<Long> systemPrice = Optional.empty();

  /** An offline entry and its time. */
  record OfflineList(long timeMillis, OfflineBatteries batteries) {}

  private record RevisedPower(long sealNumber, long watts) {}

  /** Applies the period's market entries, which are in journal order. */
  MarketInputs(
      PeriodInterval interval,
      Ruleset ruleset,
      List<RegionSchedule> schedules,
      List<Entry> entries) {
    this.interval = interval;
    this.schedules = schedules;
    this.entries = List.copyOf(entries);
    hasBaselineRule = ruleset.hasBaselineRule();
    hasOwnUseRule = ruleset.hasOwnUseRule();
    for (Entry entry : entries) {
      long index = entry.header().index();
      long timeMillis = entry.header().timeMillis();
      boolean isBeforePeriod = timeMillis < interval.toMillis(0);
      switch (DispatchEntry.decode(entry).orElseThrow()) {
        case SystemPrice price -> systemPrice = Optional.of(price.price());
        case Baseline baseline when isBeforePeriod -> applyBaseline(index, baseline);
        case DerivedBaseline derived when isBeforePeriod -> {
          applyBaseline(index, derived.toBaseline(interval.seconds()));
          derivedBaselines.add(derived.filterRegions(region -> index < getFixingIndex(region)));
        }
        case MeasuredBaseline baseline when hasOwnUseRule ->
            baseline.regions().forEach(region -> addMeasurement(timeMillis, region));
        case MeasuredBaseline baseline when hasBaselineRule ->
            baseline.regions().forEach(region -> applyMeasurement(index, isBeforePeriod, region));
        case MeasurementRevision revision when hasOwnUseRule ->
            applyRevision(revision.sealNumber(), revision.rows());
        case BidOfferPrices prices ->
            prices
                .regions()
                .forEach(
                    region -> applyLadder(index, isBeforePeriod, RegionLadder.fromPrices(region)));
        case BidOfferLadders ladders ->
            ladders.regions().forEach(region -> applyLadder(index, isBeforePeriod, region));
        case PriceRestatement(BidOfferLadders ladders)
            when hasOwnUseRule && ruleset instanceof Ruleset.GbBalancing ->
            ladders
                .regions()
                .forEach(region -> restateLadder(entry.header(), isBeforePeriod, region));
        case MeterCorrection correction when hasBaselineRule -> meterCorrections.add(correction);
        case OfflineBatteries offline -> offlineLists.add(new OfflineList(timeMillis, offline));
        default -> {}
      }
    }
  }

  /** Returns these inputs as they would be after a revision with {@code rows}. */
  MarketInputs withRevision(Ruleset ruleset, List<MeasurementRevision.Row> rows) {
    var revised = new MarketInputs(interval, ruleset, schedules, entries);
    revised.applyRevision(Long.MAX_VALUE, rows);
    return revised;
  }

  public static boolean includesType(int entryType) {
    return entryType == DispatchEntryType.BASELINE.getNumber()
        || entryType == DispatchEntryType.DERIVED_BASELINE.getNumber()
        || entryType == DispatchEntryType.METER_CORRECTION.getNumber()
        || entryType == DispatchEntryType.BID_OFFER_PRICES.getNumber()
        || entryType == DispatchEntryType.BID_OFFER_LADDERS.getNumber()
        || entryType == DispatchEntryType.MEASUREMENT_REVISION.getNumber()
        || entryType == DispatchEntryType.PRICE_RESTATEMENT.getNumber()
        || isFinalAtClose(entryType)
        || entryType == DispatchEntryType.SYSTEM_PRICE.getNumber();
  }

  /** Returns whether an entry of that type is ignored if it follows its period's closing cut. */
  public static boolean isFinalAtClose(int entryType) {
    return entryType == DispatchEntryType.MEASURED_BASELINE.getNumber()
        || entryType == DispatchEntryType.OFFLINE_BATTERIES.getNumber()
        || entryType == DispatchEntryType.OFFLINE_BATTERIES_WITH_OWN_USE.getNumber();
  }

  /** Lists the derived baselines that applied, even if a later entry replaced them. */
  public List<DerivedBaseline> listDerivedBaselines() {
    return Collections.unmodifiableList(derivedBaselines);
  }

  /**
   * Returns, by region index, the payload hash of the last restatement that changed the final
   * prices of an instruction.
   */
  public Map<Integer, Digest> getRestatements() {
    return Collections.unmodifiableMap(restatementByRegion);
  }

  public boolean hasMeasurementRevisions() {
    return !revisionByMeasurement.isEmpty();
  }

  RegionBaseline createBaseline(int regionIndex) {
    var instructedSeconds = new BitSet();
    if (hasOwnUseRule) {
      for (AcceptedSpan accepted : schedules.get(regionIndex).acceptedSpans()) {
        Span span = accepted.instruction().span();
        instructedSeconds.set(
            interval.floorToOffset(span.startMillis()), interval.ceilToOffset(span.endMillis()));
      }
    } else {
      instructedSeconds.set(0, interval.seconds());
    }
    return new RegionBaseline(
        interval,
        baselineByRegion.getOrDefault(regionIndex, List.of()),
        measurementsByRegion.getOrDefault(regionIndex, List.of()).stream()
            .map(this::reviseStep)
            .toList(),
        instructedSeconds);
  }

  RegionLadder getLadder(int regionIndex) {
    List<AcceptedSpan> spans = schedules.get(regionIndex).acceptedSpans();
    long defaultPrice = spans.isEmpty() ? 0 : spans.getFirst().instruction().price();
    return ladderByRegion.getOrDefault(
        regionIndex,
        RegionLadder.fromPrices(new RegionPrices(regionIndex, defaultPrice, defaultPrice)));
  }

  List<MeterCorrection> getMeterCorrections() {
    return meterCorrections;
  }

  List<OfflineList> getOfflineLists() {
    return offlineLists;
  }

  Optional<Long> getSystemPrice() {
    return systemPrice;
  }

  private long getFixingIndex(int regionIndex) {
    return regionIndex >= 0 && regionIndex < schedules.size()
        ? schedules.get(regionIndex).fixingIndex()
        : RegionSchedule.NOT_FIXED;
  }

  private void applyLadder(long entryIndex, boolean isBeforePeriod, RegionLadder ladder) {
    long fixingIndex = getFixingIndex(ladder.regionIndex());
    if (entryIndex < fixingIndex && isBeforePeriod) {
      ladderByRegion.put(ladder.regionIndex(), ladder);
    } else if (entryIndex < fixingIndex && fixingIndex != RegionSchedule.NOT_FIXED) {
      ladderByRegion.putIfAbsent(ladder.regionIndex(), ladder);
    }
  }

  private void restateLadder(EntryHeader header, boolean isBeforePeriod, RegionLadder ladder) {
    long fixingIndex = getFixingIndex(ladder.regionIndex());
    if (fixingIndex != RegionSchedule.NOT_FIXED
        && (header.index() > fixingIndex || !isBeforePeriod)
        && !ladder.equals(getLadder(ladder.regionIndex()))) {
      restatementByRegion.put(ladder.regionIndex(), header.payloadHash());
    }
    ladderByRegion.put(ladder.regionIndex(), ladder);
  }

  private void applyMeasurement(long entryIndex, boolean isBeforePeriod, Measurement measurement) {
    long fixingIndex = getFixingIndex(measurement.regionIndex());
    var steps = List.of(new RegionBaseline.Step(0, measurement));
    if (entryIndex < fixingIndex && fixingIndex != RegionSchedule.NOT_FIXED) {
      measurementsByRegion.put(measurement.regionIndex(), steps);
    } else if (entryIndex > fixingIndex && isBeforePeriod) {
      measurementsByRegion.putIfAbsent(measurement.regionIndex(), steps);
    }
  }

  private void addMeasurement(long timeMillis, Measurement measurement) {
    int startOffset = interval.floorToOffset(timeMillis);
    if (startOffset < interval.seconds()) {
      measurementsByRegion
          .computeIfAbsent(measurement.regionIndex(), _ -> new ArrayList<>())
          .add(new RegionBaseline.Step(startOffset, measurement));
    }
  }

  private void applyRevision(long sealNumber, List<MeasurementRevision.Row> rows) {
    for (MeasurementRevision.Row row : rows) {
      revisionByMeasurement.merge(
          row.original(),
          new RevisedPower(sealNumber, row.watts()),
          (earlier, later) -> later.sealNumber() < earlier.sealNumber() ? earlier : later);
    }
  }

  private RegionBaseline.Step reviseStep(RegionBaseline.Step step) {
    RevisedPower revised = revisionByMeasurement.get(step.original());
    return revised == null ? step : step.withWatts(revised.watts());
  }

  private void applyBaseline(long entryIndex, Baseline baseline) {
    var segmentsByRegion = new TreeMap<Integer, List<PowerProfile>>();
    for (Baseline.Segment segment : baseline.segments()) {
      if (entryIndex >= getFixingIndex(segment.regionIndex())) {
        continue;
      }
      if (hasBaselineRule) {
        for (long watts : new long[] {segment.startWatts(), segment.endWatts()}) {
          Fields.requireRange(
              "a baseline's watts",
              watts,
              -InstructionRequest.MAX_WATTS,
              InstructionRequest.MAX_WATTS);
        }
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
