package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Committed;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.MarketImport.Result;
import com.rubicell.dispatch.request.MarketValues;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.settlement.Ruleset;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The leader's rules for rulesets and prices, with unapplied entries and across failover. */
class MarketInputTest {
  private static final String CALLER = "administrator:test";
  private static final String FIXED_RULESET_DETAIL =
      "cannot change once an accepted instruction covers it";
  private static final Ruleset GB_BALANCING = new Ruleset.GbBalancing(2, 0, 30);

  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void anInstructionFixesPricesBeforeItIsAppliedAndAfterFailover() {
    startGbBalancing();
    long period = getCurrentPeriod() + 5;
    for (int i = 0; i < 20; i++, period += 25) {
      var request =
          new InstructionRequest(
              "booking-" + i,
              fixture.simulation.getTimeMillis(),
              List.of("north"),
              0,
              Optional.of(period * DispatchFixture.PERIOD_SECONDS * 1000),
              new int[] {0, 2000},
              new long[] {1000, 1000});
      var change =
          fixture.startCommand(
              fixture.client, new DispatchRequest.Append(createPrices(period, 1000 + i)));
      fixture.simulation.runFor(Duration.ofNanos(200_000L * i));
      assertInstanceOf(DispatchReply.Accepted.class, fixture.submitRequest(request));
      Result result = getResult(fixture.awaitResult(change).orElseThrow());
      assertEquals(result == Result.ADDED, findOfferPrice(period) == 1000 + i);
      assertTrue(
          i > 0 || result == Result.FIXED_BY_INSTRUCTION,
          "a command first confirms the leadership");
    }
    fixture.getReplicas().forEach(fixture::restartReplica);
    assertEquals(
        Result.FIXED_BY_INSTRUCTION, getResult(fixture.appendEntry(createPrices(period - 25, 1))));
  }

  @Test
  void reportsAChangeWhoseReplyWasLostInAFailover() {
    startGbBalancing();
    long period = getCurrentPeriod() + 50;
    fixture.appendEntry(createPrices(period, 150));

    importPrices(period, 160, /* importId= */ 1);
    fixture.getReplicas().forEach(fixture::restartReplica);

    assertEquals(160, findOfferPrice(period));
    assertEquals(
        List.of(
            new MarketImport.Value(
                0,
                Result.CHANGED,
                List.of(150L, 0L),
                List.of(160L, 0L),
                RegionLadder.fromPrices(new RegionPrices(0, 150, 0)).pairs(),
                RegionLadder.fromPrices(new RegionPrices(0, 160, 0)).pairs())),
        importPrices(period, 160, /* importId= */ 1).values());
  }

  @Test
  void reportsNoChangeThatAConcurrentImportMade() {
    startGbBalancing();
    long period = getCurrentPeriod() + 50;
    assertEquals(Result.ADDED, getResult(importPrices(period, 150, /* importId= */ 1)));

    assertEquals(Result.UNCHANGED, getResult(importPrices(period, 150, /* importId= */ 2)));
    assertEquals(Result.ADDED, getResult(importPrices(period, 150, /* importId= */ 1)));
    assertEquals(
        List.of(150L, 0L),
        importPrices(period, 160, /* importId= */ 3).values().getFirst().previousPrices());
    assertEquals(
        List.of(160L, 0L),
        importPrices(period, 150, /* importId= */ 1).values().getFirst().previousPrices());
  }

  private MarketImport importPrices(long period, long offerPrice, long importId) {
    return (MarketImport)
        fixture.runCommand(
            new DispatchRequest.ImportMarketValues(createPrices(period, offerPrice), importId));
  }

  @Test
  void pricesThatWereCarriedForwardDoNotOutlastANewerImport() {
    startGbBalancing();
    fixture.requireAccepted(fixture.createRequest("twenty-periods", 1000, "south"));
    long period = getCurrentPeriod() + 2;
    assertEquals(Result.ADDED, getResult(fixture.appendEntry(createPrices(period, 150))));
    fixture.requireAccepted(fixture.createRequest("north", 1000, "north"));
    assertEquals(
        List.of(120L, 150L), List.of(findOfferPrice(period - 1), findOfferPrice(period + 9)));
  }

