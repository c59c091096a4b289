package com.rubicell.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.bench.Administration;
import com.rubicell.loadtest.bench.AuditorRun;
import com.rubicell.loadtest.bench.FaultFigures;
import com.rubicell.loadtest.bench.FleetRun;
import com.rubicell.loadtest.bench.OperatorRun;
import com.rubicell.loadtest.check.CheckOptions;
import com.rubicell.loadtest.check.HistoryChecker;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.OperatorHistory;
import com.rubicell.loadtest.workload.AcceptanceReplay;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadDirectory;
import com.rubicell.node.SoftHeapLimit;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.scheduling.ThreadScheduler;
import com.rubicell.protocol.NodeId;
import com.rubicell.settlement.market.AcceptanceCsv;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parts of a benchmark as separate commands, for any cluster and any number of hosts. */
@Command(name = "simulate", description = "Run one part of a benchmark against any cluster.")
public final class SimulateCommand {
  /** When a simulated client starts, and where it records. */
  static final class RecordingOptions {
    @Option(
        names = "--history",
        required = true,
        paramLabel = "DIR",
        description = "Write the history here.")
    private Path historyDirectory = Path.of("");

    @Option(
        names = "--start-at",
        paramLabel = "TIME",
        description =
            "The time of offset 0 in all parts, such as 2027-01-31T17:30:00Z (default: when ready).")
    private Optional<Instant> startTime = Optional.empty();
  }

  /** The cluster and workload that all parts of a run share. */
  static final class RunOptions {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Option(
        names = "--workload",
        required = true,
        paramLabel = "DIR",
        description = "Workload directory.")
    private Path workloadDirectory = Path.of("");

    ClusterDirectory openCluster() throws IOException {
      return cluster.open();
    }

    Workload readWorkload() throws IOException {
      return WorkloadDirectory.readWorkload(workloadDirectory);
    }
  }

