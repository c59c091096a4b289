package com.rubicell.loadtest.workload;

import com.rubicell.loadtest.workload.WorkloadEvent.Fault;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultKind;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultParameters;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultTarget;
import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.loadtest.workload.WorkloadEvent.RulesetChange;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** The built-in workloads. Most are {@code stress} with different events. */
public enum NamedWorkload {
  STRESS,
  /** F1: the dispatch leader pauses for 2 s in the middle of a burst. */
  LEADER_PAUSE,
  /** F2: 50,000 of 180,000 batteries reconnect with 20 minutes of readings. */
  RECONNECT_STORM,
  /** F3: the ruleset changes while the fleet is dispatched. */
  RULESET_CHANGE,
  /** Ramped instructions and future starts. */
  PROFILES,
  /** Every kind of fault on every single-node target, one at a time and in random order. */
  RANDOM_FAULTS,
  /** Random faults that restart no process, so that a leak accumulates. */
  SOAK,
  /** A quiet fleet, and then irregular bursts that each export nearly all that it can. */
  EMERGENCY,
  /** Levels that are held for minutes, to compare the delivered power with the instructed. */
  TRACKING,
  /** As {@link #TRACKING}, in many regions with zones, network limits and opt-outs. */
  EVENING;

  private static final int EVENING_REGION_COUNT = 330;

  /** 2,000,000 batteries have 4,200 zones. */
  private static final double EVENING_ZONES_PER_BATTERY = 4_200 / 2e6;

  private static final int FAULT_DURATION_MILLIS = 2_000;
  private static final int FAULT_INTERVAL_MILLIS = 10_000;

  /** This delay is reached after 5 s, so the fault ends before the next one starts. */
  private static final int MAX_DELAY_MILLIS = 180;

  private record FaultVariant(FaultKind kind, FaultTarget target, boolean isPartial) {}

  public static Optional<NamedWorkload> findByLabel(String label) {
    return Arrays.stream(values()).filter(value -> value.getLabel().equals(label)).findAny();
  }

  /** Returns the name used on the command line. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public int getDefaultDurationSeconds() {
    return holdsLevels() ? 300 : 60;
  }

  /** Returns whether levels last long enough to compare the delivered power with them. */
  public boolean holdsLevels() {
    return this == TRACKING || this == EVENING;
  }

  public int getDefaultZoneCount(int batteryCount) {
    return this == EVENING ? (int) Math.ceil(batteryCount * EVENING_ZONES_PER_BATTERY) : 0;
  }

  /** Returns this workload's default shape at the given size. */
  public GeneratorOptions createOptions(
      int batteryCount, int instructionsPerMinute, int durationSeconds, long seed) {
    // Bursts are smaller at rates at which they would be more than 1.2 s apart.
    int burstSize = Math.clamp(instructionsPerMinute / 50, 1, 40);
    Range utilization =
        switch (this) {
          case EMERGENCY -> StressGenerator.EMERGENCY_UTILIZATION;
          case TRACKING, EVENING -> TrackingGenerator.UTILIZATION;
          default -> StressGenerator.STRESS_UTILIZATION;
        };
    return new GeneratorOptions(
        batteryCount,
        this == EVENING ? EVENING_REGION_COUNT : GeneratorOptions.DEFAULT_REGION_COUNT,
        instructionsPerMinute,
        durationSeconds,
        seed,
        utilization.maximum(),
        this == EMERGENCY
            ? new BurstPattern(new Range(10, 60), new Range(20, 400), false)
            : new BurstPattern(Range.of(burstSize), Range.of(100), false),
        StressGenerator.REGION_SKEW,
        this == EMERGENCY ? 120 : 0,
        0);
  }

  public Workload generateWorkload(GeneratorOptions options) {
    return generateWorkload(options, getDefaultZoneCount(options.batteryCount()));
  }

  public Workload generateWorkload(GeneratorOptions options, int zoneCount) {
    Workload workload =
        ZoneGenerator.assignZones(generateWithoutZones(options), zoneCount, options.seed());
    return this == EVENING
        ? RestrictedLevels.scaleInstructions(
            ZoneGenerator.addRestrictions(workload, options.seed()))
        : workload;
  }

