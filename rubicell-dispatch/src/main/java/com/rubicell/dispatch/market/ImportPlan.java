package com.rubicell.dispatch.market;

import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.MarketImport.Result;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.CarriedLadders;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.MarketImportRecord;
import com.rubicell.model.dispatch.MarketImportRecord.Change;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.dispatch.SystemPriceVersion;
import com.rubicell.settlement.market.BaselineSegments;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The entries that carry out as much of a proposed market entry as settlement would apply. */
public final class ImportPlan {
  private final MarketLedger ledger;
  private final long period;
  private final long currentPeriod;
  private final List<DispatchEntry> entries = new ArrayList<>();
  private final List<MarketImport.Value> values = new ArrayList<>();
  private Optional<String> sizeExcess = Optional.empty();

  ImportPlan(MarketLedger ledger, DispatchEntry proposal, long currentPeriod) {
    this.ledger = ledger;
    this.currentPeriod = currentPeriod;
    period = getPeriod(proposal);
    switch (proposal) {
      case BidOfferPrices prices -> planPrices(prices.toLadders());
      case BidOfferLadders ladders -> planPrices(ladders);
      case Baseline baseline -> planBaseline(baseline).ifPresent(entries::add);
      case DerivedBaseline derived ->
          planBaseline(derived.toBaseline(ledger.getPeriodSeconds()))
              .map(accepted -> MarketLedger.groupByRegion(accepted).keySet())
              .ifPresent(regions -> entries.add(derived.filterRegions(regions::contains)));
      case SystemPriceVersion version -> planSystemPrice(version.price(), Optional.of(version));
      default -> planSystemPrice((SystemPrice) proposal, Optional.empty());
    }
  }

  public static boolean isProposal(DispatchEntry entry) {
    return switch (entry) {
      case BidOfferPrices _,
          BidOfferLadders _,
          Baseline _,
          DerivedBaseline _,
          SystemPrice _,
          SystemPriceVersion _ ->
          true;
      default -> false;
    };
  }

  /** Returns a text that two proposals share if one can replace the other's values. */
  public static String describeSubject(DispatchEntry proposal) {
    String input =
        switch (proposal) {
          case BidOfferPrices _, BidOfferLadders _ -> "prices";
          case Baseline _, DerivedBaseline _ -> "baselines";
          default -> "system price";
        };
    return input + " of period " + getPeriod(proposal);
  }

  private static long getPeriod(DispatchEntry proposal) {
    return proposal instanceof SystemPriceVersion version
        ? version.price().period()
        : proposal.getHeaderPeriod();
  }

  /**
   * Reports what an earlier attempt with {@code importId} did to the values that are now unchanged,
   * and records this attempt's changes for a later one.
   */
  public void identifyImport(long importId) {
    boolean hasNewChanges = values.stream().anyMatch(ImportPlan::isChange);
    ledger.getImports().findRecord(importId, period).ifPresent(this::restoreResults);
    if (hasNewChanges) {
      // If only the record commits, a repetition finds no unchanged value to which it would apply.
      entries.addFirst(
          new MarketImportRecord(
              importId,
              period,
              currentPeriod + ledger.getPeriod(ImportHistory.RETENTION_MILLIS) + 1,
              values.stream().filter(ImportPlan::isChange).map(ImportPlan::createChange).toList()));
    }
  }

  private void restoreResults(MarketImportRecord record) {
    Map<Integer, Change> changeByRegion = new HashMap<>();
    record.changes().forEach(change -> changeByRegion.put(change.regionIndex(), change));
    values.replaceAll(
        value -> {
          Change change = changeByRegion.get(value.regionIndex());
          return change == null || value.result() != Result.UNCHANGED
              ? value
              : new MarketImport.Value(
                  value.regionIndex(),
                  change.isAdded() ? Result.ADDED : Result.CHANGED,
                  change.previousPrices(),
                  value.proposedPrices(),
                  change.previousPairs(),
                  value.proposedPairs());
        });
  }

  private static Change createChange(MarketImport.Value value) {
    return value.result() == Result.ADDED
        ? new Change(value.regionIndex(), /* isAdded= */ true, List.of(), List.of())
        : new Change(
            value.regionIndex(),
            /* isAdded= */ false,
            value.previousPrices(),
            value.previousPairs());
  }

  /** Describes why the entries must not be appended, if they would exceed a limit. */
  public Optional<String> findSizeExcess() {
    return sizeExcess;
  }

  public List<DispatchEntry> getEntries() {
    return entries;
  }

  public MarketImport createReply(long index) {
    return new MarketImport(index, period, values);
  }

