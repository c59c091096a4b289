package com.rubicell.simulation;

import com.rubicell.protocol.ClusterSettings;
import com.rubicell.settlement.Ruleset;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed: a cluster of random shape runs under load and faults while the checkers watch. Then the
 * faults stop, and all outstanding work must finish.
 */
final class SimulationRun {
  private static final Duration STEP = Duration.ofMillis(20);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);
  private static final int DEFAULT_ELECTION_TIMEOUT_MILLIS = 60;
  private static final long FINAL_WATTS = 1234;

  private final RunContext context;

  SimulationRun(long seed, boolean printsTrace) {
    var simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    Scenario scenario = Scenario.forSeed(seed);
    int periodSeconds =
        switch (scenario) {
          case RANDOM_FAULTS, RESTRICTIONS, RESTORE, CLOCK_STEP -> random.nextInt(2, 4);
          case HELD_FAULT -> 30;
          case LONG_OUTAGE ->
              random.nextInt(3) == 0
                  ? LongOutage.LONG_PERIOD_SECONDS
                  : LongOutage.SHORT_PERIOD_SECONDS;
        };
    var settings =
        new ClusterSettings(
            "simulation",
            /* epoch= */ 1,
            /* dispatchReplicaCount= */ random.nextBoolean() ? 3 : 5,
            /* meteringShardCount= */ random.nextInt(1, 3),
            /* settlerCount= */ 3,
            periodSeconds,
            /* closeGraceSeconds= */ random.nextInt(1, 3),
            /* assessmentWindowSeconds= */ periodSeconds,
            Simulation.START_TIME_MILLIS / 1000 - periodSeconds * random.nextLong(4),
            /* deliveryWindowMillis= */ random.nextBoolean() ? 250 : 150,
            /* holdTimeoutSeconds= */ random.nextBoolean() ? 15 : 5,
            /* electionTimeoutMillis= */ random.nextBoolean()
                ? DEFAULT_ELECTION_TIMEOUT_MILLIS
                : 120);
    // Most clusters start as an upgraded one does. Version 1 accepts only ceases for a period.
    int firstAlgorithmVersion =
        Math.max(periodSeconds > 60 ? 2 : 1, 1 + random.nextInt(Ruleset.LATEST_ALGORITHM_VERSION));
    context =
        new RunContext(
            scenario,
            simulation,
            new AtomicReference<>(settings),
            firstAlgorithmVersion,
            // A liveness check compares the setpoints with the level.
            /* hasHomes= */ !scenario.checksLiveness() && Long.bitCount(seed) % 2 == 0,
            /* changesVoters= */ scenario == Scenario.RANDOM_FAULTS && seed % 3 == 0,
            new Statistics(),
            printsTrace);
  }

  RunContext getContext() {
    return context;
  }

  /** Throws {@link Check.Violation} or the exception that stopped a node, if the run fails. */
  void runToCompletion() {
    runToCompletion(Optional.empty());
  }

  /** With {@code firstRuleset}, the scenario begins once that ruleset is in force. */
  void runToCompletion(Optional<Ruleset> firstRuleset) {
    var cluster = new SimulatedCluster(context);
    var administrator = new SimulatedAdministrator(context, cluster);
    var operator = new SimulatedOperator(context, cluster);
    var faults = new FaultInjector(context, cluster, operator);
    var liveness = new LivenessChecker(context, cluster, operator);
    if (firstRuleset.isPresent()) {
      administrator.publishRuleset(firstRuleset.get());
      waitUntilEmpty(faults, "unanswered commands", administrator::listUnansweredCommands);
      // It waits for the administrator's prices, which apply from the period after the next.
      context.simulation().runFor(Duration.ofSeconds(2L * context.settings().periodSeconds()));
    }
    if (context.scenario().checksLiveness()) {
      waitForAcknowledgements(cluster, faults, context.simulation().getTimeMillis() / 1000 + 3);
      int version1Seconds =
          context.firstAlgorithmVersion() == 1 ? context.settings().periodSeconds() : 0;
      liveness.runUncheckedLoad(Duration.ofSeconds(2L + version1Seconds));
    }
    switch (context.scenario()) {
      case RANDOM_FAULTS -> runRandomFaults(cluster, administrator, operator, faults);
      case RESTRICTIONS -> runRestrictions(cluster, administrator, operator, faults);
      case RESTORE -> {
        runRandomFaults(cluster, administrator, operator, faults);
        faults.stopFaults();
        new DisasterRecovery(context, cluster).runScenario();
      }
      case HELD_FAULT -> new HeldFault(context, cluster, faults).runScenario(liveness);
      case CLOCK_STEP -> ClockStep.runScenario(context, cluster, liveness);
      case LONG_OUTAGE -> {
        if (hasLongPeriods()) {
          // An outcome is not kept for days.
          waitUntilEmpty(faults, "unresolved instructions", operator::listUnresolvedIds);
          new LongOutage(context, cluster).runTotalOutage();
        } else {
          new LongOutage(context, cluster).runPartialOutage(liveness);
        }
      }
    }
    faults.stopFaults();
    waitUntilEmpty(faults, "unanswered commands", administrator::listUnansweredCommands);
    waitUntilEmpty(faults, "unresolved instructions", operator::listUnresolvedIds);
    waitUntilEmpty(
        faults, "fleet changes that have not taken effect", cluster.fleet::listPendingMoves);
    checkProgress(cluster, administrator, operator, faults);
    new StatementChecker(context, cluster).checkStatements();
  }

  private void runRandomFaults(
      SimulatedCluster cluster,
      SimulatedAdministrator administrator,
      SimulatedOperator operator,
      FaultInjector faults) {
    var voterChanges = new VoterChanges(context, cluster);
    if (context.drawBoolean(0.5)) {
      // A later change of algorithm waits for the accepted instructions, which outlast most runs.
      administrator.publishRuleset();
    }
    if (context.drawBoolean(0.8)) {
      context.simulation().runFor(Duration.ofMillis(2500));
      voterChanges.start();
      if (context.settings().electionTimeoutMillis() == DEFAULT_ELECTION_TIMEOUT_MILLIS
          && context.drawBoolean(0.5)) {
        checkLatencyThroughSingleFault(operator, faults);
      }
    }
    voterChanges.start();
    voterChanges.allowRemovals();
    faults.startRandomFaults();
    double faultProbability = context.drawElement(List.of(0.01, 0.03, 0.06, 0.2));
    double instructionProbability = context.drawElement(List.of(0.02, 0.1, 0.4));
    double rebalanceProbability = context.drawElement(List.of(0.0, 0.008));
    for (int step = context.getRandom().nextInt(200, 700); step > 0; step--) {
      scheduleInStep(faultProbability, faults::injectRandomFault);
      scheduleInStep(instructionProbability, operator::submitRandomInstruction);
      scheduleInStep(0.005, administrator::sendRandomCommand);
      scheduleInStep(rebalanceProbability, administrator::rebalanceShards);
      runStep(faults);
    }
    voterChanges.stop();
  }

  /** Lasts for several leases, so that guarantees begin and shares are lent under faults. */
  private void runRestrictions(
      SimulatedCluster cluster,
      SimulatedAdministrator administrator,
      SimulatedOperator operator,
      FaultInjector faults) {
    context.simulation().runFor(Duration.ofMillis(2500));
    IntStream.range(0, 3).forEach(_ -> administrator.addRandomRestriction());
    faults.startRandomFaults();
    double faultProbability = context.drawElement(List.of(0.002, 0.01, 0.03));
    double instructionProbability = context.drawElement(List.of(0.01, 0.1));
    for (int step = 500 + 100 * context.settings().holdTimeoutSeconds(); step > 0; step--) {
      scheduleInStep(faultProbability, faults::injectRandomFault);
      scheduleInStep(instructionProbability, operator::submitRandomInstruction);
      scheduleInStep(0.002, administrator::sendRandomCommand);
      scheduleInStep(0.005, administrator::addRandomRestriction);
      scheduleInStep(0.001, administrator::endRandomRestriction);
      runStep(faults);
      cluster.restrictionChecker.checkSetpoints();
    }
    faults.stopFaults();
    waitUntilEmpty(faults, "unanswered commands", administrator::listUnansweredCommands);
    cluster.restrictionChecker.listRestrictionIds().forEach(administrator::endRestriction);
  }

  private void checkLatencyThroughSingleFault(SimulatedOperator operator, FaultInjector faults) {
    operator.setChecksLatency(true);
    context.scheduleWithin(1000, faults::injectSingleNodeFault);
    for (int step = 0; step < 100; step++) {
      scheduleInStep(0.4, operator::submitRandomInstruction);
      runStep(faults);
    }
    context.simulation().runFor(Duration.ofMillis(500));
    operator.setChecksLatency(false);
  }

  private void checkProgress(
      SimulatedCluster cluster,
      SimulatedAdministrator administrator,
      SimulatedOperator operator,
      FaultInjector faults) {
    long endSecond = context.simulation().getTimeMillis() / 1000;
    List<Long> finalIndexes = new ArrayList<>();
    waitUntilEmpty(
        faults,
        "refusals of a feasible instruction",
        () -> {
          if (cluster.priceChecker.needsFirstImport()
              && administrator.listUnansweredCommands().isEmpty()) {
            administrator.importPrices();
          }
          if (finalIndexes.isEmpty()
              && operator.listUnresolvedIds().isEmpty()
              && context.drawBoolean(0.2)) {
            operator.submitToFleet(FINAL_WATTS, accepted -> finalIndexes.add(accepted.index()));
          }
          return finalIndexes.isEmpty() ? List.of(FINAL_WATTS + " W") : List.of();
        });
    waitForAcknowledgements(cluster, faults, endSecond);
    int[] lastIndexes =
        IntStream.range(0, cluster.getJournalCount())
            .map(journalId -> cluster.journals.getEntries(journalId).size())
            .toArray();
    waitUntilEmpty(
        faults,
        "batteries that do not follow their newest setpoint",
        () ->
            cluster.listBatteriesInService(
                battery ->
                    battery.getPowerWatts()
                        != cluster.setpointChecker.getNewestWatts(battery.batteryId)));
    waitUntilEmpty(
        faults,
        "fleet power other than " + FINAL_WATTS + " W",
        () ->
            IntStream.of(cluster.batteries.stream().mapToInt(SimulatedBattery::getPowerWatts).sum())
                .filter(watts -> watts != FINAL_WATTS + cluster.setpointChecker.sumTrimWatts())
                .boxed()
                .toList());
    waitUntilEmpty(
        faults,
        "setpoints without a final delivery record",
        () -> cluster.setpointChecker.listUnaccountedSplits(finalIndexes.getFirst()));
    waitUntilEmpty(
        faults,
        "replicas that have not caught up",
        () ->
            cluster.replicas.stream()
                .map(replica -> replica.getReplica().getStatus())
                .filter(
                    status ->
                        !status.isReady()
                            || status.appliedIndex() < lastIndexes[status.journalId()])
                .toList());
    if (hasLongPeriods()) {
      administrator.requestRevisions();
      waitUntilEmpty(faults, "unanswered commands", administrator::listUnansweredCommands);
      new LongOutage(context, cluster).skipToPeriodEnd();
    }
    waitUntilEmpty(
        faults,
        "journals with entries that are unsealed or unknown to the settler",
        () ->
            IntStream.range(0, lastIndexes.length)
                .filter(
                    journalId ->
                        Math.min(
                                cluster.sealChecker.getSealedIndex(journalId),
                                cluster.settler.getLastIndex(journalId))
                            < lastIndexes[journalId])
                .boxed()
                .toList());
  }

  private void waitForAcknowledgements(
      SimulatedCluster cluster, FaultInjector faults, long endSecond) {
    waitUntilEmpty(
        faults,
        "batteries with unacknowledged readings",
        () ->
            cluster.batteries.stream()
                .filter(battery -> battery.hasBufferedReadingBefore(endSecond))
                .map(battery -> battery.batteryId)
                .toList());
  }

  private boolean hasLongPeriods() {
    return context.settings().periodSeconds() == LongOutage.LONG_PERIOD_SECONDS;
  }

  /** Schedules {@code task} at random times in the next step, a geometric number of times. */
  private void scheduleInStep(double probability, Runnable task) {
    while (context.drawBoolean(probability)) {
      context.simulation().schedule(context.getRandom().nextLong(STEP.toNanos()), task);
    }
  }

  private void runStep(FaultInjector faults) {
    faults.restartCrashedNodes();
    context.simulation().runFor(STEP);
  }

  private void waitUntilEmpty(
      FaultInjector faults, String description, Supplier<List<?>> remainingWork) {
    long deadlineNanos = context.getNowNanos() + PROGRESS_TIMEOUT.toNanos();
    while (!remainingWork.get().isEmpty()) {
      Check.PROGRESS.require(
          context.getNowNanos() < deadlineNanos,
          () ->
              description
                  + " after "
                  + PROGRESS_TIMEOUT
                  + " without faults: "
                  + remainingWork.get());
      runStep(faults);
    }
  }
}
