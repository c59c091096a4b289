package com.rubicell.dispatch.market;

import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.MarketImport.Result;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.CarriedPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.dispatch.SystemPriceVersion;
import com.rubicell.settlement.market.BaselineSegments;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The entries that carry out as much of a proposed market entry as settlement would apply. */
public final class ImportPlan {
  private final MarketLedger ledger;
  private final long period;
  private final long currentPeriod;
  private final List<DispatchEntry> entries = new ArrayList<>();
  private final List<MarketImport.Value> values = new ArrayList<>();

  ImportPlan(MarketLedger ledger, DispatchEntry proposal, long currentPeriod) {
    this.ledger = ledger;
    this.currentPeriod = currentPeriod;
    period =
        proposal instanceof SystemPriceVersion version
            ? version.price().period()
            : proposal.getHeaderPeriod();
    switch (proposal) {
      case BidOfferPrices prices -> planPrices(prices);
      case Baseline baseline -> planBaseline(baseline);
      case SystemPriceVersion version -> planSystemPrice(version.price(), Optional.of(version));
      default -> planSystemPrice((SystemPrice) proposal, Optional.empty());
    }
  }

  public static boolean isProposal(DispatchEntry entry) {
    return entry.getHeaderPeriod() != EntryHeader.NO_PERIOD || entry instanceof SystemPriceVersion;
  }

  public List<DispatchEntry> getEntries() {
    return entries;
  }

  public MarketImport createReply(long index) {
    return new MarketImport(index, period, values);
  }

  private void planPrices(BidOfferPrices proposal) {
    List<RegionPrices> accepted = new ArrayList<>();
    List<RegionPrices> carried = new ArrayList<>();
    for (RegionPrices prices : proposal.regions()) {
      int regionIndex = prices.regionIndex();
      Optional<RegionPrices> previous = ledger.findPrices(regionIndex, period, currentPeriod);
      Optional<Result> refusal =
          findRefusal(regionIndex, ledger.acceptsFirstPrices(regionIndex, period, currentPeriod));
      RegionMarket region = ledger.getRegion(regionIndex);
      Optional<RegionPrices> imported = region.findImportedPrices(period);
      boolean isEqual = previous.equals(Optional.of(prices));
      Result result;
      if (refusal.isEmpty() && imported.isEmpty()) {
        result = Result.ADDED;
      } else {
        result = isEqual ? Result.UNCHANGED : refusal.orElse(Result.CHANGED);
      }
      boolean needsEntry =
          addValue(
              regionIndex,
              result,
              previous.map(ImportPlan::listPrices).orElse(List.of()),
              listPrices(prices));
      if (needsEntry) {
        accepted.add(prices);
      } else if (period >= currentPeriod
          && result != Result.PERIOD_HAS_BEGUN
          && !imported.equals(Optional.of(prices))) {
        carried.add(prices);
      }
    }
    if (!accepted.isEmpty()) {
      entries.add(new BidOfferPrices(proposal.caller(), period, accepted));
    }
    if (!carried.isEmpty()) {
      entries.add(new CarriedPrices(new BidOfferPrices(proposal.caller(), period, carried)));
    }
  }

  /**
   * An entry replaces a region's whole baseline, so it repeats the part that the proposal omits.
   */
  private void planBaseline(Baseline proposal) {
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
                      : findRefusal(regionIndex, /* ignoresPeriodStart= */ false)
                          .orElse(
                              Set.copyOf(merged).containsAll(previous)
                                  ? Result.ADDED
                                  : Result.CHANGED);
              if (addValue(regionIndex, result, List.of(), List.of())) {
                accepted.addAll(merged);
              }
            });
    if (!accepted.isEmpty()) {
      entries.add(new Baseline(proposal.caller(), period, accepted));
    }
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
        MarketImport.NO_REGION,
        result,
        previous.price().stream().toList(),
        List.of(proposal.price()))) {
      entries.add(proposal);
    }
    if (result != Result.UNUSED_BY_RULESET && createdAtMillis > previous.createdAtMillis()) {
      entries.add(version.orElseThrow());
    }
  }

  private Optional<Result> findRefusal(int regionIndex, boolean ignoresPeriodStart) {
    if (period <= currentPeriod && !ignoresPeriodStart) {
      return Optional.of(Result.PERIOD_HAS_BEGUN);
    }
    return ledger.isFixed(regionIndex, period)
        ? Optional.of(Result.FIXED_BY_INSTRUCTION)
        : Optional.empty();
  }

  /** Returns whether the value needs an entry. */
  private boolean addValue(
      int regionIndex, Result result, List<Long> previousPrices, List<Long> proposedPrices) {
    values.add(new MarketImport.Value(regionIndex, result, previousPrices, proposedPrices));
    return result == Result.ADDED || result == Result.CHANGED;
  }

  private static List<Long> listPrices(RegionPrices prices) {
    return List.of(prices.offerPrice(), prices.bidPrice());
  }
}
