package com.rubicell.dispatch.split;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.dispatch.schedule.PowerRange;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.ClusterSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Books and replaces random half hours, beside baselines and batteries that are empty or full. */
class OfferRangeTest {
  private static final int BATTERY_COUNT = 10;
  private static final int BLOCK_COUNT = 16;
  private static final int BLOCK_MILLIS = 1_800_000;

  private final DispatchState state =
      new DispatchState(new ClusterSettings("test", 1, 5, 1, 3, 1800, 60, 60, 0, 250, 15, 60));
  private RegionBaseline baseline = RegionBaseline.ZERO;

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "1, 0, 0", "2, 4000, 0", "3, -4000, 0", "4, 0, 10000", "5, 0, 10000"})
  void acceptsExactlyTheLevelsThatItOffers(int seed, long measuredWatts, long maxImportedWatts) {
    var random = new SplittableRandom(seed);
    enrolFleet(random);
    baseline =
        new RegionBaseline(
            IntStream.range(0, maxImportedWatts == 0 ? 0 : BLOCK_COUNT + 1)
                .mapToObj(i -> createBlock(i, random.nextLong(-maxImportedWatts, maxImportedWatts)))
                .toList(),
            measuredWatts);
    int requirementCount = 0;
    for (int index = 1; index <= 3 * BLOCK_COUNT; index++) {
      int block = 1 + random.nextInt(BLOCK_COUNT);
      Span span = createBlock(block, 0).getSpan();
      PowerRange range = createPlanner().captureOffer(0, span).computeRange();
      String message = "index=" + index + " " + range;
      assertFalse(isAccepted(block, range.getExportWatts() + 1), message);
      assertFalse(isAccepted(block, -range.getImportWatts() - 1), message);
      if (!range.isEmpty()) {
        requirementCount += range.contains(0) ? 0 : 1;
        long[] watts = {
          range.minWatts(),
          range.maxWatts(),
          random.nextLong(range.minWatts(), range.maxWatts() + 1)
        };
        for (long each : watts) {
          assertTrue(isAccepted(block, each), message + " watts=" + each);
        }
        Profile profile = createBlock(block, watts[random.nextInt(watts.length)]);
        state
            .getSchedule()
            .insertLevel(
                new Schedule.Level(0, index, 0, profile, span, 0),
                span.endMillis(),
                0,
                new ArrayList<>());
      }
    }
    assertTrue(requirementCount > 0, "no later booking depended on a replaced one");
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void acceptsZeroWattsInPlaceOfAnExportBeforeAnExportAtRisk(int seed) {
    var random = new SplittableRandom(seed);
    enrolFleet(random);
    baseline = new RegionBaseline(List.of(Profile.createConstant(30_000, 15_000, -19_000)), 4);
    List<Profile> profiles =
        List.of(
            Profile.createConstant(0, 12_000, random.nextLong(1_000, 2_000)),
            Profile.createConstant(12_000, 24_000, 16_000),
            Profile.createConstant(8L * BLOCK_MILLIS, 2 * BLOCK_MILLIS, 45_000));
    for (int index = 1; index <= profiles.size(); index++) {
      Profile profile = profiles.get(index - 1);
      state
          .getSchedule()
          .insertLevel(
              new Schedule.Level(0, index, 0, profile, profile.getSpan(), 0),
              profile.getEndMillis(),
              0,
              new ArrayList<>());
    }
    Profile hold = Profile.createConstant(8_000, 3_000, 0);
    BookingDivision division =
        createPlanner()
            .captureBooking(new int[] {0}, hold, ParallelLoop.SEQUENTIAL)
            .divideProfile(ParallelLoop.SEQUENTIAL);
    PowerRange range = createPlanner().captureOffer(0, hold.getSpan()).computeRange();
    assertEquals(List.of(), division.getDeficits(), range::toString);
    assertTrue(range.contains(0), range::toString);
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 40);
  }

  private boolean isAccepted(int block, long watts) {
    BookingDivision division =
        createPlanner()
            .captureBooking(new int[] {0}, createBlock(block, watts), ParallelLoop.SEQUENTIAL)
            .divideProfile(ParallelLoop.SEQUENTIAL);
    return division.getRefusal().isEmpty() && division.getDeficits().isEmpty();
  }

  private static Profile createBlock(int block, long watts) {
    return Profile.createConstant((long) block * BLOCK_MILLIS, BLOCK_MILLIS, watts);
  }

  private BookingPlanner createPlanner() {
    var conditions =
        new RegionConditions() {
          @Override
          public RegionBaseline findBaseline(int regionIndex, Span span, long timeMillis) {
            return baseline;
          }
        };
    return new BookingPlanner(state, state.getSchedule(), conditions, 0);
  }

  private void enrolFleet(SplittableRandom random) {
    List<Enrolment.Battery> batteries = new ArrayList<>();
    byte[] states = new byte[BATTERY_COUNT];
    for (int i = 0; i < BATTERY_COUNT; i++) {
      int watts = random.nextInt(3_000, 8_000);
      int wattHours = (int) (watts * Math.pow(2, random.nextDouble(-1.5, 4.5)));
      batteries.add(
          new Enrolment.Battery("b" + i, 0, 0, new BatteryRating(watts, watts, wattHours, "")));
      states[i] = RegionAvailability.createState(8, i < 2 ? 15 * i : random.nextInt(16));
    }
    state.getFleet().applyEnrolment(new Enrolment("", 0, List.of("north"), 0, batteries));
    state
        .getFleet()
        .getRegion(0)
        .applyAvailability(
            new RegionAvailability(0, IntStream.range(0, BATTERY_COUNT).toArray(), states));
  }
}
