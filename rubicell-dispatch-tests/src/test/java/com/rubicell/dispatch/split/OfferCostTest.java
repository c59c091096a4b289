package com.rubicell.dispatch.split;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Books 48 blocks that reverse every hour, on 12 models whose C-rates differ by a factor of 64. */
class OfferCostTest {
  private static final int BATTERY_COUNT = 6_000;
  private static final int BLOCK_MILLIS = 1_800_000;

  private final Random random = new Random(1);
  private final DispatchState state =
      new DispatchState(new ClusterSettings("test", 1, 5, 1, 3, 1800, 60, 60, 0, 250, 15, 60));

  @Test
  void findsAnOfferForEachBlockAndSellsNothingThatIsMissing() {
    List<Long> offers = bookBlocks();

    assertEquals(
        0,
        Arrays.stream(createPlanner().getProjection(0).computeMissingWattHours(Effort.FULL)).sum());
    assertEquals(0, Collections.frequency(offers, 0L));
  }

  /** Four threads have 45 s for the first request, and a step takes about 60 ns. */
  @Test
  void declares330SoldOutRegionsBeforeTheFirstRequestTimesOut() {
    bookBlocks();
    long maxStepCount = 4 * 45_000_000_000L / 60 / 330;
    BookingPlanner planner = createPlanner();
    for (int row = 0; row < 97 && planner.countSteps() <= maxStepCount; row++) {
      long startMillis = 60_000 + (long) row * BLOCK_MILLIS;
      var _ =
          planner.captureOffer(0, new Span(startMillis, startMillis + BLOCK_MILLIS)).computeRange();
    }

    KnownIssue.expectFailure(
        "the declarations of hundreds of sold-out regions take minutes",
        () -> assertTrue(planner.countSteps() <= maxStepCount, "steps=" + planner.countSteps()));
  }

  /** Returns the offer for each block. */
  private List<Long> bookBlocks() {
    enrolFleet();
    List<Integer> blocks = new ArrayList<>(IntStream.range(0, 48).boxed().toList());
    Collections.shuffle(blocks, random);
    List<Long> offers = new ArrayList<>();
    for (int block : blocks) {

      Direction direction = block / 2 % 2 == 0 ? Direction.EXPORT : Direction.IMPORT;
      long startMillis = 60_000 + (long) block * BLOCK_MILLIS;
      var span = new Span(startMillis, startMillis + BLOCK_MILLIS);
      offers.add(createPlanner().captureOffer(0, span).computeWatts(direction));
      long watts = offers.getLast() * Math.min(100, random.nextInt(30, 130)) / 100;
      Profile profile =
          Profile.createConstant(startMillis, BLOCK_MILLIS, direction.getSign() * watts);
      state
          .getSchedule()
          .insertLevel(
              new Schedule.Level(0, offers.size(), 0, profile, span, 0),
              span.endMillis(),
              0,
              new ArrayList<>());
    }
    return offers;
  }

  private BookingPlanner createPlanner() {
    return new BookingPlanner(state, state.getSchedule(), RegionConditions.NONE, 0);
  }

  private void enrolFleet() {
    List<BatteryRating> models = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      int watts = random.nextInt(3_000, 8_000);
      int wattHours = (int) (watts * Math.pow(2, 1.3 + random.nextDouble(-3, 3)));
      models.add(new BatteryRating(watts, watts, wattHours, ""));
    }
    List<Enrolment.Battery> batteries =
        IntStream.range(0, BATTERY_COUNT)
            .mapToObj(i -> new Enrolment.Battery("b" + i, 0, 0, models.get(random.nextInt(12))))
            .toList();
    state.getFleet().applyEnrolment(new Enrolment("", 0, List.of("north"), 0, batteries));
    byte[] states = new byte[BATTERY_COUNT];
    for (int i = 0; i < states.length; i++) {
      states[i] = RegionAvailability.createState(8, random.nextInt(16));
    }
    state
        .getFleet()
        .getRegion(0)
        .applyAvailability(
            new RegionAvailability(0, IntStream.range(0, BATTERY_COUNT).toArray(), states));
  }
}
