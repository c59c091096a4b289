package com.rubicell.simulator.workload;

import com.rubicell.client.operator.OperatorInstruction.Point;
import com.rubicell.model.csv.FleetRow;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generates the fleet and instructions of a stress event. At 180,000 batteries and 2,000
 * instructions a minute, the skew constants give about 250,000 setpoints a second.
 */
final class StressGenerator {

  private static final int BURST_MILLIS = 100;
  private static final int MAX_REGION_COUNT = 40;
  private static final int MIN_MEAN_REGION_SIZE = 50;
  private static final double REGION_SIZE_EXPONENT = 0.7;
  private static final double REGION_TARGET_EXPONENT = 0.35;
  private static final int FLEET_WIDE_INTERVAL = 200;
  private static final double MULTI_REGION_PROBABILITY = 0.05;
  private static final double SLOW_LINK_PROBABILITY = 0.015;

  /** Low enough for every instruction to stay feasible while half of a region is offline. */
  private static final double MAX_UTILIZATION = 0.35;

  private record BatteryModel(int chargeWatts, int dischargeWatts, int capacityWattHours) {}

  private static final List<BatteryModel> MODELS =
      List.of(
          new BatteryModel(2_600, 2_600, 5_200),
          new BatteryModel(3_000, 3_680, 8_200),
          new BatteryModel(3_680, 3_680, 9_500),
          new BatteryModel(5_000, 5_000, 13_500),
          new BatteryModel(5_000, 7_000, 16_000));

  private final GeneratorOptions options;
  private final boolean hasProfiles;
  private final SplittableRandom random;
  private final long[] regionWatts;

  private StressGenerator(GeneratorOptions options, boolean hasProfiles) {
    this.options = options;
    this.hasProfiles = hasProfiles;
    random = new SplittableRandom(options.seed());
    regionWatts =
        new long[Math.clamp(options.batteryCount() / MIN_MEAN_REGION_SIZE, 1, MAX_REGION_COUNT)];
  }

  /** With {@code hasProfiles}, half of the instructions ramp and a quarter start in the future. */
  static Workload generateWorkload(GeneratorOptions options, boolean hasProfiles) {
    StressGenerator generator = new StressGenerator(options, hasProfiles);
    List<FleetRow> fleet = generator.generateFleet();
    return new Workload(fleet, generator.generateInstructions(), List.of());
  }

  private List<FleetRow> generateFleet() {
    double[] weights = computeCumulativeWeights(REGION_SIZE_EXPONENT);
    List<String> regionIds = formatRegionIds(IntStream.range(0, regionWatts.length).toArray());
    int uniformRowCount = regionWatts.length * MIN_MEAN_REGION_SIZE / 2;
    List<FleetRow> fleet = new ArrayList<>(options.batteryCount());
    for (int row = 0; row < options.batteryCount(); row++) {
      // The first rows give every region a minimum size.
      int region = row < uniformRowCount ? row * 2 / MIN_MEAN_REGION_SIZE : drawRegion(weights);
      BatteryModel model = MODELS.get(random.nextInt(MODELS.size()));
      regionWatts[region] += model.chargeWatts();
      fleet.add(
          new FleetRow(
              "battery-" + row,
              regionIds.get(region),
              model.chargeWatts(),
              model.dischargeWatts(),
              model.capacityWattHours(),
              (int) (model.capacityWattHours() * random.nextDouble(0.25, 0.75)),
              drawRoundTripMillis(),
              Optional.empty()));
    }
    return fleet;
  }

  private int drawRoundTripMillis() {
    return random.nextDouble() < SLOW_LINK_PROBABILITY
        ? (int) (150 * Math.pow(10, random.nextDouble()))
        : (int) Math.clamp(60 * Math.exp(0.5 * random.nextGaussian()), 20, 150);
  }

  private List<ScheduledInstruction> generateInstructions() {
    double[] weights = computeCumulativeWeights(REGION_TARGET_EXPONENT);
    long intervalMillis = 60_000L * options.getBurstSize() / options.instructionsPerMinute();
    long maxJitterMillis = Math.min(1_000, intervalMillis - BURST_MILLIS);
    List<ScheduledInstruction> instructions = new ArrayList<>();
    int fleetWideIndex = 0;
    for (long start = 0; start < options.durationSeconds() * 1_000L; start += intervalMillis) {
      long burstStart = start + random.nextLong(maxJitterMillis);
      for (long offset :
          random
              .longs(options.getBurstSize(), burstStart, burstStart + BURST_MILLIS)
              .sorted()
              .toArray()) {
        int index = instructions.size();
        if (index % FLEET_WIDE_INTERVAL == 0) {
          fleetWideIndex = index + random.nextInt(FLEET_WIDE_INTERVAL);
        }
        instructions.add(
            generateInstruction(
                index, offset, index == fleetWideIndex ? new int[0] : drawTargets(weights)));
      }
    }
    return instructions;
  }

  private int[] drawTargets(double[] weights) {
    int count = random.nextDouble() < MULTI_REGION_PROBABILITY ? random.nextInt(2, 5) : 1;
    return IntStream.generate(() -> drawRegion(weights))
        .distinct()
        .limit(Math.min(count, regionWatts.length))
        .toArray();
  }

  private ScheduledInstruction generateInstruction(int index, long offsetMillis, int[] regions) {
    long ratedWatts =
        regions.length == 0
            ? Arrays.stream(regionWatts).sum()
            : Arrays.stream(regions).mapToLong(region -> regionWatts[region]).sum();
    boolean isExport = random.nextBoolean();
    int durationSeconds = random.nextInt(60, 301);
    long powerWatts =
        (long) ((isExport ? ratedWatts : -ratedWatts) * random.nextDouble(0.02, MAX_UTILIZATION));
    long pricePence = isExport ? random.nextLong(8_000, 40_000) : random.nextLong(-5_000, 6_000);
    return new ScheduledInstruction(
        offsetMillis,
        "instruction-" + index,
        formatRegionIds(regions),
        powerWatts,
        durationSeconds,
        BigDecimal.valueOf(pricePence * 1_000, 5),
        hasProfiles && random.nextBoolean()
            ? generateRamps(powerWatts, durationSeconds * 1_000)
            : List.of(),
        hasProfiles && random.nextInt(4) == 0 ? random.nextInt(200, 3_000) : 0);
  }

  private List<Point> generateRamps(long watts, int durationMillis) {
    int rampMillis = random.nextInt(1, 10) * 1_000;
    return List.of(
        new Point(0, watts / 10),
        new Point(rampMillis, watts),
        new Point(durationMillis - rampMillis, watts),
        new Point(durationMillis, 0));
  }

  /** Returns the cumulative Zipf weights of the regions. */
  private double[] computeCumulativeWeights(double exponent) {
    double[] weights = new double[regionWatts.length];
    double total = 0;
    for (int region = 0; region < weights.length; region++) {
      total += Math.pow(region + 1, -exponent);
      weights[region] = total;
    }
    return weights;
  }

  private int drawRegion(double[] cumulativeWeights) {
    double sample = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, sample);
    return index >= 0 ? index : -index - 1;
  }

  private static List<String> formatRegionIds(int[] regions) {
    return Arrays.stream(regions).mapToObj(region -> "region-" + region).toList();
  }
}
