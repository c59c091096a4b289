package com.rubicell.dispatch.fleet;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.Enrolment;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FleetTest {
  @Test
  void listsOnlyTheRegionsFromWhichABatteryWillArrive() {
    var fleet = new Fleet(Fleet.Snapshot.EMPTY);
    var rating = new BatteryRating(5_000, 5_000, 13_500, "");
    fleet.applyEnrolment(
        new Enrolment(
            "",
            0,
            List.of("a", "b", "c", "d"),
            0,
            IntStream.range(0, 8)
                .mapToObj(i -> new Enrolment.Battery("b" + i, i % 4, 0, rating))
                .toList()));
    fleet.planRetirement(new BatteryRetirement("", 1, new int[] {0, 1, 2, 3}));
    fleet.planMove(new BatteryMove("", 1, List.of(), new int[] {5, 6, 7}, new int[] {0, 0, 0}));
    fleet.planMove(new BatteryMove("", 1, List.of(), new int[] {6}, new int[] {1}));

    for (Fleet each : List.of(fleet, new Fleet(fleet.captureSnapshot()))) {
      assertArrayEquals(
          new int[][] {{1, 3}, {2}, {}, {}},
          IntStream.range(0, 4).mapToObj(each::listSourceIndexes).toArray());
    }
    while (fleet.hasDueChange(1)) {
      fleet.applyDueChanges(1, 1, _ -> new BitSet());
    }
    assertArrayEquals(new int[0], fleet.listSourceIndexes(0));
  }
}
