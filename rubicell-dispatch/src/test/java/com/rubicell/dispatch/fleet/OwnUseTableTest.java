package com.rubicell.dispatch.fleet;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.protocol.VersionedCodec;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class OwnUseTableTest {

  private static final int NORTH = 0;
  private static final int SOUTH = 1;

  private final Fleet fleet = new Fleet(Fleet.Snapshot.EMPTY);

  /** North has the own use 700 W, 0 W, unknown and -100 W. South is empty. */
  @BeforeEach
  void enrolBatteries() {
    var rating = new BatteryRating(5000, 5000, 10_000, "");
    fleet.applyEnrolment(
        new Enrolment(
            "test",
            0,
            List.of("north", "south"),
            0,
            IntStream.range(0, 4)
                .mapToObj(index -> new Enrolment.Battery("battery-" + index, NORTH, 0, rating))
                .toList()));
    applyNorthValues(new int[] {0, 1, 3}, new int[] {700, 0, -100});
  }

  @Test
  void distinguishesUnknownFromZero() {
    OwnUseTable table = fleet.getRegion(NORTH).getOwnUse();

    assertTrue(table.isKnown(1));
    assertFalse(table.isKnown(2));
    assertEquals(0, table.getWatts(2));
    assertSums(fleet, NORTH, 600, 3);
    assertEquals(700 + 200, table.estimateWatts(BitSet.valueOf(new long[] {0b0101}), 200));
    assertEquals(700, table.sumExportWatts());
  }

  @Test
  void replacesAValueInTheSums() {
    applyNorthValues(new int[] {0, 2}, new int[] {100, 50});

    assertSums(fleet, NORTH, 50, 4);
    assertEquals(600 + 50, fleet.getRegion(NORTH).getOwnUse().getTransferredWatts());
  }

  @Test
  void followsMovesAndRetirements() {
    moveAndRetire();

    assertSums(fleet, NORTH, 0, 1);
    assertSums(fleet, SOUTH, 700, 1);
    assertEquals(700, fleet.getRegion(SOUTH).getOwnUse().getWatts(0));
    assertFalse(fleet.getRegion(SOUTH).getOwnUse().isKnown(1));
  }

  @Test
  void skipsABatteryThatLeftBeforeTheEntry() {
    moveAndRetire();
    applyNorthValues(new int[] {0, 1, 3}, new int[] {900, 40, 900});

    assertSums(fleet, NORTH, 40, 1);
  }

  @Test
  void survivesASnapshot() {
    applyNorthValues(new int[] {0}, new int[] {800});
    moveAndRetire();
    VersionedCodec<Fleet.Snapshot> codec = VersionedCodec.of(Fleet.Snapshot.class);

    var restored = new Fleet(codec.decode(codec.encode(fleet.captureSnapshot())));

    assertArrayEquals(
        codec.encode(fleet.captureSnapshot()), codec.encode(restored.captureSnapshot()));
    assertSums(restored, NORTH, 0, 1);
    assertSums(restored, SOUTH, 800, 1);
    assertEquals(-100, restored.getRegion(NORTH).getOwnUse().getTransferredWatts());
    assertEquals(800, restored.getRegion(SOUTH).getOwnUse().getTransferredWatts());
    assertTrue(restored.getRegion(NORTH).getOwnUse().isKnown(1));
  }

  private void moveAndRetire() {
    fleet.enableBatching();
    fleet.planMove(new BatteryMove("test", 1, List.of(), new int[] {0, 2}, new int[] {1, 1}));
    fleet.planRetirement(new BatteryRetirement("test", 1, new int[] {3}));
    fleet.applyDueChanges(1, 10, _ -> new BitSet());
  }

  private void applyNorthValues(int[] offsets, int[] watts) {
    fleet.applyOwnUse(
        new OwnUseEntry(
            List.of(OwnUseEntry.Region.encodeRows(NORTH, offsets, watts, offsets.length))));
  }

  private static void assertSums(Fleet fleet, int regionIndex, long watts, int knownCount) {
    assertEquals(watts, fleet.getRegion(regionIndex).getOwnUse().sumWatts());
    assertEquals(knownCount, fleet.getRegion(regionIndex).getOwnUse().countKnown());
  }
}
