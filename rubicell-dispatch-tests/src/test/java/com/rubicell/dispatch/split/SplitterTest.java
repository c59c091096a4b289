package com.rubicell.dispatch.split;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.DispatchFixture;
import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Battery;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitterTest {
  @Test
  void sumsExactlyWithinEveryBatteryLimit() {
    int feasibleCount = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      int maxRating = seed % 3 == 0 ? BatteryRating.MAX_VALUE : seed % 3 == 1 ? 10_000 : 5;
      DispatchState state = createFleet(random, maxRating);
      Fleet fleet = state.getFleet();
      int[] offsetsMillis =
          IntStream.concat(
                  IntStream.of(0), random.ints(random.nextInt(1, 8), 1, 7_200_000).sorted())
              .toArray();
      var profile =
          new Profile(
              0,
              offsetsMillis,
              random.longs(offsetsMillis.length, -20L * maxRating, 20L * maxRating).toArray());
      if (createSplitter(state).splitInstruction(new int[] {0, 1, 2}, profile)
          instanceof Splitter.Feasible(List<RegionSplit> splits)) {
        feasibleCount++;
        assertValidSplit(fleet, profile, splits, /* assumesResplit= */ true, "seed " + seed);
      }
    }
    assertTrue(feasibleCount > 500 && feasibleCount < 2_000, "feasibleCount is " + feasibleCount);
  }

  @Test
  void splitsSharedClassesAfterChangesAsRestoredReplicaDoes() {
    var random = new SplittableRandom(1);
    DispatchState state =
        enrolFleet(
            random, 600, () -> new BatteryRating(3_000, 1_000 * random.nextInt(3, 6), 8_000, ""));
    Fleet fleet = state.getFleet();
    for (int round = 0; round < 100; round++) {
      assignRandomStates(fleet, random);
      fleet.applyExclusion(
          new BatteryExclusion("", random.nextBoolean(), random.ints(20, 0, 100).toArray()));
      var profile =
          new Profile(
              0,
              new int[] {0, random.nextInt(1, 7_200_000)},
              random.longs(2, -300_000, 300_000).toArray());
      List<RegionSplit> splits = splitFeasible(state, profile);
      assertValidSplit(fleet, profile, splits, /* assumesResplit= */ true, "round " + round);
      var restored = new DispatchState(DispatchFixture.SETTINGS);
      restored.restoreSnapshot(state.captureSnapshot());
      List<RegionSplit> expected = splitFeasible(restored, profile);
      for (int region = 0; region < splits.size(); region++) {
        assertArrayEquals(
            expected.get(region).decodeSetpoints(0), splits.get(region).decodeSetpoints(0));
      }
    }
  }

  @Test
  void sumsExactlyFromAnyPresentSetpoints() {
    var random = new SplittableRandom(2);
    DispatchState state = createFleet(random, 10_000);
    var splitter = createSplitter(state);
    long timeMillis = 0;
    for (int round = 0; round < 500; round++) {
      if (random.nextInt(4) == 0) {
        assignRandomStates(state.getFleet(), random);
      }
      timeMillis += random.nextBoolean() ? 100 : 20_000;
      Direction direction = random.nextInt(4) == 0 ? Direction.IMPORT : Direction.EXPORT;
      int durationMillis = random.nextInt(1, 7_200_000);
      long capacityWatts =
          IntStream.range(0, 3)
              .mapToLong(
                  index ->
                      state
                          .getFleet()
                          .getRegion(index)
                          .computeCapacity(direction, durationMillis)
                          .totalWatts())
              .sum();
      long watts = direction.getSign() * capacityWatts * random.nextInt(21) / 20;
      var profile =
          new Profile(timeMillis, new int[] {0, durationMillis}, new long[] {watts, watts});
      var result = (Splitter.Feasible) splitter.splitInstruction(new int[] {0, 1, 2}, profile);
      assertValidSplit(
          state.getFleet(),
          profile,
          result.regions(),
          /* assumesResplit= */ false,
          "round " + round);
    }
  }

  /** Rounding can give a region 1 W more at a lower point than at the profile's peak. */
  @Test
  void splitsRampThroughZeroAtTheLimitOfItsRegions() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      DispatchState state = createFleet(random, 10_000);
      var splitter = createSplitter(state);
      int[] offsetsMillis = {0, 60_000, random.nextInt(7_200_000, 36_000_000)};
      long importWatts = -random.nextInt(1_000, 4_000);
      // The bisection ends at the largest peak that is accepted.
      for (long acceptedWatts = 1, refusedWatts = 1_000_000; refusedWatts - acceptedWatts > 1; ) {
        long watts = (acceptedWatts + refusedWatts) / 2;
        var profile = new Profile(0, offsetsMillis, new long[] {watts - 1, watts, importWatts});
        if (splitter.splitInstruction(new int[] {0, 1, 2}, profile)
            instanceof Splitter.Feasible(List<RegionSplit> splits)) {
          splits.forEach(split -> assertArrayEquals(split.levelWatts(), split.sumSetpoints()));
          acceptedWatts = watts;
        } else {
          refusedWatts = watts;
        }
      }
    }
  }

  /** Bisects the peak of a random profile, so that the last splits are at the regions' limit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitsRandomProfilesAtTheLimitOfTheirRegions(boolean isBooking) {
    int[] regionIndexes = {0, 1, 2};
    int feasibleCount = 0;
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new SplittableRandom(seed);
      int maxRating = new int[] {10_000, 10_000, 20, BatteryRating.MAX_VALUE}[seed % 4];
      DispatchState state = createFleet(random, maxRating);
      var splitter = createSplitter(state);
      var planner = createPlanner(state);
      int[] offsetsMillis = new int[random.nextInt(2, 6)];
      for (int point = 1; point < offsetsMillis.length; point++) {
        offsetsMillis[point] =
            offsetsMillis[point - 1]
                + random.nextInt(1, random.nextBoolean() ? 20_000 : 20_000_000);
      }
      // A negative value is a power against the peak, and any other a distance below the peak.
      long[] shape =
          random
              .longs(offsetsMillis.length, -maxRating, 2L * maxRating)
              .map(value -> value < 0 ? value : value % 3)
              .toArray();
      int sign = random.nextBoolean() ? 1 : -1;
      for (long acceptedWatts = 2, refusedWatts = 100L * maxRating;
          refusedWatts - acceptedWatts > 1; ) {
        long peakWatts = (acceptedWatts + refusedWatts) / 2;
        long[] watts =
            Arrays.stream(shape)
                .map(value -> sign * (value < 0 ? value : peakWatts - value))
                .toArray();
        var profile = new Profile(60_000, offsetsMillis, watts);
        Splitter.Result result =
            isBooking
                ? planner
                    .captureBooking(regionIndexes, profile, ParallelLoop.SEQUENTIAL)
                    .divideProfile(ParallelLoop.SEQUENTIAL)
                    .getResult()
                : splitter.splitInstruction(regionIndexes, profile);
        if (result instanceof Splitter.Feasible(List<RegionSplit> splits)) {
          long[] totalWatts = new long[watts.length];
          for (RegionSplit split : splits) {
            assertArrayEquals(split.levelWatts(), split.sumSetpoints(), "seed " + seed);
            Arrays.setAll(totalWatts, point -> totalWatts[point] + split.levelWatts()[point]);
          }
          assertArrayEquals(watts, totalWatts, "seed " + seed);
          acceptedWatts = peakWatts;
          feasibleCount++;
        } else {
          refusedWatts = peakWatts;
        }
      }
    }
    assertTrue(feasibleCount > 5_000, "feasibleCount is " + feasibleCount);
  }

  @Test
  void countsRampAsHalfOfItsDuration() {
    var profile = new Profile(1_000, new int[] {0, 60_000, 120_000}, new long[] {0, 9_000, 9_000});
    assertEquals(90_000, profile.computeFullPowerMillis(Direction.EXPORT, 0));
    assertEquals(82_500, profile.computeFullPowerMillis(Direction.EXPORT, 31_000));
  }

  private static void assertValidSplit(
      Fleet fleet,
      Profile profile,
      List<RegionSplit> splits,
      boolean assumesResplit,
      String context) {
    splits.forEach(split -> assertArrayEquals(split.levelWatts(), split.sumSetpoints(), context));
    long[] totalWatts = new long[profile.watts().length];
    for (int index = 0; index < fleet.getBatteryCount(); index++) {
      Battery battery = fleet.getBattery(index);
      byte state = fleet.getRegion(battery.regionIndex()).getStates()[battery.regionOffset()];
      int level =
          RegionAvailability.isAvailable(state) ? RegionAvailability.getChargeLevel(state) : -1;
      double exportWattHours = 0;
      double importWattHours = 0;
      int previousWatts = 0;
      for (int point = 0; point < totalWatts.length; point++) {
        int watts =
            splits.get(battery.regionIndex()).decodeSetpoints(point)[battery.regionOffset()];
        totalWatts[point] += watts;
        assertTrue(
            level < 0
                ? watts == 0
                : watts <= battery.rating().maxDischargeWatts()
                    && -watts <= battery.rating().maxChargeWatts(),
            context);
        double hours =
            point == 0
                ? 0
                : (profile.offsetsMillis()[point] - profile.offsetsMillis()[point - 1]) / 3.6e6;
        double previousHours = hours;
        // In a ramp of 10 s or more, a re-split makes every battery pass 0 W when the level does.
        if (assumesResplit
            && hours >= 10 / 3600.0
            && profile.watts()[point] * Long.signum(profile.watts()[point - 1]) < 0) {
          hours *=
              (double) profile.watts()[point]
                  / (double) (profile.watts()[point] - profile.watts()[point - 1]);
          previousHours -= hours;
        }
        exportWattHours +=
            (hours * Math.max(0.0, watts) + previousHours * Math.max(0.0, previousWatts)) / 2;
        importWattHours -=
            (hours * Math.min(0.0, watts) + previousHours * Math.min(0.0, previousWatts)) / 2;
        previousWatts = watts;
      }
      // Rounding adds at most 2 W over the 2 hours.
      double levelWattHours = battery.rating().capacityWattHours() / 16.0;
      assertTrue(exportWattHours <= Math.max(0, level) * levelWattHours + 4, context);
      assertTrue(importWattHours <= (15 - level) * levelWattHours + 4, context);
    }
    assertArrayEquals(profile.watts(), totalWatts, context);
  }

  private static Splitter createSplitter(DispatchState state) {
    return new Splitter(
        state, ParallelLoop.SEQUENTIAL, (_, _, _) -> Correction.NONE, _ -> createPlanner(state));
  }

  private static BookingPlanner createPlanner(DispatchState state) {
    return new BookingPlanner(state, state.getSchedule(), RegionConditions.NONE, 0);
  }

  private static List<RegionSplit> splitFeasible(DispatchState state, Profile profile) {
    return ((Splitter.Feasible)
            createSplitter(state).splitInstruction(new int[] {0, 1, 2}, profile))
        .regions();
  }

  private static DispatchState createFleet(SplittableRandom random, int maxRating) {
    DispatchState state =
        enrolFleet(
            random,
            90,
            () ->
                new BatteryRating(
                    random.nextInt(maxRating),
                    random.nextInt(maxRating),
                    1 + random.nextInt(maxRating),
                    ""));
    assignRandomStates(state.getFleet(), random);
    return state;
  }

  private static DispatchState enrolFleet(
      SplittableRandom random, int batteryCount, Supplier<BatteryRating> ratings) {
    var state = new DispatchState(DispatchFixture.SETTINGS);
    state
        .getFleet()
        .applyEnrolment(
            new Enrolment(
                "",
                0,
                List.of("a", "b", "c"),
                0,
                IntStream.range(0, batteryCount)
                    .mapToObj(
                        i -> new Enrolment.Battery("b" + i, random.nextInt(3), 0, ratings.get()))
                    .toList()));
    return state;
  }

  private static void assignRandomStates(Fleet fleet, SplittableRandom random) {
    for (int index = 0; index < fleet.getBatteryCount(); index++) {
      Battery battery = fleet.getBattery(index);
      byte state =
          (byte)
              (random.nextInt(5) == 0
                  ? random.nextInt(3)
                  : random.nextInt(RegionAvailability.AVAILABLE, 256));
      fleet
          .getRegion(battery.regionIndex())
          .applyAvailability(
              new RegionAvailability(
                  battery.regionIndex(), new int[] {battery.regionOffset()}, new byte[] {state}));
    }
  }
}
