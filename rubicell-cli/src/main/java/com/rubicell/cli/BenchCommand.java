package com.rubicell.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.bench.Benchmark;
import com.rubicell.loadtest.bench.BenchmarkOptions;
import com.rubicell.loadtest.bench.RunDirectory;
import com.rubicell.loadtest.workload.NamedWorkload;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.node.scheduling.ThreadScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a workload on a fresh local cluster. */
@Command(
    name = "bench",
    description = "Run a workload on a fresh local cluster, check it and report its figures.")
public final class BenchCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private FieldOptions fieldOptions = new FieldOptions();
  @Mixin private ReportOption reportOption = new ReportOption();

  @Option(
      names = "--period-s",
      paramLabel = "N",
      description = "The settlement period (default: 30).")
  private int periodSeconds = 30;

  @Option(
      names = "--warm-up-s",
      paramLabel = "N",
      description = "Unmeasured load before offset 0 (default: 15).")
  private int warmUpSeconds = 15;

  @Option(names = "--plaintext", description = "Run without TLS.")
  private boolean isPlaintext;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "The number of gateways (default: by fleet size).")
  private int gatewayCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The number of metering shards (default: by fleet size).")
  private int shardCount;

  @Option(
      names = "--election-timeout-ms",
      paramLabel = "N",
      description = "Replaces the cluster's default.")
  private int electionTimeoutMillis;

  @Option(
      names = "--keep",
      paramLabel = "DIR",
      description = "Keep bundles, keys, histories and logs in this empty directory.")
  private @Nullable Path keepDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = workloadOptions.loadWorkload();
    NamedWorkload.findByLabel(workloadOptions.getName()).ifPresent(fieldOptions::applyDefaults);
    var options =
        new BenchmarkOptions(
            periodSeconds,
            warmUpSeconds,
            isPlaintext,
            fieldOptions.createConditions().hasLinkDelay(),
            fieldOptions.formatArguments(),
            gatewayCount,
            shardCount,
            electionTimeoutMillis);
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("workload", workloadOptions.getName())
            .put("seed", workloadOptions.getSeed())
            .put("batteries", workload.fleet().size())
            .put("connections", workload.listConnectionRows().length)
            .put("tls", !isPlaintext);
    fieldOptions.addToReport(report);
    Path root =
        keepDirectory == null
            ? Files.createTempDirectory("rubicell-bench-")
            : keepDirectory.toAbsolutePath();
    var progress = new ProgressLog();
    progress.accept("Files and logs are in " + root);
    try (Benchmark benchmark = new Benchmark(workload, options, new RunDirectory(root), progress)) {
      ThreadScheduler.startForOperator();
      report.setAll(benchmark.runWorkload());
    }
    int exitStatus = reportOption.writeReport(report);
    if (exitStatus == 0 && keepDirectory == null) {
      PathUtils.deleteDirectory(root);
    }
    return exitStatus;
  }
}
