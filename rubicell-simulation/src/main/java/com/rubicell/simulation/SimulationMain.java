package com.rubicell.simulation;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds and prints each failure and the totals. Exits with 1 if a seed fails. */
@Command(
    name = "simulate-faults",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs the whole system under seeded faults and checks its promises.")
public final class SimulationMain implements Callable<Integer> {
  private static final double NANOS_PER_HOUR = 3.6e12;

  @Option(names = "--first-seed", description = "The first seed.")
  long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of seeds.")
  long seedCount = 1000;

  @Option(
      names = "--scenario",
      description = "Skips the seeds of other scenarios. One of ${COMPLETION-CANDIDATES}.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  Optional<Scenario> scenario = Optional.empty();

  @Option(
      names = "--site-loss",
      description = "Loses a site under load, with a cost of computation.")
  boolean runsSiteLoss;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stops after this many failing seeds.")
  long maxFailureCount = 20;

  @Option(
      names = "--trace",
      description = "Prints every message, fault and commit. Use it with --seeds 1.")
  boolean printsTrace;

  private final Statistics totals = new Statistics();
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private long simulatedNanos;
  private long cpuNanos;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulationMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<?> worker :
          executor.invokeAll(
              Collections.nCopies(threadCount, Executors.callable(this::runSeeds)))) {
        worker.get();
      }
    }
    totals
        .getCounts()
        .forEach((name, count) -> System.out.printf(Locale.ROOT, "%,15d  %s%n", count, name));
    System.out.print(failureCount.get() + " failing seeds");
    if (cpuNanos > 0) {
      System.out.printf(
          Locale.ROOT,
          "; %.1f simulated hours, %.0f for each core-hour",
          simulatedNanos / NANOS_PER_HOUR,
          (double) simulatedNanos / cpuNanos);
    }
    System.out.println();
    return failureCount.get() == 0 ? 0 : 1;
  }

  private void runSeeds() {
    while (failureCount.get() < maxFailureCount) {
      long offset = startedCount.getAndIncrement();
      if (offset >= seedCount) {
        return;
      }
      if (runsSiteLoss) {
        runSiteLoss(firstSeed + offset);
      } else if (scenario.isEmpty() || scenario.get() == Scenario.forSeed(firstSeed + offset)) {
        runSeed(firstSeed + offset);
      }
    }
  }

  private void runSeed(long seed) {
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    var run = new SimulationRun(seed, printsTrace);
    try {
      run.runToCompletion();
    } catch (RuntimeException | AssertionError e) {
      failureCount.incrementAndGet();
      String cause =
          e instanceof Check.Violation
              ? e.getMessage()
              : "EXCEPTION: " + e + " at " + Arrays.stream(e.getStackTrace()).limit(6).toList();
      System.out.println(
          "seed "
              + seed
              + " failed at "
              + Duration.ofNanos(run.getContext().getNowNanos())
              + ": "
              + cause);
    }
    addTotals(
        run.getContext(),
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos);
  }

  private void runSiteLoss(long seed) {
    try {
      Map<String, Long> counts = SiteLossRun.runSeed(seed);
      synchronized (this) {
        totals.incrementCount("seeds");
        counts.forEach(totals::addCount);
      }
    } catch (RuntimeException | AssertionError e) {
      failureCount.incrementAndGet();
      System.out.println(
          "seed " + seed + " failed: " + (e instanceof AssertionError ? e.getMessage() : e));
    }
  }

  private synchronized void addTotals(RunContext context, long runCpuNanos) {
    totals.incrementCount("seeds");
    context.statistics().getCounts().forEach(totals::addCount);
    simulatedNanos += context.getNowNanos();
    cpuNanos += runCpuNanos;
  }
}
