package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitterTest {
  @Test
  void sumsExactlyWithinEveryBatteryLimit() {
    int feasibleCount = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      int maxRating = seed % 3 == 0 ? BatteryRating.MAX_VALUE : seed % 3 == 1 ? 10_000 : 5;
      Fleet fleet = createFleet(random, maxRating);
      int[] offsetsMillis =
          IntStream.concat(
                  IntStream.of(0), random.ints(random.nextInt(1, 8), 1, 7_200_000).sorted())
              .toArray();
      var profile =
          new Profile(
              0,
              offsetsMillis,
              random.longs(offsetsMillis.length, -20L * maxRating, 20L * maxRating).toArray());
      if (Splitter.splitInstruction(fleet, new int[] {0, 1, 2}, profile, ParallelLoop.SEQUENTIAL)
          instanceof Splitter.Feasible(List<RegionSplit> splits)) {
        feasibleCount++;
        assertValidSplit(fleet, profile, splits, "seed " + seed);
      }
    }
    assertTrue(feasibleCount > 500 && feasibleCount < 2_000, "feasibleCount is " + feasibleCount);
  }

  @Test
  void splitsSharedClassesAfterChangesAsRestoredReplicaDoes() {
    var random = new SplittableRandom(1);
    Fleet fleet =
        enrolFleet(
            random, 600, () -> new BatteryRating(3_000, 1_000 * random.nextInt(3, 6), 8_000, ""));
    for (int round = 0; round < 100; round++) {
      assignRandomStates(fleet, random);
      fleet.applyExclusion(
          new BatteryExclusion("", random.nextBoolean(), random.ints(20, 0, 100).toArray()));
      var profile =
          new Profile(
              0,
              new int[] {0, random.nextInt(1, 7_200_000)},
              random.longs(2, -300_000, 300_000).toArray());
      List<RegionSplit> splits = splitFeasible(fleet, profile);
      assertValidSplit(fleet, profile, splits, "round " + round);
      List<RegionSplit> expected = splitFeasible(new Fleet(fleet.captureSnapshot()), profile);
      for (int region = 0; region < splits.size(); region++) {
        assertArrayEquals(
            expected.get(region).decodeSetpoints(0), splits.get(region).decodeSetpoints(0));
      }
    }
  }

  @Test
  void allocatesProRata() {
    assertArrayEquals(
        new int[] {-501, 0, -1_500, -3_000},
        IntColumn.decode(
            new Capacity(
                    Direction.IMPORT,
                    new int[] {0, 1_000, 3_000, 6_000},
                    new int[] {1, 1, 1, 1},
                    new int[] {1, 0, 2, 3},
                    4,
                    10_000)
                .encodeSetpoints(5_001)));
  }

  @Test
  void countsRampAsHalfOfItsDuration() {
    var profile = new Profile(1_000, new int[] {0, 60_000, 120_000}, new long[] {0, 9_000, 9_000});
    assertEquals(90_000, profile.computeFullPowerMillis(Direction.EXPORT, 0));
    assertEquals(82_500, profile.computeFullPowerMillis(Direction.EXPORT, 31_000));
  }

  private static void assertValidSplit(
      Fleet fleet, Profile profile, List<RegionSplit> splits, String context) {
    splits.forEach(split -> assertArrayEquals(split.levelWatts(), split.sumSetpoints(), context));
    long[] totalWatts = new long[profile.watts().length];
    for (int index = 0; index < fleet.getBatteryCount(); index++) {
      Battery battery = fleet.getBattery(index);
      int level =
          fleet.getRegion(battery.regionIndex()).getStates()[battery.regionOffset()]
              - RegionAvailability.AVAILABLE;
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
        exportWattHours += hours * (Math.max(0.0, watts) + Math.max(0.0, previousWatts)) / 2;
        importWattHours -= hours * (Math.min(0.0, watts) + Math.min(0.0, previousWatts)) / 2;
        previousWatts = watts;
      }
      // Rounding adds at most 2 W over the 2 hours.
      double levelWattHours = battery.rating().capacityWattHours() / 16.0;
      assertTrue(exportWattHours <= Math.max(0, level) * levelWattHours + 4, context);
      assertTrue(importWattHours <= (15 - level) * levelWattHours + 4, context);
    }
    assertArrayEquals(profile.watts(), totalWatts, context);
  }

  private static List<RegionSplit> splitFeasible(Fleet fleet, Profile profile) {
    return ((Splitter.Feasible)
            Splitter.splitInstruction(fleet, new int[] {0, 1, 2}, profile, ParallelLoop.SEQUENTIAL))
        .regions();
  }

  private static Fleet createFleet(SplittableRandom random, int maxRating) {
    Fleet fleet =
        enrolFleet(
            random,
            90,
            () ->
                new BatteryRating(
                    random.nextInt(maxRating),
                    random.nextInt(maxRating),
                    1 + random.nextInt(maxRating),
                    ""));
    assignRandomStates(fleet, random);
    return fleet;
  }

  private static Fleet enrolFleet(
      SplittableRandom random, int batteryCount, Supplier<BatteryRating> ratings) {
    var fleet = new Fleet(Fleet.Snapshot.EMPTY);
    fleet.applyEnrolment(
        new Enrolment(
            "",
            0,
            List.of("a", "b", "c"),
            0,
            IntStream.range(0, batteryCount)
                .mapToObj(i -> new Enrolment.Battery("b" + i, random.nextInt(3), 0, ratings.get()))
                .toList()));
    return fleet;
  }

  private static void assignRandomStates(Fleet fleet, SplittableRandom random) {
    for (int index = 0; index < fleet.getBatteryCount(); index++) {
      Battery battery = fleet.getBattery(index);
      byte state =
          (byte)
              (random.nextInt(5) == 0
                  ? random.nextInt(3)
                  : RegionAvailability.AVAILABLE + random.nextInt(16));
      fleet
          .getRegion(battery.regionIndex())
          .applyAvailability(
              new RegionAvailability(
                  battery.regionIndex(), new int[] {battery.regionOffset()}, new byte[] {state}));
    }
  }
}
