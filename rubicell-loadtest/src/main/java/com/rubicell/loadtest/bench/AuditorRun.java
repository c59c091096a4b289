package com.rubicell.loadtest.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.loadtest.check.BundleReader;
import com.rubicell.loadtest.check.CheckOptions;
import com.rubicell.loadtest.check.HistoryChecker;
import com.rubicell.loadtest.check.PublishedStatement;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.InstructionRecord.Answer;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * After a run: waits for settlement, downloads and verifies every bundle, and checks the histories.
 */
public final class AuditorRun {
  /** Waiting ends when the run's periods have had no new statement for a period and this long. */
  private static final Duration SETTLEMENT_TIMEOUT = Duration.ofSeconds(90);

  /** The time in which the delivery records of the last instruction reach the journal. */
  private static final int DELIVERY_RECORD_SECONDS = 1;

  private static final int LOOKUP_THREAD_COUNT = 4;

  private final ClusterDirectory cluster;
  private final Workload workload;
  private final CheckOptions options;
  private final Consumer<String> progress;

  public AuditorRun(
      ClusterDirectory cluster,
      Workload workload,
      CheckOptions options,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.workload = workload;
    this.options = options;
    this.progress = progress;
  }

  /** Returns the report, without the figures that only the servers' host can measure. */
  public ObjectNode auditRun(Path historyDirectory, Path bundlesDirectory)
      throws IOException, InterruptedException {
    HistoryClock.requireSteadyWallClock(Instant.now());
    HistoryChecker checker = new HistoryChecker(workload, historyDirectory, options);
    BundleReader reader =
        new BundleReader(
            workload.fleet(),
            cluster.getTrustFile(),
            historyDirectory.resolve(OperatorRun.RECEIPTS_FILE));
    List<PublishedStatement> statements = new ArrayList<>();
    Map<Long, Long> netPenceByPeriod = new HashMap<>();
    ExecutorService exporter = Executors.newSingleThreadExecutor();
    try (ApiClient auditor = cluster.createApiClient(AccessRole.AUDITOR);
        TaskGroup<Map<String, Answer>> lookup = new TaskGroup<>()) {
      Queue<InstructionRecord> remaining =
          new ConcurrentLinkedQueue<>(checker.getOperatorHistory().instructions());
      for (int count = 0; count < LOOKUP_THREAD_COUNT; count++) {
        lookup.startTask(() -> fetchAnswers(remaining));
      }
      StatementClient client = new StatementClient(auditor);
      List<StatementSummary> summaries = waitForSettlement(client, checker);
      progress.accept("Exporting and verifying " + summaries.size() + " statements");
      List<Future<Path>> bundles =
          summaries.stream()
              .map(
                  summary -> exporter.submit(() -> exportBundle(client, summary, bundlesDirectory)))
              .toList();
      for (int i = 0; i < summaries.size(); i++) {
        StatementSummary summary = summaries.get(i);
        statements.add(
            reader.readBundle(bundles.get(i).get(), summary.equals(summaries.getLast())));
        netPenceByPeriod.put(summary.period(), Long.parseLong(summary.netPence()));
      }
      progress.accept("Checking the client histories");
      Map<String, Answer> finalAnswers = new HashMap<>();
      lookup.waitForResults().forEach(finalAnswers::putAll);
      ObjectNode report = checker.checkRun(reader.getJournal(), statements, finalAnswers);
      long startMillis = checker.getOperatorHistory().startNanos() / 1_000_000;
      reader.addFigures(startMillis, startMillis + workload.computeEndMillis(), report);
      long readingCount = Math.max(1, report.at("/readings/counted").asLong());
      return report
          .put(
              "bytes_per_reading", Math.round(1e3 * reader.getMeteringBytes() / readingCount) / 1e3)
          .put("net_pence", netPenceByPeriod.values().stream().mapToLong(Long::longValue).sum());
    } catch (ExecutionException e) {
      throw new IOException("an export failed: " + e.getCause(), e);
    } finally {
      exporter.shutdownNow();
    }
  }

  private static Path exportBundle(
      StatementClient client, StatementSummary summary, Path parentDirectory)
      throws IOException, InterruptedException {
    Path bundle = parentDirectory.resolve(summary.formatBundleName());
    return Polling.waitForValue(
        "bundle " + summary.formatBundleName(),
        () -> {
          client.exportBundle(summary.period(), summary.revision(), bundle);
          return Optional.of(bundle);
        });
  }

  /**
   * Waits until the period of the batteries' last event has a statement and all acknowledged
   * readings are counted. After a timeout, the checker reports whatever is missing.
   */
  private List<StatementSummary> waitForSettlement(StatementClient client, HistoryChecker checker)
      throws IOException, InterruptedException {
    ClusterSettings settings = options.settings();
    Map<Long, Long> expectedCounts = checker.countAcknowledgedReadings();
    long lastEntrySecond = checker.getLastEventSecond() + DELIVERY_RECORD_SECONDS;
    expectedCounts.putIfAbsent(
        Math.max(settings.settlementStartSecond(), lastEntrySecond - settings.closeGraceSeconds())
            / settings.periodSeconds(),
        0L);
    long lastPeriod =
        expectedCounts.keySet().stream().mapToLong(Long::longValue).max().orElseThrow();
    if ((lastPeriod + 1 - Collections.min(expectedCounts.keySet())) * settings.periodSeconds()
        >= TimeUnit.DAYS.toSeconds(1)) {
      Administration.requestRevisions(cluster);
    }
    long sealNanos =
        TimeUnit.SECONDS.toNanos(
            (lastPeriod + 1) * settings.periodSeconds() + settings.closeGraceSeconds());
    progress.accept(
        "Waiting "
            + Math.max(0, TimeUnit.NANOSECONDS.toSeconds(sealNanos - HistoryClock.getEpochNanos()))
            + " s for the last period to close");
    HistoryClock.sleepUntil(sealNanos);
    List<StatementSummary> summaries = List.of();
    long progressNanos = System.nanoTime();
    while (!expectedCounts.isEmpty()
        && System.nanoTime() - progressNanos
            < SETTLEMENT_TIMEOUT.plusSeconds(settings.periodSeconds()).toNanos()) {
      Thread.sleep(250);
      long previousCount = countRevisions(summaries, lastPeriod);
      summaries =
          Polling.waitForValue(
              "the list of statements", () -> Optional.of(client.listStatements()));
      if (countRevisions(summaries, lastPeriod) > previousCount) {
        progressNanos = System.nanoTime();
      }
      for (StatementSummary summary : summaries) {
        expectedCounts.computeIfPresent(
            summary.period(), (_, count) -> summary.readingsCounted() >= count ? null : count);
      }
    }
    return summaries;
  }

  private static long countRevisions(List<StatementSummary> summaries, long lastPeriod) {
    return summaries.stream().filter(summary -> summary.period() <= lastPeriod).count();
  }

  private Map<String, Answer> fetchAnswers(Queue<InstructionRecord> remaining)
      throws IOException, InterruptedException {
    Map<String, Answer> answers = new HashMap<>();
    try (OperatorConnection connection = new OperatorConnection(cluster)) {
      for (InstructionRecord record = remaining.poll(); record != null; record = remaining.poll()) {
        String id = record.instruction().instructionId();
        answers.put(
            id,
            Polling.waitForValue(
                "the outcome of " + id, () -> Optional.of(connection.fetchAnswer(id))));
      }
    }
    return answers;
  }
}
