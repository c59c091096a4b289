package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.settlement.Ruleset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A fleet-wide instruction needs the prices of every region, even one without batteries. */
class EmptyRegionTest {
  private static final String CALLER = "administrator:test";

  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void switchToGbBalancingWaitsForItsPrices() {
    createEmptyRegion();
    String detail = assertInstanceOf(DispatchReply.Rejected.class, publishGbBalancing(2)).detail();
    assertTrue(detail.contains("for these regions: west"), detail);
    assertInstanceOf(DispatchReply.Committed.class, publishGbBalancing(3));
    fixture.requireAccepted(fixture.createRequest("fleet", 1_000));
  }

  @Test
  void warnsThatItHasNoPrices() {
    assertInstanceOf(DispatchReply.Committed.class, publishGbBalancing(2));
    createEmptyRegion();
    String messages =
        fixture
            .runQuery(new DispatchRequest.ListWarnings(), DispatchReply.Warnings.class)
            .messages()
            .toString();
    assertTrue(messages.contains("region west has no bid and offer prices"), messages);
  }

  private void createEmptyRegion() {
    fixture.importRows(DispatchFixture.createRows("west", 1), false);
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            CALLER, DispatchRequest.BatteryAction.RETIRE, List.of("west-0")));
    fixture.runForMillis(DispatchFixture.PERIOD_SECONDS * 1000);
  }

  private DispatchReply publishGbBalancing(int pricedRegionCount) {
    long period = fixture.simulation.getTimeMillis() / 1000 / DispatchFixture.PERIOD_SECONDS + 1;
    fixture.appendEntry(
        new BidOfferPrices(
            CALLER,
            period,
            IntStream.range(0, pricedRegionCount)
                .mapToObj(index -> new BidOfferPrices.RegionPrices(index, 120, 0))
                .toList()));
    return fixture.appendEntry(
        new RulesetEntry(CALLER, period, new Ruleset.GbBalancing(2, 0, 30).toCanonicalJson()));
  }
}
