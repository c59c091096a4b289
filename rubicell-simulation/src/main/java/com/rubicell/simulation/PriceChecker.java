package com.rubicell.simulation;

import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.CarriedLadders;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.settlement.Ruleset;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks each {@code missing_prices} refusal against the committed journal. Every simulated import
 * covers all regions, so only {@code gb-balancing/1} can take effect without prices. A restore's
 * {@link PriceReset} also withdraws them until the next import.
 */
final class PriceChecker {
  private final Map<Long, BitSet> pricedRegionsByPeriod = new HashMap<>();

  /** The regions whose prices preceded the last reset, and have not been journaled since. */
  private final NavigableMap<Long, BitSet> unconfirmedRegionsByPeriod = new TreeMap<>();

  /** The first period with prices since the last reset. Without a reset it is 0. */
  private long firstPricedPeriod;

  private boolean hasFirstGbVersion;
  private boolean hasPrices;
  private boolean hasRefusal;

  PriceChecker(RunContext context, CommittedJournals journals, int regionCount) {
    journals.addDispatchListener(
        (header, payload) -> {
          switch (payload) {
            case RulesetEntry entry ->
                hasFirstGbVersion |=
                    Ruleset.parseCanonical(entry.canonicalJson())
                        .version()
                        .equals("gb-balancing/1");
            case BidOfferLadders prices -> {
              recordImport(prices.period());
              recordPrices(prices);
            }
            case PriceRestatement(BidOfferLadders prices) -> recordPrices(prices);
            case CarriedLadders(BidOfferLadders prices) -> recordImport(prices.period());
            case PriceReset _ -> {
              pricedRegionsByPeriod.forEach(
                  (period, regions) ->
                      unconfirmedRegionsByPeriod.put(period, (BitSet) regions.clone()));
              firstPricedPeriod = Long.MAX_VALUE;
              hasPrices = false;
              hasRefusal = false;
            }
            case Refusal refusal when refusal.reason() == RefusalReason.MISSING_PRICES -> {
              long period = header.timeMillis() / 1000 / context.settings().periodSeconds();
              Check.P1_OUTCOME.require(
                  (hasFirstGbVersion && getPricedRegions(period).cardinality() < regionCount)
                      || period < firstPricedPeriod
                      || !listUnconfirmedPeriods(period).isEmpty(),
                  () -> "period " + period + " cannot lack prices, but the journal has " + refusal);
              hasRefusal = true;
            }
            default -> {}
          }
        });
  }

  /**
   * Returns whether an instruction was refused for lack of prices, and none were journaled since
   * the start or the last reset.
   */
  boolean needsFirstImport() {
    return hasRefusal && !hasPrices;
  }

  /** Lists the periods from {@code firstPeriod} on that may need an import of their own. */
  List<Long> listUnconfirmedPeriods(long firstPeriod) {
    return unconfirmedRegionsByPeriod.tailMap(firstPeriod).entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void recordImport(long period) {
    hasPrices = true;
    firstPricedPeriod = Math.min(firstPricedPeriod, period);
  }

  private void recordPrices(BidOfferLadders prices) {
    for (BidOfferLadders.RegionLadder region : prices.regions()) {
      getPricedRegions(prices.period()).set(region.regionIndex());
      unconfirmedRegionsByPeriod
          .getOrDefault(prices.period(), new BitSet())
          .clear(region.regionIndex());
    }
  }

  private BitSet getPricedRegions(long period) {
    return pricedRegionsByPeriod.computeIfAbsent(period, _ -> new BitSet());
  }
}