  @Command(name = "workload", description = "Write a workload directory.")
  void writeWorkload(
      @Mixin WorkloadOptions options,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "DIR",
              description = "The directory to write.")
          Path outputDirectory)
      throws IOException {
    WorkloadDirectory.writeWorkload(options.loadWorkload(), outputDirectory);
  }

  @Command(
      name = "acceptances",
      description = "Write a workload directory that replays GB bid-offer acceptances.")
  void writeAcceptanceWorkload(
      @Parameters(
              index = "0",
              paramLabel = "ACCEPTANCES",
              description = "CSV of acceptance levels.")
          Path acceptancesFile,
      @Parameters(index = "1", paramLabel = "BASELINES", description = "CSV of baselines.")
          Path baselinesFile,
      @Option(
              names = "--from",
              required = true,
              paramLabel = "TIME",
              description = "The first issue time.")
          Instant from,
      @Option(
              names = "--speed",
              paramLabel = "N",
              defaultValue = "120",
              description = "Time compression (default: 120).")
          int speed,
      @Option(
              names = "--duration-s",
              paramLabel = "N",
              defaultValue = "60",
              description = "Replayed length (default: 60).")
          int durationSeconds,
      @Option(
              names = "--batteries-per-unit",
              paramLabel = "N",
              defaultValue = "50",
              description = "Region size (default: 50).")
          int batteriesPerUnit,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "DIR",
              description = "The directory to write.")
          Path outputDirectory)
      throws IOException {
    WorkloadDirectory.writeWorkload(
        new AcceptanceReplay(from, speed, durationSeconds, batteriesPerUnit)
            .createWorkload(
                AcceptanceCsv.parseAcceptances(
                    Files.readAllBytes(acceptancesFile), Files.readAllBytes(baselinesFile))),
        outputDirectory);
  }

  @Command(
      name = "enrol",
      description = "Enrol a workload's fleet from the cluster's settlement_start.")
  void enrolFleet(@Mixin RunOptions run) throws IOException, InterruptedException {
    Administration.enrolFleet(run.openCluster(), run.readWorkload().fleet());
  }

  @Command(
      name = "fleet",
      description = "Simulate a workload's batteries and record their history.")
  void simulateFleet(
      @Mixin RunOptions run,
      @Mixin RecordingOptions recording,
      @Option(
              names = "--start-from-stdin",
              description = "Read --start-at from standard input, and exit when that closes.")
          boolean usesStandardInput,
      @Option(
              names = "--parts",
              paramLabel = "N",
              defaultValue = "1",
              description = "The number of processes that share the fleet.")
          int partCount,
      @Option(
              names = "--part",
              paramLabel = "I",
              defaultValue = "0",
              description = "This process's index, from 0.")
          int partIndex,
      @Option(
              names = "--threads",
              paramLabel = "N",
              defaultValue = "2",
              description = "Event loops (default: 2).")
          int threadCount,
      @Option(
              names = "--gateway",
              paramLabel = "NODE",
              description = "Connect only to this gateway, as a site of its own; repeatable.")
          @Nullable List<String> gatewayNames,
      @Mixin FieldOptions fieldOptions)
      throws IOException, InterruptedException {
    CompletableFuture<Optional<Instant>> start =
        usesStandardInput
            ? readStartTime()
            : CompletableFuture.completedFuture(recording.startTime);
    List<NodeId> gateways =
        gatewayNames == null ? List.of() : gatewayNames.stream().map(NodeId::parse).toList();
    var options =
        new FleetRun.Options(
            partIndex, partCount, threadCount, gateways, fieldOptions.createConditions());
    long remainingCount;
    try (FleetRun fleet =
        new FleetRun(run.openCluster(), run.readWorkload(), recording.historyDirectory, options)) {
      ThreadScheduler.startForFleet();
      SoftHeapLimit.startAdjusting();
      fleet.waitUntilConnected();
      IO.println(FleetRun.READY_LINE);
      remainingCount = fleet.replayWorkload(toEpochNanos(start.join().orElseGet(Instant::now)));
    }
    // The history is complete only now.
    IO.println("finished with " + remainingCount + " unacknowledged readings");
  }

  @Command(
      name = "operator",
      description = "Submit a workload's instructions and record the answers.")
  void simulateOperator(
      @Mixin RunOptions run,
      @Mixin RecordingOptions recording,
      @Option(
              names = "--warm-up-s",
              paramLabel = "N",
              defaultValue = "0",
              description = "Unmeasured load before offset 0.")
          int warmUpSeconds)
      throws IOException, InterruptedException {
    ThreadScheduler.startForOperator();
    var operator = new OperatorRun(run.openCluster(), run.readWorkload(), new ProgressLog());
    Instant earliestStart = Instant.now().plusSeconds(warmUpSeconds + 2L);
    Instant start = recording.startTime.orElse(earliestStart);
    if (start.isBefore(earliestStart)) {
      throw new IllegalArgumentException(
          "--start-at must be after " + earliestStart + ", but was " + start);
    }
    OperatorHistory history =
        operator.replayWorkload(toEpochNanos(start), warmUpSeconds, recording.historyDirectory);
    ObjectNode summary =
        HistoryChecker.summarizeAnswers(
            history.instructions().stream().filter(InstructionRecord::isMeasured).toList());
    Files.writeString(
        recording.historyDirectory.resolve("operator-summary.json"), summary.toPrettyString());
    IO.println(summary);
  }

  @Command(
      name = "check",
      description = "Export and verify all statements, and check the histories against them.")
  int checkHistories(
      @Mixin RunOptions run,
      @Mixin ReportOption reportOption,
      @Option(
              names = "--history",
              required = true,
              paramLabel = "DIR",
              description = "The histories of all parts.")
          Path historyDirectory,
      @Option(
              names = "--bundles",
              required = true,
              paramLabel = "DIR",
              description = "Export bundles here.")
          Path bundlesDirectory,
      @Option(
              names = "--clock-error-ms",
              paramLabel = "N",
              defaultValue = "0",
              description = "The largest clock difference between the simulators' hosts.")
          int clockErrorMillis,
      @Option(names = "--no-link-delay", description = "The fleet ran with --no-link-delay.")
          boolean ignoresLinkDelay)
      throws IOException, InterruptedException {
    ClusterDirectory cluster = run.openCluster();
    var options =
        new CheckOptions(
            cluster.configuration().getSettings(), !ignoresLinkDelay, clockErrorMillis);
    Workload workload = run.readWorkload();
    return reportOption.writeReport(
        new AuditorRun(cluster, workload, options, new ProgressLog())
            .auditRun(historyDirectory, bundlesDirectory)
            .set("faults", FaultFigures.summarizeScheduledFaults(workload, historyDirectory)));
  }

  /** Standard input closes when the parent process dies, even from SIGKILL. */
  private static CompletableFuture<Optional<Instant>> readStartTime() {
    CompletableFuture<String> firstLine = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              for (String line = IO.readln(); line != null; line = IO.readln()) {
                firstLine.complete(line);
              }
              Runtime.getRuntime().halt(1);
            });
    return firstLine.thenApply(line -> Optional.of(Instant.parse(line)));
  }

  private static long toEpochNanos(Instant time) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, time);
  }
}
