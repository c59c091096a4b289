package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.loadtest.workload.NamedWorkload;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.settlement.market.AcceptanceCsv;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs the production split, rotation and wear ledger through a simulated week, beside pro rata.
 * Its argument is a directory with boal.csv and fpn.csv; docs/component-benchmarks.md describes the
 * week.
 */
public final class WearBenchmark {
  private static final int UNIT_COUNT = 16;
  private static final int BATTERY_COUNT = 700;
  private static final int MINUTES_PER_DAY = 1440;
  private static final int STRESS_START_MINUTE = 17 * 60;
  private static final int HALF_HOUR_MILLIS = 1_800_000;

  /** The loss in each direction of a round-trip efficiency of 90%. */
  private static final double LOSS_FRACTION = 0.0527;

  private final DispatchState state =
      new DispatchState(new ClusterSettings("benchmark", 1, 5, 1, 3, 1800, 60, 60, 0, 250, 15, 60));
  private final Splitter splitter =
      new Splitter(
          state,
          ParallelLoop.SEQUENTIAL,
          (_, _, _) -> Correction.NONE,
          timeMillis ->
              new BookingPlanner(state, state.getSchedule(), RegionConditions.NONE, timeMillis));
  private final List<FleetRow> fleet =
      NamedWorkload.STRESS
          .generateWorkload(NamedWorkload.STRESS.createOptions(2 * BATTERY_COUNT, 60, 5, 1))
          .fleet()
          .stream()
          .filter(row -> row.linkRoundTripMillis() <= 150)
          .limit(BATTERY_COUNT)
          .toList();
  private final double[] charge =
      fleet.stream()
          .mapToDouble(row -> (double) row.initialChargeWattHours() / row.capacityWattHours())
          .toArray();
  private final double[] wear = new double[BATTERY_COUNT];

  /** By direction and minute, the power that is available for half an hour. */
  private final long[][] capacityWatts = new long[Direction.values().length][7 * MINUTES_PER_DAY];

  private final boolean isProRata;

  private WearBenchmark(boolean isProRata, double[] utilization) {
    this.isProRata = isProRata;
    state
        .getFleet()
        .applyEnrolment(
            new Enrolment(
                "",
                0,
                List.of("region"),
                0,
                fleet.stream()
                    .map(
                        row ->
                            new Enrolment.Battery(
                                row.batteryId(),
                                0,
                                0,
                                new BatteryRating(
                                    row.maxChargeWatts(),
                                    row.maxDischargeWatts(),
                                    row.capacityWattHours(),
                                    "")))
                    .toList()));
    runWeek(utilization);
  }

  public static void main(String[] arguments) throws IOException {
    List<double[]> units = readUtilizations(Path.of(arguments[0]));
    System.out.println(
        "cycles | wear ratio | pro rata's | export, import capacity over pro rata's, p1");
    for (int index = 0; index < UNIT_COUNT; index++) {
      double[] utilization = units.get((2 * index + 1) * units.size() / (2 * UNIT_COUNT));
      var sparse = new WearBenchmark(/* isProRata= */ false, utilization);
      var proRata = new WearBenchmark(/* isProRata= */ true, utilization);
      System.out.printf(
          Locale.ROOT,
          "%.1f | %.2f | %.2f | %.2f, %.2f%n",
          Arrays.stream(sparse.wear).average().orElseThrow() / 2,
          sparse.computeWearRatio(),
          proRata.computeWearRatio(),
          sparse.compareCapacity(proRata, Direction.EXPORT),
          sparse.compareCapacity(proRata, Direction.IMPORT));
    }
  }

  /**
   * Returns each unit's curtailment by minute, over twice its highest level, in ascending order of
   * energy.
   */
  private static List<double[]> readUtilizations(Path directory) throws IOException {
    List<double[]> units = new ArrayList<>();
    for (List<AcceptanceCsv.Acceptance> acceptances :
        AcceptanceCsv.parseAcceptances(
                Files.readAllBytes(directory.resolve("boal.csv")),
                Files.readAllBytes(directory.resolve("fpn.csv")))
            .stream()
            .collect(Collectors.groupingBy(AcceptanceCsv.Acceptance::regionId))
            .values()) {
      double peakWatts =
          acceptances.stream()
              .flatMap(acceptance -> acceptance.profile().stream())
              .mapToLong(point -> Math.abs(point.watts()))
              .max()
              .orElseThrow();
      double[] utilization = new double[2 * MINUTES_PER_DAY];
      for (AcceptanceCsv.Acceptance acceptance : acceptances) {
        List<AcceptanceCsv.Point> points = acceptance.profile();
        for (int point = 1; point < points.size(); point++) {
          for (long second = points.get(point - 1).second();
              second < points.get(point).second();
              second += 60) {
            utilization[Math.floorMod(second / 60, utilization.length)] =
                (peakWatts - Math.abs(points.get(point).watts())) / Math.max(1, 2 * peakWatts);
          }
        }
      }
      units.add(utilization);
    }
    units.sort(Comparator.comparingDouble(utilization -> Arrays.stream(utilization).sum()));
    return units;
  }

