package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.loadtest.bench.Benchmark;
import com.rubicell.loadtest.bench.BenchmarkOptions;
import com.rubicell.loadtest.bench.ContinuousLoad;
import com.rubicell.loadtest.bench.RunDirectory;
import com.rubicell.loadtest.workload.NamedWorkload;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.scheduling.ThreadScheduler;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the main job at a scale that two cores can carry. */
@Command(
    name = "demo",
    description =
        "Start a cluster and a simulated fleet, dispatch through a leader pause, settle and verify.")
public final class DemoCommand implements Callable<Integer> {
  private static final int BATTERY_COUNT = 400;
  private static final int INSTRUCTIONS_PER_MINUTE = 600;
  private static final int DURATION_SECONDS = 20;
  private static final BenchmarkOptions OPTIONS =
      new BenchmarkOptions(10, 6, false, true, List.of("--household-model=field"), 2, 2, 0);

  /** Its backlog reaches into closed periods, which therefore get corrections. */
  private static final Outage OUTAGE = new Outage(3_000, List.of(), 3_000, 40, 20, 10, true);

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "An empty directory for the cluster and its statements (default: a new temporary directory).")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--keep-running",
      description = "Afterwards, keep the cluster and the fleet running until Ctrl-C.")
  private boolean keepsRunning;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var directory =
        new RunDirectory(
            dataDirectory == null
                ? Files.createTempDirectory("rubicell-demo-")
                : dataDirectory.toAbsolutePath());
    long seed = ThreadLocalRandom.current().nextLong();
    var generatorOptions =
        NamedWorkload.LEADER_PAUSE.createOptions(
            BATTERY_COUNT, INSTRUCTIONS_PER_MINUTE, DURATION_SECONDS, seed);
    Workload workload =
        NamedWorkload.LEADER_PAUSE.generateWorkload(generatorOptions).addEvents(List.of(OUTAGE));
    try (Benchmark benchmark = new Benchmark(workload, OPTIONS, directory, new ProgressLog())) {
      ThreadScheduler.startForOperator();
      JsonNode report = benchmark.runWorkload();
      printSummary(report, (int) generatorOptions.bursts().size().maximum(), directory);
      int exitStatus = ReportOption.reportFailures(report);
      ClusterDirectory cluster = benchmark.getCluster().getDirectory();
      if (exitStatus == 0) {
        printConsoleAddress(cluster);
      }
      if (keepsRunning && exitStatus == 0) {
        IO.println(
            "Running until Ctrl-C at "
                + cluster.getApiEndpoints().getFirst()
                + "; other commands take --cluster "
                + cluster.root());
        ContinuousLoad.runLoad(cluster, workload);
      }
      return exitStatus;
    }
  }

  private void printConsoleAddress(ClusterDirectory cluster) throws IOException {
    try (ApiClient client = cluster.createApiClient(AccessRole.OPERATOR)) {
      JsonNode link = ConsoleCommand.requestLink(client);
      if (!keepsRunning) {
        IO.println(
            "Console: "
                + link.path("url").asText()
                + " stops now; --keep-running keeps it up and prints a login link");
        return;
      }
      System.out.printf(
          """

          Console       %s (a browser warns about its certificate; see docs/console.md)
          Login link    %s
          Another link  bin/rubicell console --role operator --cluster %s
          """,
          link.path("url").asText(), link.path("login_url").asText(), cluster.root());
    }
  }

  private static void printSummary(JsonNode report, int burstSize, RunDirectory directory) {
    System.out.printf(
        Locale.ROOT,
        """

        Instructions  %d submitted in bursts of %d, %d accepted, %d refused%s
        Latency       acknowledged in %.0f ms (p50), %.0f ms (p99), over simulated field links
        Homes         a battery without a setpoint serves its home; on average %.0f%% followed one
        Leader pause  %s stopped for 2 s; the slowest acknowledgement around it took %.0f ms
        Readings      %,d acknowledged, %,d counted
        Statements    %d signed, of which %d corrections; net total GBP %s
        Verification  %d of %d reproduced offline
        Promises      %d violations in the client histories
        Files         %s

        To verify again: bin/rubicell verify %s --trust %s
        """,
        report.at("/instructions/submitted").asInt(),
        burstSize,
        report.at("/instructions/accepted").asInt(),
        report.at("/instructions/refused").asInt(),
        report.path("refusals").isEmpty() ? "" : " " + report.path("refusals"),
        report.at("/ack_ms/p50").asDouble(),
        report.at("/ack_ms/p99").asDouble(),
        report.path("held_percent").asDouble(),
        report.at("/faults/0/nodes/0").asText(),
        report.at("/faults/0/ack_ms/max").asDouble(),
        report.at("/readings/acknowledged").asLong(),
        report.at("/readings/counted").asLong(),
        report.at("/statements/published").asInt(),
        report.at("/statements/corrections").asInt(),
        BigDecimal.valueOf(report.path("net_pence").asLong(), 2),
        report.at("/statements/verified").asInt(),
        report.at("/statements/published").asInt(),
        report.path("violations").asLong(),
        directory.root(),
        directory.getBundles(),
        directory.getTrustFile());
  }
}