  @Test
  void aSwitchToGbBalancingWaitsForThePricesOfEveryRegion() {
    long period = getCurrentPeriod() + 5;
    fixture.appendEntry(createPrices(period - 2, 120));
    assertRejected(
        "for these regions: south",
        publishRuleset(DispatchRequest.Append.NEXT_PERIOD, GB_BALANCING));

    importPrices(period);
    assertRejected("for these regions: south", publishRuleset(period - 1, GB_BALANCING));
    assertEquals(
        Optional.of(period),
        assertInstanceOf(
                Committed.class, publishRuleset(DispatchRequest.Append.NEXT_PERIOD, GB_BALANCING))
            .effectivePeriod());
    fixture.requireAccepted(fixture.createRequest("across-the-switch", 1000, "north", "south"));
  }

  @Test
  void aChangeOfAlgorithmWaitsForTheAcceptedInstructions() {
    importPrices(getCurrentPeriod() + 1);
    long endMillis = fixture.requireAccepted(fixture.createRequest("a", 1000, "north")).endMillis();
    long freePeriod = Math.ceilDiv(endMillis, DispatchFixture.PERIOD_SECONDS * 1000);
    assertRejected(FIXED_RULESET_DETAIL, publishRuleset(freePeriod - 1, GB_BALANCING));
    Committed committed =
        assertInstanceOf(
            Committed.class, publishRuleset(DispatchRequest.Append.NEXT_PERIOD, GB_BALANCING));
    assertEquals(Optional.of(freePeriod), committed.effectivePeriod());
  }

  @Test
  void aWithdrawalIsIdempotentAndTheRulesetCanBePublishedAgain() {
    startGbBalancing();
    long period = getCurrentPeriod() + 3;
    var withdrawal = new RulesetWithdrawal(CALLER, period);
    assertRejected("no ruleset after the first", fixture.appendEntry(withdrawal));
    for (int i = 0; i < 2; i++) {
      int rulesetCount = countRulesets();
      publishRuleset(period, Ruleset.createDefault(2, 10));
      assertEquals(rulesetCount + 1, countRulesets());
      assertEquals(
          assertInstanceOf(Committed.class, fixture.appendEntry(withdrawal)),
          fixture.appendEntry(withdrawal));
      assertEquals(rulesetCount, countRulesets());
    }
    assertRejected(
        "has already begun",
        fixture.appendEntry(new RulesetWithdrawal(CALLER, getCurrentPeriod())));
    assertRejected(
        "cannot return to a /1 algorithm", publishRuleset(period, Ruleset.createDefault(1, 10)));
  }

  @Test
  void importedPricesThatEqualTheFixedOnesCarryForward() {
    startGbBalancing();
    long peakPeriod = getCurrentPeriod() + 3;
    bookPeriod(peakPeriod + 1);

    fixture.appendEntry(createPrices(peakPeriod, 500));
    assertEquals(
        Result.UNCHANGED, getResult(fixture.appendEntry(createPrices(peakPeriod + 1, 120))));

    assertEquals(
        List.of(500L, 120L), List.of(findOfferPrice(peakPeriod), findOfferPrice(peakPeriod + 2)));
  }

  @Test
  void pricesThatAFixedPeriodRefusesCarryForward() {
    startGbBalancing();
    long peakPeriod = getCurrentPeriod() + 3;
    bookPeriod(peakPeriod + 1);

    fixture.appendEntry(createPrices(peakPeriod, 500));
    assertEquals(
        Result.FIXED_BY_INSTRUCTION,
        getResult(fixture.appendEntry(createPrices(peakPeriod + 1, 121))));

    assertEquals(
        List.of(500L, 120L, 121L),
        List.of(
            findOfferPrice(peakPeriod),
            findOfferPrice(peakPeriod + 1),
            findOfferPrice(peakPeriod + 2)));

    fixture.appendEntry(createPrices(peakPeriod + 1, 120));
    assertEquals(120, findOfferPrice(peakPeriod + 2));
  }

  @Test
  void pricesThatABegunPeriodRefusesChangeNothing() {
    startGbBalancing();
    long period = getCurrentPeriod();

    assertEquals(
        Result.PERIOD_HAS_BEGUN, getResult(fixture.appendEntry(createPrices(period, 200))));

    assertEquals(List.of(120L, 120L), List.of(findOfferPrice(period), findOfferPrice(period + 1)));
  }

