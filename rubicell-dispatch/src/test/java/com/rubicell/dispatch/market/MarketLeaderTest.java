package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.CarriedLadders;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
            new BidOfferPrices("node:dispatch", 2, PRICES).toLadders(),
            new BidOfferPrices("node:dispatch", 3, PRICES).toLadders()),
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
  void refusesEveryPeriodAfterAPriceResetUntilPricesAreImported() {
    MarketLedger ledger = createLedger(4, List.of());
    ledger.applyEntry(new PriceReset());
    MarketLeader leader = createLeader(ledger);
    leader.prepareNextPeriod(10_000);
    assertEquals(List.of(), entries);
    assertTrue(isRefused(leader, 0, new Span(15_000, 20_000), 15_000));
    assertTrue(isRefused(leader, 0, new Span(20_000, 30_000), 15_000));

    leader.appendEntry(new BidOfferPrices("test", 2, PRICES), 15_000);

    assertFalse(isRefused(leader, 0, new Span(20_000, 90_000), 15_000));
    assertTrue(isRefused(leader, 0, new Span(15_000, 20_000), 15_000));

    BidOfferLadders ladders = new BidOfferPrices("test", 1, PRICES).toLadders();
    List<DispatchEntry> imported = leader.planImport(ladders, 15_000).getEntries();
    assertEquals(List.of(new PriceRestatement(ladders), new CarriedLadders(ladders)), imported);
    imported.forEach(entry -> leader.appendEntry(entry, 15_000));
    assertFalse(isRefused(leader, 0, new Span(15_000, 20_000), 15_000));
  }

  @Test
  void keepsThePricesThatPrecedeASnapshotOfTheFirstRelease() {
    MarketLeader leader = createLeader(List.of(2L));
    leader.prepareNextPeriod(10_000);
    assertEquals(List.of(), entries);
    assertFalse(isRefused(leader, 1, new Span(20_000, 30_000), 20_000));
  }

  @Test
  void aBegunPeriodIsNotFixedWhileItCanTakeARegionsFirstPrices() {
    MarketLedger ledger = createLedger(2, List.of());

    assertTrue(ledger.listValues(0, 5, 1, 5, _ -> Optional.empty()).getFirst().isFixed());
    assertFalse(ledger.listValues(1, 5, 1, 5, _ -> Optional.empty()).getFirst().isFixed());
  }

  @Test
  void aBookingOfAnotherRegionLeavesNoStalePricesAfterAnOutage() {
    MarketLedger ledger = createLedger(2, List.of());
    ledger.applyEntry(new BidOfferPrices("test", 1, List.of(new RegionPrices(1, 120, 80))));
    MarketLeader leader = createLeader(ledger);
    long[] watts = {1000, 1000};
    leader.prepareDecision(
        new Instruction(
            "booking",
            "test",
            Digest.ZERO,
            0,
            0,
            false,
            Optional.of(50_000L),
            50_000,
            new int[] {0, 2000},
            watts,
            List.of(new RegionSplit(1, watts, new byte[2], List.of(new byte[0])))),
        0);
    var newPrices = new RegionPrices(0, 150, 90);
    leader.appendEntry(new BidOfferPrices("test", 2, List.of(newPrices)), 0);
    entries.forEach(ledger::applyEntry);

    assertEquals(Optional.of(newPrices), ledger.findPrices(0, 5, 5).map(RegionLadder::toPrices));
  }

  private static MarketLedger createLedger(int algorithmVersion, List<Long> unknownPricePeriods) {
    var ruleset =
        new RulesetEntry(
            "test", 0, new Ruleset.GbBalancing(algorithmVersion, 0, 0).toCanonicalJson());
    var ledger =
        new MarketLedger(
            10_000, List.of(ruleset), MarketLedger.Snapshot.createEmpty(unknownPricePeriods));
    ledger.applyEntry(new BidOfferPrices("test", 1, PRICES));
    return ledger;
  }

  private MarketLeader createLeader(List<Long> unknownPricePeriods) {
    return createLeader(createLedger(1, unknownPricePeriods));
  }

  private MarketLeader createLeader(MarketLedger ledger) {
    return new MarketLeader(
        ledger,
        new Fleet(Fleet.Snapshot.EMPTY),
        new FixedOutput(),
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
