package com.rubicell.dispatch.market;

import com.rubicell.dispatch.request.MarketValues;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.CarriedLadders;
import com.rubicell.model.dispatch.CarriedPrices;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.IdleOutput;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MarketImportRecord;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.dispatch.SystemPriceVersion;
import com.rubicell.protocol.Since;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.RulesetTimeline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The journaled inputs to the money: rulesets, prices, baselines, and which of them are fixed. */
public final class MarketLedger {
  /** The caller of what a leader journals by itself, such as prices for a later period. */
  static final String LEADER_CALLER = "node:dispatch";

  private final long periodMillis;
  private final List<RulesetEntry> rulesets = new ArrayList<>();
  private final RulesetTimeline timeline = new RulesetTimeline();
  private final Map<Integer, RegionMarket> marketByRegion = new TreeMap<>();
  private final Map<Long, SystemPriceState> systemPriceByPeriod = new TreeMap<>();
  private final ImportHistory imports = new ImportHistory();

  /** Periods whose prices precede a snapshot of the first release, which did not keep them. */
  private final TreeSet<Long> unknownPricePeriods = new TreeSet<>();

  private final RegionMarket emptyMarket = new RegionMarket(RegionMarket.Snapshot.EMPTY);

  record SystemPriceState(long period, Optional<Long> price, long createdAtMillis) {}

  record RegionSnapshot(int regionIndex, RegionMarket.Snapshot market) {}

  /** The state apart from the rulesets. */
  public record Snapshot(
      List<RegionSnapshot> regions,
      List<SystemPriceState> systemPrices,
      List<Long> unknownPricePeriods,
      @Since(6) List<MarketImportRecord> importRecords) {
    public static Snapshot createEmpty(List<Long> unknownPricePeriods) {
      return new Snapshot(List.of(), List.of(), unknownPricePeriods, List.of());
    }
  }

  public MarketLedger(long periodMillis, List<RulesetEntry> rulesets, Snapshot snapshot) {
    this.periodMillis = periodMillis;
    this.rulesets.addAll(rulesets);
    // In journal order without the withdrawn ones, an intermediate timeline could be invalid.
    var lastByPeriod = new TreeMap<Long, RulesetEntry>();
    rulesets.forEach(entry -> lastByPeriod.put(entry.effectivePeriod(), entry));
    lastByPeriod.values().forEach(timeline::applyEntry);
    snapshot
        .regions()
        .forEach(
            region -> marketByRegion.put(region.regionIndex(), new RegionMarket(region.market())));
    snapshot.systemPrices().forEach(state -> systemPriceByPeriod.put(state.period(), state));
    unknownPricePeriods.addAll(snapshot.unknownPricePeriods());
    snapshot.importRecords().forEach(imports::addRecord);
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(
        marketByRegion.entrySet().stream()
            .map(entry -> new RegionSnapshot(entry.getKey(), entry.getValue().captureSnapshot()))
            .toList(),
        List.copyOf(systemPriceByPeriod.values()),
        List.copyOf(unknownPricePeriods),
        imports.captureSnapshot());
  }

  MarketLedger copy() {
    return new MarketLedger(periodMillis, rulesets, captureSnapshot());
  }