  @Test
  void aCancelledBookingFixesTheRulesetThatBillsIt() {
    long period = getCurrentPeriod() + 5;
    importPrices(period);
    assertInstanceOf(Committed.class, publishRuleset(period, GB_BALANCING));
    bookPeriod(period);
    new BookingFixture(fixture, 0).cancelInstruction("booking");

    assertRejected(FIXED_RULESET_DETAIL, publishRuleset(period, Ruleset.createDefault(10)));
    assertRejected(
        FIXED_RULESET_DETAIL, fixture.appendEntry(new RulesetWithdrawal(CALLER, period)));
    assertEquals(
        Optional.of(period + 1),
        assertInstanceOf(Committed.class, publishRuleset(period + 1, Ruleset.createDefault(10)))
            .effectivePeriod());
  }

  @Test
  void aBookingFixesTheParametersOfItsRuleset() {
    long period = getCurrentPeriod() + 5;
    bookPeriod(period);
    var lenientRuleset =
        new Ruleset.PayAsInstructed(Ruleset.LATEST_ALGORITHM_VERSION, 10, 9_000, 0, 30);

    assertRejected(FIXED_RULESET_DETAIL, publishRuleset(period, lenientRuleset));
    assertEquals(
        Optional.of(period + 1),
        assertInstanceOf(
                Committed.class, publishRuleset(DispatchRequest.Append.NEXT_PERIOD, lenientRuleset))
            .effectivePeriod());
  }

  @Test
  void refusesAToleranceThatPaysAnIdleFleet() {
    assertRejected(
        "tolerance_bp must be from 0 to 9999",
        publishRuleset(getCurrentPeriod() + 5, new Ruleset.PayAsInstructed(2, 10, 10_000, 0, 30)));
  }

  @Test
  void aWithdrawalCannotReturnToGbBalancingWithoutPrices() {
    startGbBalancing();
    long period = getCurrentPeriod() + 5;
    assertInstanceOf(Committed.class, publishRuleset(period, Ruleset.createDefault(10)));
    fixture.appendEntry(
        new FleetImportPart(
            CALLER,
            1,
            0,
            1,
            Optional.empty(),
            false,
            List.of(
                new FleetImportPart.Row(
                    "west-1", "west", new BatteryRating(5000, 5000, 13_500, "")))));

    assertRejected(
        "for these regions: west", fixture.appendEntry(new RulesetWithdrawal(CALLER, period)));
  }

  private void bookPeriod(long period) {
    fixture.requireAccepted(
        new InstructionRequest(
            "booking",
            fixture.simulation.getTimeMillis(),
            List.of("north"),
            0,
            Optional.of(period * DispatchFixture.PERIOD_SECONDS * 1000),
            new int[] {0, 2000},
            new long[] {1000, 1000}));
  }

  private void startGbBalancing() {
    long period = getCurrentPeriod() + 1;
    importPrices(period);
    assertInstanceOf(Committed.class, publishRuleset(period, GB_BALANCING));
    fixture.runForMillis(DispatchFixture.PERIOD_SECONDS * 1000);
  }

  private void importPrices(long period) {
    fixture.appendEntry(
        new BidOfferPrices(
            CALLER, period, List.of(new RegionPrices(0, 120, 0), new RegionPrices(1, 120, 0))));
  }

  private DispatchReply publishRuleset(long period, Ruleset ruleset) {
    return fixture.appendEntry(new RulesetEntry(CALLER, period, ruleset.toCanonicalJson()));
  }

  private int countRulesets() {
    return fixture
        .runQuery(new DispatchRequest.ListRulesets(), DispatchReply.Rulesets.class)
        .rulesets()
        .size();
  }

  private long findOfferPrice(long period) {
    return fixture
        .runQuery(new DispatchRequest.ListMarketValues("north", period, 1), MarketValues.class)
        .periods()
        .getFirst()
        .prices()
        .orElseThrow()
        .offerPrice();
  }

  private long getCurrentPeriod() {
    return fixture.simulation.getTimeMillis() / 1000 / DispatchFixture.PERIOD_SECONDS;
  }

  private static BidOfferPrices createPrices(long period, long offerPrice) {
    return new BidOfferPrices(CALLER, period, List.of(new RegionPrices(0, offerPrice, 0)));
  }

  private static Result getResult(DispatchReply reply) {
    return assertInstanceOf(MarketImport.class, reply).values().getFirst().result();
  }

  private static void assertRejected(String expectedDetail, DispatchReply reply) {
    assertTrue(
        assertInstanceOf(Rejected.class, reply).detail().contains(expectedDetail), reply::toString);
  }
}
