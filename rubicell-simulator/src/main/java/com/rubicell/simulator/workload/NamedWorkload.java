package com.rubicell.simulator.workload;

import com.rubicell.protocol.NodeRole;
import com.rubicell.simulator.workload.WorkloadEvent.Fault;
import com.rubicell.simulator.workload.WorkloadEvent.FaultKind;
import com.rubicell.simulator.workload.WorkloadEvent.FaultParameters;
import com.rubicell.simulator.workload.WorkloadEvent.FaultTarget;
import com.rubicell.simulator.workload.WorkloadEvent.Outage;
import com.rubicell.simulator.workload.WorkloadEvent.RulesetChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** The built-in workloads. Each is {@code stress} with different events. */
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
  SOAK;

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

  public Workload generateWorkload(GeneratorOptions options) {
    Workload workload = StressGenerator.generateWorkload(options, this == PROFILES);
    long durationMillis = options.durationSeconds() * 1_000L;
    return workload.addEvents(
        switch (this) {
          case STRESS, PROFILES -> List.of();
          case LEADER_PAUSE ->
              List.of(
                  new Fault(
                      findBurstMiddle(workload, options, durationMillis / 2),
                      FaultKind.PAUSE,
                      FaultTarget.DISPATCH_LEADER,
                      FAULT_DURATION_MILLIS,
                      FaultParameters.DEFAULT));
          case RECONNECT_STORM ->
              List.of(
                  new Outage(
                      durationMillis / 6,
                      List.of(),
                      durationMillis / 6,
                      Math.ceilDiv(options.batteryCount() * 5, 18),
                      1_200,
                      10,
                      true));
          case RULESET_CHANGE -> List.of(new RulesetChange(durationMillis / 6, Map.of()));
          case RANDOM_FAULTS ->
              generateFaults(workload, List.of(FaultKind.values()), durationMillis, options);
          case SOAK ->
              generateFaults(
                  workload,
                  List.of(
                      FaultKind.PAUSE,
                      FaultKind.PARTITION,
                      FaultKind.CLOCK_OFFSET,
                      FaultKind.DELAY),
                  durationMillis,
                  options);
        });
  }

  private static List<WorkloadEvent> generateFaults(
      Workload workload, List<FaultKind> kinds, long durationMillis, GeneratorOptions options) {
    SplittableRandom random = new SplittableRandom(options.seed());
    List<FaultVariant> combinations = new ArrayList<>();
    for (FaultKind kind : kinds) {
      for (FaultTarget target : FaultTarget.values()) {
        if (target != FaultTarget.ALL && target.supportsFault(kind)) {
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
        offset < durationMillis;
        offset += FAULT_INTERVAL_MILLIS) {
      FaultVariant next = combinations.get(faults.size() % combinations.size());

      faults.add(
          new Fault(
              findBurstMiddle(workload, options, offset),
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

  /**
   * Returns the offset of the first burst's middle instruction that is at least {@code fromMillis}.
   */
  private static long findBurstMiddle(
      Workload workload, GeneratorOptions options, long fromMillis) {
    List<ScheduledInstruction> instructions = workload.instructions();
    for (int index = options.getBurstSize() / 2;
        index < instructions.size();
        index += options.getBurstSize()) {
      if (instructions.get(index).offsetMillis() >= fromMillis) {
        return instructions.get(index).offsetMillis();
      }
    }
    return fromMillis;
  }
}
