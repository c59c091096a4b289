package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.MarketValues;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.settlement.Ruleset;
import com.rubicell.testkit.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  @Test
  void repeatedImportCorrectsThePricesOfAKeptBooking() {
    importPrices(originPeriod + 1, OUTDATED_PRICE);
    byte[] ruleset = new Ruleset.GbBalancing(2, 0, 30).toCanonicalJson();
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

    importPrices(bookedPeriod - 1, LOST_PRICE);
    MarketImport.Result result = importPrices(bookedPeriod, LOST_PRICE);

    assertEquals(LOST_PRICE, fetchOfferPrice(bookedPeriod - 1));
    long bookedPrice = fetchOfferPrice(bookedPeriod);
    KnownIssue.expectFailure(
        "an instruction that was accepted before a restore keeps outdated prices",
        () -> assertEquals(LOST_PRICE, bookedPrice, "offer price after the result " + result));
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
