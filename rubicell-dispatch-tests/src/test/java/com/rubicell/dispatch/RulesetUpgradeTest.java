package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.settlement.Ruleset;
import com.rubicell.testkit.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A journal that began under {@code pay-as-instructed/2} moves to the newest version by itself. */
class RulesetUpgradeTest {
  private static final int PERIOD_SECONDS = DispatchFixture.PERIOD_SECONDS;
  private static final long FIRST_PERIOD = Simulation.START_TIME_MILLIS / 1000 / PERIOD_SECONDS;
  private static final Ruleset CUSTOM_RULESET = new Ruleset.PayAsInstructed(2, 5, 300, 77, 9);

  private final DispatchFixture cluster = DispatchFixture.createWithFleet(3, 2);
  private final BookingFixture bookings =
      new BookingFixture(cluster, FIRST_PERIOD * PERIOD_SECONDS * 1000);

  @Test
  void keepsTheParametersAndTheRulesetOfAcceptedInstructions() {
    publishRuleset(FIRST_PERIOD + 1, CUSTOM_RULESET);
    bookings.runUntil(PERIOD_SECONDS + 1);
    bookings.bookNorth("booking", 4 * PERIOD_SECONDS, 4 * PERIOD_SECONDS + 5, 1_000);

    upgradeReplicas();

    assertEquals(3, listRulesets().size());
    assertLastRuleset(FIRST_PERIOD + 5, new Ruleset.PayAsInstructed(5, 5, 300, 77, 9));
    bookings.assertNorthPowerAt(4 * PERIOD_SECONDS + 3, 1_000);
  }

  @Test
  void replacesTheFirstVersionWithABaseline() {
    publishRuleset(FIRST_PERIOD + 1, CUSTOM_RULESET.withVersion(4));
    bookings.runUntil(PERIOD_SECONDS + 1);

    upgradeReplicas();

    assertLastRuleset(FIRST_PERIOD + 2, CUSTOM_RULESET.withVersion(5));
  }

  @Test
  void canBeReplacedButNotWithdrawn() {
    upgradeReplicas();
    long period = listRulesets().getLast().effectivePeriod();
    assertLastRuleset(FIRST_PERIOD + 1, Ruleset.createDefault(5));

    var rejection =
        assertInstanceOf(
            DispatchReply.Rejected.class,
            cluster.appendEntry(new RulesetWithdrawal("administrator:test", period)));
    assertTrue(rejection.detail().contains("not withdrawn"), rejection.detail());
    publishRuleset(period, CUSTOM_RULESET);
    bookings.runUntil(2 * PERIOD_SECONDS);
    upgradeReplicas();

    assertLastRuleset(period, CUSTOM_RULESET);
  }

  @Test
  void waitsForAPendingRulesetToApply() {
    publishRuleset(FIRST_PERIOD + 2, CUSTOM_RULESET);
    upgradeReplicas();
    assertLastRuleset(FIRST_PERIOD + 2, CUSTOM_RULESET);

    bookings.runUntil(2 * PERIOD_SECONDS + 1);

    assertLastRuleset(FIRST_PERIOD + 3, new Ruleset.PayAsInstructed(5, 5, 300, 77, 9));
  }

  @Test
  void yieldsToAnEarlierRulesetThatIsPublishedAfterIt() {
    bookings.bookNorth("booking", 4 * PERIOD_SECONDS, 4 * PERIOD_SECONDS + 5, 1_000);
    upgradeReplicas();
    bookings.cancelInstruction("booking");

    publishRuleset(DispatchRequest.Append.NEXT_PERIOD, CUSTOM_RULESET);

    assertLastRuleset(FIRST_PERIOD + 1, CUSTOM_RULESET);
    bookings.runUntil(PERIOD_SECONDS + 1);
    assertEquals(3, listRulesets().size());
    assertLastRuleset(FIRST_PERIOD + 2, new Ruleset.PayAsInstructed(5, 5, 300, 77, 9));
  }

  @Test
  void staysForTheInstructionsThatWereAcceptedUnderIt() {
    bookings.bookNorth("earlier", 4 * PERIOD_SECONDS, 4 * PERIOD_SECONDS + 5, 1_000);
    upgradeReplicas();
    bookings.cancelInstruction("earlier");
    bookings.bookNorth("later", 6 * PERIOD_SECONDS, 6 * PERIOD_SECONDS + 5, 1_000);

    assertInstanceOf(
        DispatchReply.Rejected.class,
        cluster.appendEntry(
            new RulesetEntry(
                "administrator:test", FIRST_PERIOD + 1, CUSTOM_RULESET.toCanonicalJson())));
    publishRuleset(DispatchRequest.Append.NEXT_PERIOD, CUSTOM_RULESET);

    assertEquals(3, listRulesets().size());
    assertLastRuleset(FIRST_PERIOD + 7, CUSTOM_RULESET);
  }

  @Test
  void movesGbBalancingToItsOwnNewestVersion() {
    upgradeReplicas();
    cluster.appendEntry(
        new BidOfferPrices(
            "administrator:test",
            FIRST_PERIOD + 1,
            List.of(new RegionPrices(0, 2, 1), new RegionPrices(1, 2, 1))));
    publishRuleset(FIRST_PERIOD + 2, new Ruleset.GbBalancing(2, 77, 9));
    bookings.runUntil(2 * PERIOD_SECONDS + 1);

    assertLastRuleset(FIRST_PERIOD + 3, new Ruleset.GbBalancing(4, 77, 9));
  }

  @Test
  void startsAlthoughTheDeskAlwaysHasABooking() {
    bookings.bookNorth("first", 3 * PERIOD_SECONDS, 3 * PERIOD_SECONDS + 5, 1_000);
    upgradeReplicas();
    for (int period = 1; period <= 4; period++) {
      bookings.runUntil(period * PERIOD_SECONDS + 1);
      int startSecond = (period + 3) * PERIOD_SECONDS;
      bookings.bookNorth("booking-" + period, startSecond, startSecond + 5, 1_000);
    }

    assertEquals(2, listRulesets().size());
    assertLastRuleset(FIRST_PERIOD + 4, Ruleset.createDefault(5));
    bookings.assertNorthPowerAt(4 * PERIOD_SECONDS + 3, 1_000);
  }

  private void upgradeReplicas() {
    cluster.firstAlgorithmVersion = Ruleset.LATEST_ALGORITHM_VERSION;
    cluster.getReplicas().forEach(cluster::restartReplica);
    cluster.awaitLeader();
    cluster.runForMillis(500);
  }

  private void publishRuleset(long period, Ruleset ruleset) {
    assertInstanceOf(
        DispatchReply.Committed.class,
        cluster.appendEntry(
            new RulesetEntry("administrator:test", period, ruleset.toCanonicalJson())));
  }

  private void assertLastRuleset(long expectedPeriod, Ruleset expectedRuleset) {
    RulesetEntry entry = listRulesets().getLast();
    assertEquals(expectedRuleset, Ruleset.parseCanonical(entry.canonicalJson()));
    assertEquals(expectedPeriod, entry.effectivePeriod());
  }

  private List<RulesetEntry> listRulesets() {
    return cluster
        .runQuery(new DispatchRequest.ListRulesets(), DispatchReply.Rulesets.class)
        .rulesets();
  }
}
