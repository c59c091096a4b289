package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.protocol.VersionedCodec;
import com.rubicell.settlement.Ruleset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OwnUseExpirerTest {

  private static final long PERIOD_MILLIS = 1_800_000;

  private final MarketLedger ledger =
      new MarketLedger(
          PERIOD_MILLIS,
          List.of(new RulesetEntry("test", 0, Ruleset.createDefault(5, 10).toCanonicalJson())),
          MarketLedger.Snapshot.createEmpty(List.of()));
  private Fleet fleet = new Fleet(Fleet.Snapshot.EMPTY);

  /** Each period has a new leader, which starts from a snapshot. */
  @Test
  void dropsOnlyABatteryThatHasStayedOfflineThroughElections() {
    enrolBatteries(2, 700);
    fleet.getRegion(0).getOwnUse().setValue(1, 30);
    VersionedCodec<Fleet.Snapshot> codec = VersionedCodec.of(Fleet.Snapshot.class);

    long lastPeriod = 1 + OwnUseExpirer.MAX_OFFLINE_MILLIS / PERIOD_MILLIS;
    for (long period = 0; period <= lastPeriod; period++) {
      setState(1, period == 5 ? RegionAvailability.AVAILABLE : RegionAvailability.OFFLINE);
      fleet = new Fleet(codec.decode(codec.encode(fleet.captureSnapshot())));
      runExpirer(period * PERIOD_MILLIS);

      assertEquals(period < lastPeriod ? 730 : 30, sumOwnUse(), "period " + period);
    }
    assertEquals(700, fleet.getRegion(0).getOwnUse().getTransferredWatts());
  }

  @Test
  void keepsAnExcludedBatteryUntilThePeriodThatListsItWithoutOwnUse() {
    enrolBatteries(2, 700);
    runExpirer(0);
    fleet.applyExclusion(new BatteryExclusion("test", true, new int[] {1}));

    runExpirer(PERIOD_MILLIS - 8_000);

    assertEquals(1_400, sumOwnUse());
    var lister = new OfflineLister(fleet, ledger);
    assertArrayEquals(
        new int[] {700, 0}, lister.takeNextEntry(PERIOD_MILLIS - 1).orElseThrow().ownUseWatts());
    assertArrayEquals(
        new int[] {700, 700}, lister.takeNextEntry(PERIOD_MILLIS - 1).orElseThrow().ownUseWatts());
    runExpirer(PERIOD_MILLIS);
    assertEquals(700, sumOwnUse());
  }

  @Test
  void keepsTheValueOfABatteryThatReturnsWhileItsRemovalIsJournaled() {
    enrolBatteries(1, 700);
    runExpirer(0);
    OwnUseEntry removal =
        new OwnUseExpirer(fleet, ledger).takeNextEntry(30 * PERIOD_MILLIS).orElseThrow();

    setState(0, RegionAvailability.AVAILABLE);
    fleet.applyOwnUse(removal);

    assertEquals(700, sumOwnUse());
  }

  @Test
  void dividesALargeOutageAmongEntries() {
    enrolBatteries(2 * OwnUseEntry.MAX_BATTERY_COUNT + 1, 1);

    assertEquals(3, runExpirer(0));
    assertEquals(0, runExpirer(PERIOD_MILLIS));
    assertEquals(3, runExpirer(30 * PERIOD_MILLIS));
    assertTrue(fleet.getRegion(0).getOwnUse().isEmpty());
  }

  /** Returns the number of entries of a new leader's first ten ticks. */
  private int runExpirer(long timeMillis) {
    var expirer = new OwnUseExpirer(fleet, ledger);
    List<OwnUseEntry> entries =
        IntStream.range(0, 10)
            .boxed()
            .flatMap(tick -> expirer.takeNextEntry(timeMillis + tick).stream())
            .toList();
    entries.forEach(fleet::applyOwnUse);
    return entries.size();
  }

  private void enrolBatteries(int count, int ownUseWatts) {
    var rating = new BatteryRating(5000, 5000, 10_000, "");
    fleet.applyEnrolment(
        new Enrolment(
            "test",
            0,
            List.of("north"),
            0,
            IntStream.range(0, count)
                .mapToObj(index -> new Enrolment.Battery("battery-" + index, 0, 0, rating))
                .toList()));
    IntStream.range(0, count).forEach(i -> fleet.getRegion(0).getOwnUse().setValue(i, ownUseWatts));
  }

  private void setState(int offset, byte state) {
    fleet
        .getRegion(0)
        .applyAvailability(new RegionAvailability(0, new int[] {offset}, new byte[] {state}));
  }

  private long sumOwnUse() {
    return fleet.getRegion(0).getOwnUse().sumWatts();
  }
}
