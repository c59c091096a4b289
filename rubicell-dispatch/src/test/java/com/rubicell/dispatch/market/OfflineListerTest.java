package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.settlement.Ruleset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Even battery indexes are in region 0, and odd ones in region 1. Periods have 100 s. */
class OfflineListerTest {
  private final Fleet fleet = createFleet();

  @Test
  void listsATenthOfEachRegionOnceAfterAnElectionAndShortlyBeforeEachPeriod() {
    setState(0, RegionAvailability.SLOW_LINK, IntStream.range(0, 19));
    setState(1, RegionAvailability.SLOW_LINK, IntStream.range(0, 5));
    OfflineLister lister = createLister(fleet, 4);

    assertEquals(0, lister.takeNextEntry(50_000).orElseThrow().period());
    assertEquals(Optional.empty(), lister.takeNextEntry(96_999));
    OfflineBatteries entry = lister.takeNextEntry(97_000).orElseThrow();
    assertEquals(1, entry.period());
    assertArrayEquals(new int[] {38, 11, 13}, entry.batteryIndexes());
    assertEquals(Optional.empty(), lister.takeNextEntry(97_020));
    assertEquals(Optional.empty(), lister.takeNextEntry(100_020));
    assertEquals(Optional.empty(), createLister(fleet, 3).takeNextEntry(97_000));
  }

  @Test
  void followsAMoveAlsoAfterASnapshot() {
    setState(0, RegionAvailability.SLOW_LINK, IntStream.range(1, 20));
    setState(1, RegionAvailability.SLOW_LINK, IntStream.range(0, 20));
    fleet.planMove(new BatteryMove("test", 1, List.of(), new int[] {0}, new int[] {1}));
    var _ = fleet.applyDueChanges(1, 5, _ -> new BitSet());

    for (Fleet current : List.of(fleet, new Fleet(fleet.captureSnapshot()))) {
      assertArrayEquals(
          new int[] {0},
          createLister(current, 4).takeNextEntry(199_000).orElseThrow().batteryIndexes());
    }
  }

  @Test
  void listsEveryOfflineBatteryWithItsOwnUseUnderTheOwnUseRule() {
    setState(1, RegionAvailability.SLOW_LINK, IntStream.range(0, 20));
    fleet.applyOwnUse(
        new OwnUseEntry(
            List.of(OwnUseEntry.Region.encodeRows(0, new int[] {1}, new int[] {-700}, 1))));

    OfflineBatteries entry = createLister(fleet, 5).takeNextEntry(97_000).orElseThrow();
    assertArrayEquals(IntStream.range(0, 20).map(i -> 2 * i).toArray(), entry.batteryIndexes());
    assertArrayEquals(Arrays.copyOf(new int[] {0, -700}, 20), entry.ownUseWatts());
  }

  @Test
  void listsNewBatteriesAtOnceUnlessTheyAreEnrolledFromALaterPeriod() {
    setState(0, RegionAvailability.SLOW_LINK, IntStream.range(0, 20));
    setState(1, RegionAvailability.SLOW_LINK, IntStream.range(0, 20));
    OfflineLister lister = createLister(fleet, 5);
    enrolBatteries(10, 100);
    assertEquals(Optional.empty(), lister.takeNextEntry(50_000));

    enrolBatteries(2, 50);
    assertArrayEquals(
        new int[] {50, 51}, lister.takeNextEntry(50_020).orElseThrow().batteryIndexes());
  }

  private void enrolBatteries(int count, long fromSecond) {
    int firstIndex = fleet.getBatteryCount();
    var rating = new BatteryRating(5000, 5000, 13_500, "");
    fleet.applyEnrolment(
        new Enrolment(
            "test",
            fromSecond,
            List.of(),
            firstIndex,
            IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> new Enrolment.Battery("b" + index, 0, 0, rating))
                .toList()));
  }

  private void setState(int regionIndex, byte state, IntStream offsets) {
    offsets.forEach(
        offset ->
            fleet
                .getRegion(regionIndex)
                .applyAvailability(
                    new RegionAvailability(regionIndex, new int[] {offset}, new byte[] {state})));
  }

  private static OfflineLister createLister(Fleet fleet, int algorithmVersion) {
    var ruleset =
        new RulesetEntry("test", 0, Ruleset.createDefault(algorithmVersion, 10).toCanonicalJson());
    return new OfflineLister(
        fleet,
        new MarketLedger(100_000, List.of(ruleset), MarketLedger.Snapshot.createEmpty(List.of())));
  }

  private static Fleet createFleet() {
    var fleet = new Fleet(Fleet.Snapshot.EMPTY);
    var rating = new BatteryRating(5000, 5000, 13_500, "");
    fleet.applyEnrolment(
        new Enrolment(
            "test",
            0,
            List.of("north", "south"),
            0,
            IntStream.range(0, 40)
                .mapToObj(index -> new Enrolment.Battery("b" + index, index % 2, 0, rating))
                .toList()));
    return fleet;
  }
}
