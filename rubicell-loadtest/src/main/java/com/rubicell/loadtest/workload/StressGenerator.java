package com.rubicell.loadtest.workload;

import com.rubicell.client.operator.OperatorInstruction.Point;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.settlement.Money;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Generates the instructions of a stress event. At 180,000 batteries and 2,000 instructions a
 * minute, the skew constants give about 250,000 setpoints a second.
 */
final class StressGenerator {

  /** Low enough for every instruction to stay feasible while half of a region is offline. */
  static final Range STRESS_UTILIZATION = new Range(0.02, 0.35);

  static final Range EMERGENCY_UTILIZATION = new Range(0.80, 0.95);
  static final double REGION_SKEW = 0.35;

  private static final int FLEET_WIDE_INTERVAL = 200;
  private static final double MULTI_REGION_PROBABILITY = 0.05;
  private static final int MAX_BURST_JITTER_MILLIS = 1_000;
  private static final int MIN_DURATION_SECONDS = 60;

  private final NamedWorkload name;
  private final GeneratorOptions options;
  private final GeneratedFleet fleet;
  private final RandomGenerator random;
  private final long[] regionWatts;
  private final ZipfDistribution targetDistribution;
  private final NavigableSet<Long> burstMiddlesMillis = new TreeSet<>();

  StressGenerator(
      NamedWorkload name, GeneratorOptions options, GeneratedFleet fleet, RandomGenerator random) {
    this.name = name;
    this.options = options;
    this.fleet = fleet;
    this.random = random;
    regionWatts =
        name == NamedWorkload.EMERGENCY
            ? fleet.sumRegionWatts(
                FleetRow::maxDischargeWatts, GeneratedFleet.MAX_SHORT_ROUND_TRIP_MILLIS)
            : fleet.sumRegionWatts(FleetRow::maxChargeWatts, Integer.MAX_VALUE);
    targetDistribution = new ZipfDistribution(regionWatts.length, options.regionSkew());
  }

  static BigDecimal drawPrice(boolean isExport, RandomGenerator random) {
    long pricePence = isExport ? random.nextLong(8_000, 40_000) : random.nextLong(-5_000, 6_000);
    return BigDecimal.valueOf(pricePence * 1_000, Money.PRICE_SCALE);
  }

  List<ScheduledInstruction> generateInstructions() {
    List<ScheduledInstruction> instructions = generateBursts();
    if (options.quietSeconds() > 0 && options.quietUtilization() > 0) {
      instructions.addFirst(
          new ScheduledInstruction(
              0,
              "quiet-level",
              List.of(),
              (long) (Arrays.stream(regionWatts).sum() * options.quietUtilization()),
              options.quietSeconds() + MIN_DURATION_SECONDS,
              drawPrice(true, random),
              List.of(),
              0));
    }
    instructions.sort(Comparator.comparingLong(ScheduledInstruction::offsetMillis));
    return instructions;
  }

  /**
   * Returns the offset of the first burst's middle instruction that is at least {@code fromMillis}.
   */
  long findBurstMiddle(long fromMillis) {
    return Objects.requireNonNullElse(burstMiddlesMillis.ceiling(fromMillis), fromMillis);
  }

  private List<ScheduledInstruction> generateBursts() {
    BurstPattern bursts = options.bursts();
    List<ScheduledInstruction> instructions = new ArrayList<>();
    int fleetWideIndex = 0;
    double elapsedMillis = 0;
    while (elapsedMillis < options.durationSeconds() * 1_000L) {
      long size = Math.round(bursts.size().drawValue(random));
      long lengthMillis = Math.round(bursts.lengthMillis().drawValue(random));
      double intervalMillis = 60_000.0 * size / options.instructionsPerMinute();
      long startMillis = options.quietSeconds() * 1_000L + (long) elapsedMillis;
      if (bursts.isPoisson()) {
        elapsedMillis += intervalMillis * random.nextExponential();
      } else {
        startMillis +=
            random.nextLong(
                Math.clamp((long) intervalMillis - lengthMillis, 1, MAX_BURST_JITTER_MILLIS));
        elapsedMillis += intervalMillis;
      }
      long[] offsetsMillis =
          random.longs(size, startMillis, startMillis + lengthMillis).sorted().toArray();
      burstMiddlesMillis.add(offsetsMillis[offsetsMillis.length / 2]);
      for (long offsetMillis : offsetsMillis) {
        int index = instructions.size();
        if (index % FLEET_WIDE_INTERVAL == 0) {
          fleetWideIndex = index + random.nextInt(FLEET_WIDE_INTERVAL);
        }
        instructions.add(
            generateInstruction(
                index, offsetMillis, index == fleetWideIndex ? new int[0] : drawTargets()));
      }
    }
    return instructions;
  }

  private int[] drawTargets() {
    int count = random.nextDouble() < MULTI_REGION_PROBABILITY ? random.nextInt(2, 5) : 1;
    return IntStream.generate(() -> targetDistribution.drawIndex(random))
        .distinct()
        .limit(Math.min(count, regionWatts.length))
        .toArray();
  }

  private ScheduledInstruction generateInstruction(int index, long offsetMillis, int[] regions) {
    long ratedWatts =
        regions.length == 0
            ? Arrays.stream(regionWatts).sum()
            : Arrays.stream(regions).mapToLong(region -> regionWatts[region]).sum();
    boolean isEmergency = name == NamedWorkload.EMERGENCY;
    boolean hasProfiles = name == NamedWorkload.PROFILES;
    boolean isExport = isEmergency || random.nextBoolean();
    int durationSeconds = random.nextInt(MIN_DURATION_SECONDS, 301);
    Range utilization =
        (isEmergency ? EMERGENCY_UTILIZATION : STRESS_UTILIZATION).scaleTo(options.utilization());
    long powerWatts =
        (long) ((isExport ? ratedWatts : -ratedWatts) * utilization.drawValue(random));
    return new ScheduledInstruction(
        offsetMillis,
        "instruction-" + index,
        Arrays.stream(regions).mapToObj(fleet.regionIds()::get).toList(),
        powerWatts,
        durationSeconds,
        drawPrice(isExport, random),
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
}
