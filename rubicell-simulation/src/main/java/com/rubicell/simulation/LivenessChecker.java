package com.rubicell.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Checks that a cluster does its work while a fault lasts. */
final class LivenessChecker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(3);
  private static final int READING_TIMEOUT_SECONDS = 10;

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final SimulatedOperator operator;

  LivenessChecker(RunContext context, SimulatedCluster cluster, SimulatedOperator operator) {
    this.context = context;
    this.cluster = cluster;
    this.operator = operator;
  }

  /** Submits random instructions for {@code duration}, and requires only safety. */
  void runUncheckedLoad(Duration duration) {
    long endNanos = context.getNowNanos() + duration.toNanos();
    while (context.getNowNanos() < endNanos) {
      operator.submitRandomInstruction();
      long intervalNanos = context.drawDurationNanos(Math.max(500, duration.toMillis() / 10));
      context
          .simulation()
          .runFor(Duration.ofNanos(Math.min(intervalNanos, endNanos - context.getNowNanos())));
    }
  }

  /**
   * Requires for {@code duration} that each instruction that one battery could serve is accepted
   * and applied, and that the readings of the batteries that match {@code hasWorkingShard} are
   * committed.
   */
  void checkService(
      String faultDescription, Duration duration, Predicate<SimulatedBattery> hasWorkingShard) {
    long endNanos = context.getNowNanos() + duration.toNanos();
    long startSecond = context.simulation().getTimeMillis() / 1000;
    while (context.getNowNanos() < endNanos) {
      checkInstruction(faultDescription);
      context.simulation().runFor(Duration.ofNanos(context.drawDurationNanos(8000)));
      long dueSecond = context.simulation().getTimeMillis() / 1000 - READING_TIMEOUT_SECONDS;
      List<String> lateBatteryIds =
          cluster.listBatteriesInService(
              hasWorkingShard.and(battery -> battery.hasUncommittedReadingBefore(dueSecond)));
      Check.LIVENESS.require(
          dueSecond < startSecond || lateBatteryIds.isEmpty(),
          () ->
              faultDescription
                  + ": readings of "
                  + lateBatteryIds
                  + " are not committed after "
                  + READING_TIMEOUT_SECONDS
                  + " s");
    }
  }

  private void checkInstruction(String faultDescription) {
    int watts = context.getRandom().nextInt(1000, 4000) * (context.drawBoolean(0.5) ? 1 : -1);
    List<Long> indexes = new ArrayList<>();
    operator.submitToFleet(watts, accepted -> indexes.add(accepted.index()));
    Check.LIVENESS.require(
        waitUntil(() -> !indexes.isEmpty(), ACKNOWLEDGEMENT_TIMEOUT),
        () ->
            faultDescription
                + ": "
                + watts
                + " W is not accepted after "
                + ACKNOWLEDGEMENT_TIMEOUT);
    long index = indexes.getFirst();
    Check.LIVENESS.require(
        waitUntil(() -> isApplied(index, watts), DELIVERY_TIMEOUT),
        () ->
            faultDescription
                + ": "
                + DELIVERY_TIMEOUT
                + " after instruction "
                + index
                + " for "
                + watts
                + " W, the batteries follow "
                + cluster.batteries.stream()
                    .map(
                        battery ->
                            battery.getPowerWatts() + " W of " + battery.getInstructionIndex())
                    .toList());
    context.statistics().incrementCount("instructions applied through a lasting fault");
  }

  /** The sum is not exact, because the control loop may command more or less than the level. */
  private boolean isApplied(long instructionIndex, int watts) {
    return cluster.batteries.stream()
            .allMatch(
                battery ->
                    battery.getPowerWatts() == 0
                        || battery.getInstructionIndex() == instructionIndex)
        && 100L * cluster.batteries.stream().mapToInt(SimulatedBattery::getPowerWatts).sum() / watts
            >= 90;
  }

  private boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    for (long count = timeout.dividedBy(POLL_INTERVAL);
        count > 0 && !condition.getAsBoolean();
        count--) {
      context.simulation().runFor(POLL_INTERVAL);
    }
    return condition.getAsBoolean();
  }
}