  private void planPrices(BidOfferLadders proposal) {
    List<RegionLadder> accepted = new ArrayList<>();
    List<RegionLadder> carried = new ArrayList<>();
    List<RegionLadder> restated = new ArrayList<>();
    for (RegionLadder prices : proposal.regions()) {
      int regionIndex = prices.regionIndex();
      Optional<RegionLadder> previous = ledger.findPrices(regionIndex, period, currentPeriod);
      Optional<Result> refusal =
          findRefusal(
              ledger.isFixed(regionIndex, period),
              ledger.acceptsFirstPrices(regionIndex, period, currentPeriod));
      RegionMarket region = ledger.getRegion(regionIndex);
      Optional<RegionLadder> imported = region.findImportedPrices(period);
      boolean isEqual = previous.equals(Optional.of(prices));
      boolean isRestated = ledger.needsRestatement(regionIndex, period, currentPeriod);
      Result result;
      if (isRestated || (refusal.isEmpty() && imported.isEmpty())) {
        result = Result.ADDED;
      } else {
        result = isEqual ? Result.UNCHANGED : refusal.orElse(Result.CHANGED);
      }
      boolean needsEntry =
          addValue(
              new MarketImport.Value(
                  regionIndex,
                  result,
                  previous.map(ImportPlan::listPrices).orElse(List.of()),
                  listPrices(prices),
                  previous.map(RegionLadder::pairs).orElse(List.of()),
                  prices.pairs()));
      if (isRestated) {
        restated.add(prices);
      }
      if (needsEntry && !isRestated) {
        accepted.add(prices);
      } else if (period >= currentPeriod
          && result != Result.PERIOD_HAS_BEGUN
          && !imported.equals(Optional.of(prices))) {
        carried.add(prices);
      }
    }
    sizeExcess =
        MarketLimits.findPriceExcess(
            ledger, period, Stream.concat(accepted.stream(), carried.stream()).toList());
    if (!accepted.isEmpty()) {
      entries.add(new BidOfferLadders(proposal.caller(), period, accepted));
    }
    if (!restated.isEmpty()) {
      entries.add(new PriceRestatement(new BidOfferLadders(proposal.caller(), period, restated)));
    }
    if (!carried.isEmpty()) {
      entries.add(new CarriedLadders(new BidOfferLadders(proposal.caller(), period, carried)));
    }
  }

  /**
   * An entry replaces a region's whole baseline, so it repeats the part that the proposal omits.
   */
  private Optional<Baseline> planBaseline(Baseline proposal) {
    List<Baseline.Segment> accepted = new ArrayList<>();
    MarketLedger.groupByRegion(proposal)
        .forEach(
            (regionIndex, segments) -> {
              List<Baseline.Segment> previous = ledger.getRegion(regionIndex).getBaseline(period);
              List<Baseline.Segment> merged =
                  BaselineSegments.overlaySegments(regionIndex, previous, segments);
              Result result =
                  merged.equals(previous)
                      ? Result.UNCHANGED
                      : findRefusal(
                              ledger.isBaselineFixed(regionIndex, period),
                              /* ignoresPeriodStart= */ false)
                          .orElse(
                              Set.copyOf(merged).containsAll(previous)
                                  ? Result.ADDED
                                  : Result.CHANGED);
              if (addValue(new MarketImport.Value(regionIndex, result, List.of(), List.of()))) {
                accepted.addAll(merged);
              }
            });
    if (accepted.isEmpty()) {
      return Optional.empty();
    }
    var entry = new Baseline(proposal.caller(), period, accepted);
    sizeExcess = MarketLimits.findBaselineExcess(ledger, entry);
    return Optional.of(entry);
  }

  private void planSystemPrice(SystemPrice proposal, Optional<SystemPriceVersion> version) {
    MarketLedger.SystemPriceState previous = ledger.getSystemPrice(period);
    long createdAtMillis =
        version.map(SystemPriceVersion::createdAtMillis).orElse(previous.createdAtMillis());
    Result result;
    if (period <= currentPeriod && !ledger.getTimeline().usesMarketInputs(period)) {
      result = Result.UNUSED_BY_RULESET;
    } else if (previous.price().equals(Optional.of(proposal.price()))) {
      result = Result.UNCHANGED;
    } else if (createdAtMillis < previous.createdAtMillis()) {
      result = Result.NEWER_REVISION_EXISTS;
    } else {
      result = previous.price().isEmpty() ? Result.ADDED : Result.CHANGED;
    }
    if (addValue(
        new MarketImport.Value(
            MarketImport.NO_REGION,
            result,
            previous.price().stream().toList(),
            List.of(proposal.price())))) {
      entries.add(proposal);
    }
    if (result != Result.UNUSED_BY_RULESET && createdAtMillis > previous.createdAtMillis()) {
      entries.add(version.orElseThrow());
    }
  }

  private Optional<Result> findRefusal(boolean isFixed, boolean ignoresPeriodStart) {
    if (period <= currentPeriod && !ignoresPeriodStart) {
      return Optional.of(Result.PERIOD_HAS_BEGUN);
    }
    return isFixed ? Optional.of(Result.FIXED_BY_INSTRUCTION) : Optional.empty();
  }

  /** Returns whether the value needs an entry. */
  private boolean addValue(MarketImport.Value value) {
    values.add(value);
    return isChange(value);
  }

  private static boolean isChange(MarketImport.Value value) {
    return value.result() == Result.ADDED || value.result() == Result.CHANGED;
  }

  private static List<Long> listPrices(RegionLadder ladder) {
    return List.of(ladder.toPrices().offerPrice(), ladder.toPrices().bidPrice());
  }
}
