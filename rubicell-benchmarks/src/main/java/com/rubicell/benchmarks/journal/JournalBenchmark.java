package com.rubicell.benchmarks.journal;

import com.rubicell.benchmarks.journal.BenchmarkedLog.Implementation;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs Rubicell's journal, SOFAJRaft and the {@link RooflineLog} alternately, one process per
 * replica on loopback, with the same JVM options and the kernel's default thread scheduling.
 * Latency runs from an entry's scheduled time until the leader has applied it.
 */
@Command(
    name = "journal-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Compare commit latency and failover time with SOFAJRaft, both with fsync.")
public final class JournalBenchmark implements Callable<Integer> {
  private static final Duration START_AND_WARM_UP = Duration.ofSeconds(12);
  private static final Duration PAUSE = Duration.ofSeconds(2);

  @Option(names = "--implementations", split = ",", description = "The logs to run.")
  private List<Implementation> implementations = List.of(Implementation.values());

  @Option(names = "--replicas", description = "Replica count.")
  private int replicaCount = 3;

  @Option(names = "--repeats", description = "Runs of each log.")
  private int repeatCount = 3;

  @Option(names = "--seconds", description = "Measured time of each run.")
  private int durationSeconds = 30;

  @Option(names = "--rate", description = "Appends per second.")
  private int appendsPerSecond = 33;

  @Option(names = "--payload-bytes", description = "Size of each entry.")
  private int payloadBytes = 10 << 10;

  @Option(names = "--pause-leader", description = "Stop the leader for 2 s of every 4 s.")
  private boolean pausesLeader;

  @Option(names = "--tls", description = "Use mutual TLS for Rubicell. SOFAJRaft stays plaintext.")
  private boolean usesTls;

  private record Commit(Process leader, long scheduledNanos, long completedNanos) {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new JournalBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterSettings settings =
        new ClusterSettings("benchmark", 1, replicaCount, 1, 3, 1800, 60, 60, 0, 250, 15, 60);
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      for (Implementation implementation : implementations) {
        Path directory = Files.createTempDirectory("journal-benchmark");
        try (LocalCluster cluster = LocalCluster.create(directory, settings, 1, 1, !usesTls)) {
          runImplementation(implementation, cluster.getDirectory());
        } finally {
          FileUtils.deleteDirectory(directory.toFile());
        }
      }
    }
    return 0;
  }

  private void runImplementation(Implementation implementation, ClusterDirectory cluster)
      throws IOException, InterruptedException {
    List<Commit> commits = Collections.synchronizedList(new ArrayList<>());
    List<ProcessHandle> processes = new ArrayList<>();
    long warmUpEndNanos = System.nanoTime() + START_AND_WARM_UP.toNanos();
    try {
      for (NodeId nodeId : cluster.getTopology().getNodes(NodeRole.DISPATCH)) {
        List<String> command =
            NodeProcesses.createJavaCommand(
                List.of("@" + cluster.getNodeDirectory(nodeId).resolve("jvm.options")),
                JournalBenchmarkNode.class.getName());
        Stream.of(
                implementation,
                cluster.root(),
                nodeId,
                warmUpEndNanos,
                appendsPerSecond,
                payloadBytes)
            .map(String::valueOf)
            .forEach(command::add);
        Process process =
            new ProcessBuilder(command).redirectError(cluster.getLogFile(nodeId).toFile()).start();
        processes.add(process.toHandle());
        Thread.ofPlatform().daemon().start(() -> collectCommits(process, commits));
      }
      Thread.sleep(START_AND_WARM_UP.plusSeconds(2));
      if (commits.isEmpty()) {
        throw new IOException(
            implementation
                + " committed nothing: "
                + Files.readString(cluster.getLogFile(NodeId.of(NodeRole.DISPATCH, 0))));
      }
      int warmUpCommitCount = commits.size();
      long startCpuNanos = sumCpuNanos(processes);
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(durationSeconds)) {
        if (pausesLeader) {
          ProcessHandle leader = commits.getLast().leader().toHandle();
          NodeProcesses.sendSignal(leader, "STOP");
          Thread.sleep(PAUSE);
          NodeProcesses.sendSignal(leader, "CONT");
        }
        Thread.sleep(PAUSE);
      }
      double coreCount =
          (double) (sumCpuNanos(processes) - startCpuNanos) / (System.nanoTime() - startNanos);
      printResult(
          implementation,
          List.copyOf(commits).stream()
              .skip(warmUpCommitCount - 1)
              .sorted(Comparator.comparingLong(Commit::completedNanos))
              .toList(),
          coreCount);
    } finally {
      NodeProcesses.stopProcesses(processes, Duration.ZERO);
    }
  }

  private static void collectCommits(Process process, List<Commit> commits) {
    process
        .inputReader(StandardCharsets.UTF_8)
        .lines()
        .filter(line -> line.startsWith(JournalBenchmarkNode.COMMIT_PREFIX))
        .map(line -> line.split(" ", -1))
        .forEach(
            fields ->
                commits.add(
                    new Commit(process, Long.parseLong(fields[1]), Long.parseLong(fields[2]))));
  }

  private static long sumCpuNanos(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  /** A failover is the time from the last commit of one leader to the first of the next. */
  private static void printResult(
      Implementation implementation, List<Commit> commits, double coreCount) {
    double[] latencyMillis =
        commits.stream()
            .mapToDouble(commit -> (commit.completedNanos() - commit.scheduledNanos()) / 1e6)
            .sorted()
            .toArray();
    // A resumed leader can still report an entry that was committed before its pause.
    List<Commit> timelyCommits =
        commits.stream()
            .filter(commit -> commit.completedNanos() - commit.scheduledNanos() < PAUSE.toNanos())
            .toList();
    List<Long> failoverMillis =
        IntStream.range(1, timelyCommits.size())
            .filter(i -> !timelyCommits.get(i).leader().equals(timelyCommits.get(i - 1).leader()))
            .mapToObj(
                i ->
                    TimeUnit.NANOSECONDS.toMillis(
                        timelyCommits.get(i).completedNanos()
                            - timelyCommits.get(i - 1).completedNanos()))
            .toList();
    System.out.printf(
        Locale.ROOT,
        "%-9s commits=%d p50_ms=%.2f p99_ms=%.2f max_ms=%.2f cores=%.2f failover_ms=%s%n",
        implementation,
        latencyMillis.length,
        latencyMillis[latencyMillis.length / 2],
        latencyMillis[(int) (latencyMillis.length * 0.99)],
        latencyMillis[latencyMillis.length - 1],
        coreCount,
        failoverMillis);
  }
}