  /** Applies the next dispatch entry, of any type. */
  public void applyEntry(DispatchEntry entry) {
    switch (entry) {
      case RulesetEntry ruleset -> {
        rulesets.add(ruleset);
        timeline.applyEntry(ruleset);
      }
      case RulesetWithdrawal withdrawal -> {
        rulesets.removeIf(ruleset -> ruleset.effectivePeriod() == withdrawal.effectivePeriod());
        timeline.applyEntry(withdrawal);
      }
      case BidOfferPrices prices -> applyEntry(prices.toLadders());
      case BidOfferLadders ladders -> {
        boolean isImported = !ladders.caller().equals(LEADER_CALLER);
        for (RegionLadder region : ladders.regions()) {
          getOrAddRegion(region.regionIndex()).addPrices(ladders.period(), region, isImported);
        }
      }
      case CarriedPrices(BidOfferPrices prices) ->
          applyEntry(new CarriedLadders(prices.toLadders()));
      case CarriedLadders(BidOfferLadders ladders) ->
          ladders
              .regions()
              .forEach(
                  region ->
                      getOrAddRegion(region.regionIndex())
                          .addImportedPrices(ladders.period(), region));
      case MeasuredBaseline baseline ->
          baseline
              .regions()
              .forEach(
                  region ->
                      getOrAddRegion(region.regionIndex())
                          .addMeasurement(
                              baseline.period(), region, hasOwnUseRule(baseline.period())));
      case PriceReset _ ->
          marketByRegion.values().forEach(region -> region.resetPrices(this::isRestatable));
      case PriceRestatement(BidOfferLadders ladders) -> {
        for (RegionLadder region : ladders.regions()) {
          getOrAddRegion(region.regionIndex())
              .addPrices(ladders.period(), region, /* isImported= */ false);
        }
      }
      case IdleOutput(var regions) ->
          regions.forEach(region -> getOrAddRegion(region.regionIndex()).setIdleOutput(region));
      case DerivedBaseline derived -> applyEntry(derived.toBaseline(getPeriodSeconds()));
      case Baseline baseline ->
          groupByRegion(baseline)
              .forEach(
                  (regionIndex, segments) ->
                      getOrAddRegion(regionIndex).setBaseline(baseline.period(), segments));
      case SystemPrice(_, long period, long price) ->
          systemPriceByPeriod.put(
              period,
              new SystemPriceState(
                  period, Optional.of(price), getSystemPrice(period).createdAtMillis()));
      case SystemPriceVersion(SystemPrice(_, long period, _), long createdAtMillis) ->
          systemPriceByPeriod.put(
              period,
              new SystemPriceState(period, getSystemPrice(period).price(), createdAtMillis));
      case MarketImportRecord record -> imports.addRecord(record);
      case Seal seal -> removePeriodsBefore(seal.lastClosedPeriod() + 1);
      default -> findPricedInstruction(entry).ifPresent(this::markCovered);
    }
  }

  /** Returns the rulesets that were not withdrawn, in journal order. */
  public List<RulesetEntry> getRulesets() {
    return Collections.unmodifiableList(rulesets);
  }

  /** Returns the period from which the region always has prices, or {@link Long#MAX_VALUE}. */
  public long getFirstPricedPeriod(int regionIndex) {
    return getRegion(regionIndex).getFirstPricedPeriod();
  }

