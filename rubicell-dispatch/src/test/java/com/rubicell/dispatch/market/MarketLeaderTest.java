package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Span;
import com.rubicell.settlement.Ruleset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The prices of a cluster that still has {@code gb-balancing/1}, with periods of 10 s. */
class MarketLeaderTest {
  private static final List<RegionPrices> PRICES = List.of(new RegionPrices(0, 120, 80));

  private final List<DispatchEntry> entries = new ArrayList<>();

  @Test
  void journalsTheLastPricesOnceBeforeEachPeriod() {
    MarketLeader leader = createLeader(List.of());
    for (long timeMillis = 0; timeMillis < 30_000; timeMillis += 20) {
      leader.prepareNextPeriod(timeMillis);
    }
    assertEquals(
        List.of(
            new BidOfferPrices("node:dispatch", 2, PRICES),
            new BidOfferPrices("node:dispatch", 3, PRICES)),
        entries);
  }

  @Test
  void refusesARegionWithoutPricesAndAPeriodThatBeganWithoutThem() {
    MarketLeader leader = createLeader(List.of());
    assertFalse(isRefused(leader, 0, new Span(50_000, 90_000), 10_000));
    assertTrue(isRefused(leader, 1, new Span(50_000, 90_000), 10_000));
    assertTrue(isRefused(leader, 0, new Span(50_000, 90_000), 50_000));
  }

  @Test
  void keepsThePricesThatPrecedeASnapshotOfTheFirstRelease() {
    MarketLeader leader = createLeader(List.of(2L));
    leader.prepareNextPeriod(10_000);
    assertEquals(List.of(), entries);
    assertFalse(isRefused(leader, 1, new Span(20_000, 30_000), 20_000));
  }

  private MarketLeader createLeader(List<Long> unknownPricePeriods) {
    var ruleset = new RulesetEntry("test", 0, new Ruleset.GbBalancing(1, 0, 0).toCanonicalJson());
    var ledger =
        new MarketLedger(
            10_000, List.of(ruleset), MarketLedger.Snapshot.createEmpty(unknownPricePeriods));
    ledger.applyEntry(new BidOfferPrices("test", 1, PRICES));
    return new MarketLeader(
        ledger,
        (entry, _) -> {
          entries.add(entry);
          return entries.size();
        });
  }

  private static boolean isRefused(
      MarketLeader leader, int regionIndex, Span span, long timeMillis) {
    return leader
        .findMissingPrices(new int[] {regionIndex}, span, timeMillis, Integer::toString)
        .isPresent();
  }
}
