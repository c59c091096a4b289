package com.rubicell.loadtest.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.OperatorHistory;
import com.rubicell.loadtest.history.OperatorHistory.ObservedStatement;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadEvent.RulesetChange;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.Digest;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Acts as the grid operator: submits a workload's instructions open-loop, changes rulesets and
 * downloads statements as they appear.
 */
public final class OperatorRun {
  static final String RECEIPTS_FILE = "receipts.jsonl";

  private static final long PROGRESS_INTERVAL_MILLIS = 10_000;

  /**
   * Longer gaps are shortened, so that a workload that starts quietly still warms the servers up.
   */
  private static final long MAX_WARM_UP_GAP_MILLIS = 2_500;

  private final ClusterDirectory cluster;
  private final Workload workload;
  private final Consumer<String> progress;
  private final Set<ObservedStatement> observedStatements = ConcurrentHashMap.newKeySet();

  public OperatorRun(ClusterDirectory cluster, Workload workload, Consumer<String> progress) {
    this.cluster = cluster;
    this.workload = workload;
    this.progress = progress;
  }

  /** Warms up for {@code warmUpSeconds} before {@code startNanos}, then replays the workload. */
  public OperatorHistory replayWorkload(long startNanos, int warmUpSeconds, Path historyDirectory)
      throws IOException, InterruptedException {
    long firstOffsetMillis =
        workload.instructions().stream()
            .mapToLong(ScheduledInstruction::offsetMillis)
            .min()
            .orElse(0);
    if (firstOffsetMillis < -SECONDS.toMillis(warmUpSeconds)) {
      throw new IllegalArgumentException(
          "--warm-up-s must cover the first offset_ms, "
              + firstOffsetMillis
              + ", but was "
              + warmUpSeconds);
    }
    // The name selects the thread's scheduling class.
    Thread.currentThread().setName("operator");
    try (OperatorConnection connection = new OperatorConnection(cluster);
        ApiClient auditor = cluster.createApiClient(AccessRole.AUDITOR);
        TaskGroup<Boolean> observer = new TaskGroup<>();
        TaskGroup<Boolean> changes = new TaskGroup<>()) {
      observer.startTask(() -> observeStatements(new StatementClient(auditor)));
      for (RulesetChange change : workload.listEvents(RulesetChange.class)) {
        changes.startTask(
            () -> {
              HistoryClock.sleepUntil(startNanos + MILLISECONDS.toNanos(change.offsetMillis()));
              progress.accept(
                  "Published a ruleset for period "
                      + Administration.changeRuleset(cluster, change.parameters()));
              return true;
            });
      }
      if (!workload.restrictions().isEmpty()) {
        changes.startTask(
            () -> {
              RestrictionRun.addRestrictions(
                  cluster, workload.restrictions(), startNanos, historyDirectory);
              return true;
            });
      }
      List<ScheduledInstruction> instructions = createWarmUp(warmUpSeconds);
      instructions.addAll(workload.instructions());
      instructions.sort(Comparator.comparingLong(ScheduledInstruction::offsetMillis));
      List<InstructionRecord> records = submitInstructions(connection, instructions, startNanos);
      changes.waitForResults();
      HistoryClock.sleepUntil(startNanos + MILLISECONDS.toNanos(workload.computeEndMillis()));
      var history = new OperatorHistory(startNanos, records, List.copyOf(observedStatements));
      history.write(historyDirectory);
      Files.write(historyDirectory.resolve(RECEIPTS_FILE), connection.listReceipts());
      return history;
    }
  }

  /** Copies the first instructions at 1% of their power and no price. Each ends before offset 0. */
  private List<ScheduledInstruction> createWarmUp(int warmUpSeconds) {
    List<ScheduledInstruction> instructions = new ArrayList<>();
    long offsetMillis = -SECONDS.toMillis(warmUpSeconds);
    long previousMillis = 0;
    for (ScheduledInstruction row : workload.instructions()) {
      if (row.offsetMillis() < 0) {
        continue;
      }
      offsetMillis += Math.min(row.offsetMillis() - previousMillis, MAX_WARM_UP_GAP_MILLIS);
      previousMillis = row.offsetMillis();
      if (offsetMillis <= -1_000) {
        instructions.add(
            new ScheduledInstruction(
                offsetMillis,
                "warm-up-" + instructions.size(),
                row.regionIds(),
                row.powerWatts() / 100,
                (int) (-offsetMillis / 1_000),
                BigDecimal.ZERO,
                List.of(),
                0));
      }
    }
    return instructions;
  }

  private List<InstructionRecord> submitInstructions(
      OperatorConnection connection, List<ScheduledInstruction> instructions, long startNanos)
      throws InterruptedException {
    List<CompletableFuture<InstructionRecord>> records = new ArrayList<>();
    long nextProgressMillis = 0;
    for (ScheduledInstruction instruction : instructions) {
      long scheduledNanos = startNanos + MILLISECONDS.toNanos(instruction.offsetMillis());
      HistoryClock.sleepUntil(scheduledNanos);
      long submittedNanos = HistoryClock.getEpochNanos();
      records.add(
          connection
              .submitInstruction(instruction, Instant.ofEpochMilli(scheduledNanos / 1_000_000))
              .thenApply(
                  answer ->
                      new InstructionRecord(
                          instruction,
                          scheduledNanos,
                          submittedNanos,
                          HistoryClock.getEpochNanos(),
                          answer)));
      if (instruction.offsetMillis() >= nextProgressMillis) {
        nextProgressMillis = instruction.offsetMillis() + PROGRESS_INTERVAL_MILLIS;
        Thread.startVirtualThread(
            () ->
                progress.accept(
                    "Dispatching: "
                        + instruction.offsetMillis() / 1_000
                        + " of "
                        + workload.computeEndMillis() / 1_000
                        + " s"));
      }
    }
    return records.stream().map(CompletableFuture::join).toList();
  }

  /** Records the digest of each statement when it is first listed, until interrupted. */
  private boolean observeStatements(StatementClient client) throws InterruptedException {
    Set<StatementSummary> downloaded = new HashSet<>();
    while (true) {
      Thread.sleep(2_000);
      try {
        for (StatementSummary summary : client.listStatements()) {
          if (!downloaded.contains(summary)) {
            byte[] bytes = client.getStatement(summary.period(), summary.revision());
            observedStatements.add(
                new ObservedStatement(
                    summary.period(), summary.revision(), Digest.compute(bytes).toHex()));
            downloaded.add(summary);
          }
        }
      } catch (IOException e) {
        // A fault may make statements unavailable; the next iteration retries.
      }
    }
  }
}