  /** Returns the first period whose prices a restore may have lost, or {@link Long#MAX_VALUE}. */
  public long findFirstUnconfirmedPeriod() {
    return marketByRegion.values().stream()
        .mapToLong(RegionMarket::getFirstUnconfirmedPeriod)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public RulesetTimeline getTimeline() {
    return timeline;
  }

  /**
   * Returns what an instruction that is accepted in {@code currentPeriod} would be settled with.
   */
  public List<MarketValues.PeriodValues> listValues(
      int regionIndex,
      long firstPeriod,
      int periodCount,
      long currentPeriod,
      LongFunction<Optional<MeasuredBaseline.Measurement>> measurementFinder) {
    return LongStream.range(firstPeriod, firstPeriod + periodCount)
        .mapToObj(
            period ->
                new MarketValues.PeriodValues(
                    period,
                    timeline.findRuleset(period).map(Ruleset::version).orElse(""),
                    findPrices(regionIndex, period, currentPeriod).map(RegionLadder::toPrices),
                    findPrices(regionIndex, period, currentPeriod)
                        .map(RegionLadder::pairs)
                        .orElse(List.of()),
                    getRegion(regionIndex).getBaseline(period),
                    measurementFinder.apply(period),
                    isBaselineFixed(regionIndex, period)
                        || (period <= currentPeriod
                            && !acceptsFirstPrices(regionIndex, period, currentPeriod))))
        .toList();
  }

  /** Returns the instruction of an entry, unless it is a cease, which needs and fixes no price. */
  static Optional<Instruction> findPricedInstruction(DispatchEntry entry) {
    return entry
        .findInstruction()
        .filter(
            instruction ->
                !(entry instanceof SpanInstruction span
                    ? span.isUnpaid()
                    : new ProfilePoints(instruction.pointOffsetsMillis(), instruction.totalWatts())
                        .isCease()));
  }

  static Map<Integer, List<Baseline.Segment>> groupByRegion(Baseline baseline) {
    return baseline.segments().stream()
        .collect(
            Collectors.groupingBy(
                Baseline.Segment::regionIndex, TreeMap::new, Collectors.toUnmodifiableList()));
  }

  long getPeriod(long timeMillis) {
    return Math.floorDiv(timeMillis, periodMillis);
  }

  int getPeriodSeconds() {
    return (int) (periodMillis / 1000);
  }

  Instant getPeriodStart(long period) {
    return Instant.ofEpochMilli(period * periodMillis);
  }

  /** Returns the periods of {@code span} whose ruleset uses market inputs. */
  long[] listMarketPeriods(Span span) {
    long firstPeriod = getPeriod(span.startMillis());
    long lastPeriod = getPeriod(span.endMillis() - 1);
    return timeline.usesMarketInputs(firstPeriod, lastPeriod)
        ? LongStream.rangeClosed(firstPeriod, lastPeriod)
            .filter(timeline::usesMarketInputs)
            .toArray()
        : new long[0];
  }

  public boolean hasBaselineRule(long period) {
    return timeline.findRuleset(period).filter(Ruleset::hasBaselineRule).isPresent();
  }

  boolean hasOwnUseRule(long period) {
    return timeline.findRuleset(period).filter(Ruleset::hasOwnUseRule).isPresent();
  }

  /** Returns the prices that apply to a period, once they are journaled for it. */
  Optional<RegionLadder> findPrices(int regionIndex, long period, long currentPeriod) {
    RegionMarket region = getRegion(regionIndex);
    Optional<RegionLadder> journaled = region.findJournaledPrices(period);
    boolean isFinal =
        isFixed(regionIndex, period)
            || hasUnknownPrices(period)
            || needsRestatement(regionIndex, period, currentPeriod)
            || (period <= currentPeriod && (journaled.isPresent() || !hasSpanRule(period)));
    return isFinal ? journaled : region.findLastImportedPrices(period);
  }

  /** Returns whether settlement may have outdated prices that no ordinary entry would replace. */
  boolean needsRestatement(int regionIndex, long period, long currentPeriod) {
    return getRegion(regionIndex).hasUnconfirmedPrices(period)
        && (period <= currentPeriod || isFixed(regionIndex, period));
  }

  private boolean isRestatable(long period) {
    return timeline.usesMarketInputs(period) && hasOwnUseRule(period);
  }

  /**
   * Without this exception, a region that lacks prices would refuse instructions until the next
   * period.
   */
  boolean acceptsFirstPrices(int regionIndex, long period, long currentPeriod) {
    return period == currentPeriod
        && hasSpanRule(period)
        && !hasUnknownPrices(period)
        && findPrices(regionIndex, period, currentPeriod).isEmpty();
  }

  long findLastCoveredPeriod() {
    return marketByRegion.values().stream()
        .mapToLong(RegionMarket::getLastCoveredPeriod)
        .max()
        .orElse(0);
  }

  boolean isFixed(int regionIndex, long period) {
    return getRegion(regionIndex).isCovered(period) && hasSpanRule(period);
  }

  boolean isBaselineFixed(int regionIndex, long period) {
    return isFixed(regionIndex, period)
        || (hasBaselineRule(period) && getRegion(regionIndex).isBaselineFixed(period));
  }

  boolean hasSpanRule(long period) {
    return period >= timeline.getFirstSpanRulePeriod();
  }

  boolean hasUnknownPrices(long period) {
    return unknownPricePeriods.contains(period);
  }

  Set<Integer> getRegionIndexes() {
    return marketByRegion.keySet();
  }

  /** The caller must not change the result. */
  RegionMarket getRegion(int regionIndex) {
    return marketByRegion.getOrDefault(regionIndex, emptyMarket);
  }

  ImportHistory getImports() {
    return imports;
  }

  SystemPriceState getSystemPrice(long period) {
    return systemPriceByPeriod.getOrDefault(
        period, new SystemPriceState(period, Optional.empty(), Long.MIN_VALUE));
  }

  void removePeriodsBefore(long period) {
    marketByRegion.values().forEach(region -> region.removePeriodsBefore(period));
    unknownPricePeriods.headSet(period).clear();
    imports.removeExpiredRecords(period);
  }

  private RegionMarket getOrAddRegion(int regionIndex) {
    return marketByRegion.computeIfAbsent(
        regionIndex, _ -> new RegionMarket(RegionMarket.Snapshot.EMPTY));
  }

  private void markCovered(Instruction instruction) {
    for (long period : listMarketPeriods(instruction.getSpan())) {
      markCovered(instruction, period);
    }
    long firstPeriod = getPeriod(instruction.startMillis());
    long endPeriod = getPeriod(instruction.getEndMillis() - 1);
    if (timeline.hasBaselineRuleFrom(firstPeriod)) {
      instruction
          .regions()
          .forEach(
              split -> getOrAddRegion(split.regionIndex()).fixBaselines(firstPeriod, endPeriod));
    }
    // Version 1 carries a replaced instruction until its end, so a later gb-balancing/1 would bill
    // it.
    long lastPeriod = Math.min(endPeriod, timeline.getFirstSpanRulePeriod() - 1);
    if (lastPeriod >= firstPeriod) {
      markCovered(instruction, lastPeriod);
    }
  }

  private void markCovered(Instruction instruction, long period) {
    instruction.regions().forEach(split -> getOrAddRegion(split.regionIndex()).markCovered(period));
  }
}