  private void runWeek(double[] utilization) {
    var random = new SplittableRandom(1);
    long ratedWatts = fleet.stream().mapToLong(FleetRow::maxChargeWatts).sum();
    long wattHours = fleet.stream().mapToLong(FleetRow::capacityWattHours).sum();
    double meanCharge = 0.5;
    int sign = 1;
    for (int minute = 0; minute < 7 * MINUTES_PER_DAY; minute++) {
      updateAvailability(minute);
      sign = meanCharge < 0.3 ? -1 : meanCharge > 0.7 ? 1 : sign;
      boolean isStress = Math.floorMod(minute - STRESS_START_MINUTE, MINUTES_PER_DAY) < 30;
      int stepMillis = isStress ? 1200 : 60_000;
      for (int offsetMillis = 0; offsetMillis < 60_000; offsetMillis += stepMillis) {
        double share =
            isStress
                ? (random.nextBoolean() ? 1 : -1) * random.nextDouble(0.02, 0.35)
                : sign * utilization[minute % utilization.length];
        followLevel((long) (share * ratedWatts), minute * 60_000L + offsetMillis, stepMillis);
        meanCharge -= computeDischarge(share * ratedWatts * stepMillis / 3.6e6 / wattHours);
      }
    }
  }

  private void updateAvailability(int minute) {
    byte[] states = new byte[BATTERY_COUNT];
    for (int offset = 0; offset < BATTERY_COUNT; offset++) {
      // Link classes are a geometric series with a ratio of 1.23.
      int linkClass =
          SplitPolicy.MIN_PREFERRED_LINK_CLASS
              + (int)
                  (Math.log(160.0 / (fleet.get(offset).linkRoundTripMillis() + 8))
                      / Math.log(1.23));
      states[offset] =
          RegionAvailability.createState(
              linkClass, Math.clamp((long) (16 * charge[offset]), 0, 15));
    }
    Region region = state.getFleet().getRegion(0);
    region.applyAvailability(
        new RegionAvailability(0, IntStream.range(0, BATTERY_COUNT).toArray(), states));
    for (Direction direction : Direction.values()) {
      capacityWatts[direction.ordinal()][minute] =
          region.computeCapacity(direction, HALF_HOUR_MILLIS).totalWatts();
    }
  }

  private void followLevel(long watts, long timeMillis, int stepMillis) {
    int[] setpoints =
        isProRata ? splitProRata(watts) : splitSparsely(watts, timeMillis, stepMillis);
    for (int offset = 0; offset < BATTERY_COUNT; offset++) {
      double energy =
          setpoints[offset] * (stepMillis / 3.6e6) / fleet.get(offset).capacityWattHours();
      wear[offset] += Math.abs(energy);
      charge[offset] -= computeDischarge(energy);
    }
  }

  private int[] splitProRata(long watts) {
    Capacity capacity =
        state
            .getFleet()
            .getRegion(0)
            .computeCapacity(watts < 0 ? Direction.IMPORT : Direction.EXPORT, HALF_HOUR_MILLIS);
    return IntStream.range(0, BATTERY_COUNT)
        .map(offset -> (int) (watts * capacity.getWatts(offset) / capacity.totalWatts()))
        .toArray();
  }

  private int[] splitSparsely(long watts, long timeMillis, int stepMillis) {
    state.getWear().sampleNextRegion(state.getFleet(), state.getSchedule(), timeMillis);
    var level = new Profile(timeMillis, new int[] {0, HALF_HOUR_MILLIS}, new long[] {watts, watts});
    var accepted = Schedule.Level.createCandidate(0, level, level.getSpan());
    RegionSplit split =
        splitter
            .splitLevel(
                accepted, Long.MAX_VALUE, Correction.NONE, Splitter.Cause.NEW_LEVEL, timeMillis)
            .split();
    if (stepMillis >= Rotation.INTERVAL_MILLIS) {
      split =
          splitter
              .splitLevel(
                  accepted, Long.MAX_VALUE, Correction.NONE, Splitter.Cause.ROTATION, timeMillis)
              .split();
    }
    state.getSchedule().setAssignment(new Schedule.Assignment(1, 1, 1, timeMillis, level, split));
    return split.decodeSetpoints(0);
  }

  private static double computeDischarge(double exportedEnergy) {
    return exportedEnergy + LOSS_FRACTION * Math.abs(exportedEnergy);
  }

  /** Returns the wear of the most used 1% of the batteries over the mean. */
  private double computeWearRatio() {
    return Arrays.stream(wear).sorted().skip(BATTERY_COUNT * 99L / 100).average().orElseThrow()
        / Arrays.stream(wear).average().orElseThrow();
  }

  private double compareCapacity(WearBenchmark other, Direction direction) {
    long[] watts = capacityWatts[direction.ordinal()];
    return IntStream.range(0, watts.length)
        .mapToDouble(
            minute -> (double) watts[minute] / other.capacityWatts[direction.ordinal()][minute])
        .sorted()
        .toArray()[watts.length / 100];
  }
}