  private Workload generateWithoutZones(GeneratorOptions options) {
    var random = new SplittableRandom(options.seed());
    GeneratedFleet fleet =
        GeneratedFleet.generateFleet(
            options.batteryCount(),
            options.regionCount(),
            this == EMERGENCY
                ? GeneratedFleet::drawLogNormalRoundTripMillis
                : GeneratedFleet::drawClampedRoundTripMillis,
            random);
    var generator = new StressGenerator(this, options, fleet, random);
    List<ScheduledInstruction> instructions =
        holdsLevels()
            ? new TrackingGenerator(options, fleet, random).generateInstructions()
            : generator.generateInstructions();
    long startMillis = options.quietSeconds() * 1_000L;
    long durationMillis = options.durationSeconds() * 1_000L;
    return new Workload(
        fleet.rows(),
        instructions,
        switch (this) {
          case STRESS, PROFILES, EMERGENCY, TRACKING, EVENING -> List.of();
          case LEADER_PAUSE ->
              List.of(
                  new Fault(
                      generator.findBurstMiddle(startMillis + durationMillis / 2),
                      FaultKind.PAUSE,
                      FaultTarget.DISPATCH_LEADER,
                      FAULT_DURATION_MILLIS,
                      FaultParameters.DEFAULT));
          case RECONNECT_STORM ->
              List.of(
                  new Outage(
                      startMillis + durationMillis / 6,
                      List.of(),
                      durationMillis / 6,
                      Math.ceilDiv(options.batteryCount() * 5, 18),
                      1_200,
                      10,
                      true));
          case RULESET_CHANGE ->
              List.of(new RulesetChange(startMillis + durationMillis / 6, Map.of()));
          case RANDOM_FAULTS -> generateFaults(generator, List.of(FaultKind.values()), options);
          case SOAK ->
              generateFaults(
                  generator,
                  List.of(
                      FaultKind.PAUSE,
                      FaultKind.PARTITION,
                      FaultKind.CLOCK_OFFSET,
                      FaultKind.DELAY),
                  options);
        });
  }

  private static List<WorkloadEvent> generateFaults(
      StressGenerator generator, List<FaultKind> kinds, GeneratorOptions options) {
    SplittableRandom random = new SplittableRandom(options.seed());
    List<FaultVariant> combinations = new ArrayList<>();
    for (FaultKind kind : kinds) {
      for (FaultTarget target : FaultTarget.values()) {
        if (target.isSingleNode() && target.supportsFault(kind)) {
          combinations.add(new FaultVariant(kind, target, false));
          if (kind == FaultKind.PARTITION) {
            combinations.add(new FaultVariant(kind, target, true));
          }
        }
      }
    }
    Collections.shuffle(combinations, random);
    List<WorkloadEvent> faults = new ArrayList<>();
    for (long offset = FAULT_INTERVAL_MILLIS / 2;
        offset < options.durationSeconds() * 1_000L;
        offset += FAULT_INTERVAL_MILLIS) {
      FaultVariant next = combinations.get(faults.size() % combinations.size());

      faults.add(
          new Fault(
              generator.findBurstMiddle(options.quietSeconds() * 1_000L + offset),
              next.kind(),
              next.target(),
              FAULT_DURATION_MILLIS,
              drawParameters(next, random)));
    }
    return faults;
  }

  private static FaultParameters drawParameters(FaultVariant variant, SplittableRandom random) {
    if (variant.isPartial()) {
      List<NodeRole> roles = new ArrayList<>(List.of(NodeRole.values()));
      Collections.shuffle(roles, random);
      return FaultParameters.forPartition(roles.subList(0, random.nextInt(1, roles.size())));
    }
    int stepMillis = FaultParameters.DEFAULT.delayStepMillis();
    return switch (variant.kind()) {
      case CLOCK_OFFSET -> FaultParameters.forClockOffset(random.nextLong(-3_600_000, 3_600_000));
      case DELAY ->
          FaultParameters.forDelay(
              random.nextInt(2 * stepMillis, MAX_DELAY_MILLIS + 1), stepMillis);
      default -> FaultParameters.DEFAULT;
    };
  }
}
