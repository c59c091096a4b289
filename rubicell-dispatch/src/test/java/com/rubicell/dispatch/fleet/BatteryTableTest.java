package com.rubicell.dispatch.fleet;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RatingChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatteryTableTest {
  private static final int BATTERY_COUNT = 300;

  @Test
  void changesEncodedBatteriesWithoutAffectingNeighboursOrEarlierSnapshot() {
    var rating = new BatteryRating(1, 2, 3, "hub");
    var fleet = new Fleet(Fleet.Snapshot.EMPTY);
    fleet.applyEnrolment(
        new Enrolment(
            "",
            0,
            List.of("region"),
            0,
            IntStream.range(0, BATTERY_COUNT)
                .mapToObj(index -> new Enrolment.Battery("b" + index, 0, 0, rating))
                .toList()));
    Fleet.Snapshot earlierSnapshot = fleet.captureSnapshot();
    List<BatteryRating> ratings = new ArrayList<>(Collections.nCopies(BATTERY_COUNT, rating));
    var random = new SplittableRandom(1);
    for (int step = 1; step < 1_000; step++) {
      int index = random.nextInt(BATTERY_COUNT);
      ratings.set(index, new BatteryRating(step, step, step, "h".repeat(random.nextInt(65))));
      fleet.applyRatingChange(new RatingChange("", new int[] {index}, List.of(ratings.get(index))));
    }

    assertRatings(ratings, fleet);
    assertRatings(ratings, new Fleet(fleet.captureSnapshot()));
    assertRatings(Collections.nCopies(BATTERY_COUNT, rating), new Fleet(earlierSnapshot));
  }

  private static void assertRatings(List<BatteryRating> expected, Fleet fleet) {
    for (int index = 0; index < BATTERY_COUNT; index++) {
      assertEquals(index, fleet.findBatteryIndex("b" + index));
      assertEquals(expected.get(index), fleet.getBattery(index).rating());
    }
    assertEquals(-1, fleet.findBatteryIndex("b" + BATTERY_COUNT));
  }
}
