package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.MarketValues;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.settlement.Ruleset;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Builds the journal that {@code restore --accept-gaps} leaves if it loses an import of prices: the
 * earlier import, a booking that was accepted at the lost prices, and a {@link PriceReset}.
 */
class LostPriceImportTest {
  private static final String CALLER = "administrator:test";
  private static final long OUTDATED_PRICE = 120;
  private static final long LOST_PRICE = 500;

  private final BookingFixture fixture = new BookingFixture();
  private final long originPeriod = fixture.originMillis / 1000 / DispatchFixture.PERIOD_SECONDS;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedImportCorrectsThePricesOfAKeptBookingOnce(boolean hasEnded) {
    importPrices(originPeriod + 1, OUTDATED_PRICE);
    byte[] ruleset = new Ruleset.GbBalancing(4, 0, 30).toCanonicalJson();
    assertInstanceOf(
        DispatchReply.Committed.class,
        fixture.cluster.appendEntry(new RulesetEntry(CALLER, originPeriod + 1, ruleset)));
    fixture.bookNorth("kept", 300, 330, 1_000);
    long bookedPeriod = originPeriod + 300 / DispatchFixture.PERIOD_SECONDS;
    var reset = new PriceReset();
    fixture
        .cluster
        .awaitLeader()
        .journal()
        .append(reset.getType(), reset.getHeaderPeriod(), reset.encode());
    fixture.cluster.runForMillis(1_000);
    fixture.cluster.getReplicas().forEach(fixture.cluster::restartReplica);
    fixture.cluster.runForMillis(3_000);
    fixture.requireRefused(
        RefusalReason.MISSING_PRICES, fixture.createBooking("new", 600, 630, 1_000, "north"));

    if (hasEnded) {
      fixture.cluster.runForMillis(400_000);
    }

    assertEquals(MarketImport.Result.ADDED, importPrices(bookedPeriod, LOST_PRICE));

    if (!hasEnded) {
      assertEquals(LOST_PRICE, fetchOfferPrice(bookedPeriod));
    }
    assertEquals(
        hasEnded ? MarketImport.Result.PERIOD_HAS_BEGUN : MarketImport.Result.FIXED_BY_INSTRUCTION,
        importPrices(bookedPeriod, LOST_PRICE + 1));
    assertEquals(
        List.of(LOST_PRICE),
        fixture.cluster.readEntries().stream()
            .flatMap(entry -> DispatchEntry.decode(entry).stream())
            .filter(PriceRestatement.class::isInstance)
            .map(PriceRestatement.class::cast)
            .map(entry -> entry.ladders().regions().getFirst().toPrices().offerPrice())
            .toList());
  }

  private MarketImport.Result importPrices(long period, long offerPrice) {
    var prices =
        new BidOfferPrices(
            CALLER,
            period,
            List.of(new RegionPrices(0, offerPrice, 0), new RegionPrices(1, offerPrice, 0)));
    return assertInstanceOf(MarketImport.class, fixture.cluster.appendEntry(prices))
        .values()
        .getFirst()
        .result();
  }

  private long fetchOfferPrice(long period) {
    return fixture
        .cluster
        .runQuery(new DispatchRequest.ListMarketValues("north", period, 1), MarketValues.class)
        .periods()
        .getFirst()
        .prices()
        .orElseThrow()
        .offerPrice();
  }
}
