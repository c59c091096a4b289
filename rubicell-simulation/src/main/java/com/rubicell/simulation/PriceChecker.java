package com.rubicell.simulation;

import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.CarriedLadders;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.settlement.Ruleset;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks each {@code missing_prices} refusal against the committed journal. Every simulated import
 * covers all regions, so only {@code gb-balancing/1} can take effect without prices.
 */
final class PriceChecker {
  private final Map<Long, BitSet> pricedRegionsByPeriod = new HashMap<>();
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
              hasPrices = true;
              prices
                  .regions()
                  .forEach(region -> getPricedRegions(prices.period()).set(region.regionIndex()));
            }
            case CarriedLadders _ -> hasPrices = true;
            case Refusal refusal when refusal.reason() == RefusalReason.MISSING_PRICES -> {
              long period = header.timeMillis() / 1000 / context.settings().periodSeconds();
              Check.P1_OUTCOME.require(
                  hasFirstGbVersion && getPricedRegions(period).cardinality() < regionCount,
                  () -> "period " + period + " cannot lack prices, but the journal has " + refusal);
              hasRefusal = true;
            }
            default -> {}
          }
        });
  }

  /**
   * Returns whether an instruction was refused for lack of prices, and none were ever journaled.
   */
  boolean needsFirstImport() {
    return hasRefusal && !hasPrices;
  }

  private BitSet getPricedRegions(long period) {
    return pricedRegionsByPeriod.computeIfAbsent(period, _ -> new BitSet());
  }
}
