package com.rubicell.benchmarks.leader;

import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Samples the CPU time of the replicas' threads once a second, from Linux's statistics. */
final class LoadSampler {
  private static final Map<String, String> GROUP_BY_PREFIX =
      Map.of(
          "node",
          "node",
          "links",
          "links",
          "report",
          "worker",
          "Z",
          "gc",
          "Fork",
          "split",
          "C1",
          "compiler",
          "C2",
          "compiler");

  private record Sample(
      Map<String, Long> valueByGroup, long maxTaskMillis, long residentMegabytes) {}

  private final LocalCluster cluster;
  private final Map<String, Long> previousTotalByKey = new TreeMap<>();
  private final List<Sample> samples = new ArrayList<>();

  LoadSampler(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Describes the time since the last call, in milliseconds of CPU time. {@code node_wait} is the
   * time for which the leader's node thread waited for a CPU.
   */
  String sampleLoad(NodeId leader) throws IOException {
    Map<String, Long> millisByGroup = new TreeMap<>();
    long residentMegabytes = 0;
    for (Map.Entry<NodeId, ProcessHandle> process : cluster.getProcesses().entrySet()) {
      Path processDirectory = Path.of("/proc", Long.toString(process.getValue().pid()));
      boolean isLeader = process.getKey().equals(leader);
      try (Stream<Path> tasks = Files.list(processDirectory.resolve("task"))) {
        tasks.forEach(task -> addThread(task, isLeader, millisByGroup));
      }
      if (isLeader) {
        String pageCount = Files.readString(processDirectory.resolve("statm")).split(" ", -1)[1];
        residentMegabytes = Long.parseLong(pageCount) / 256;
      }
    }
    long benchmarkNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    millisByGroup.put("benchmark", computeDeltaMillis("benchmark", benchmarkNanos));
    millisByGroup.put("packets", computeDelta("packets", countTcpSegments()));
    long maxTaskMillis =
        cluster
            .fetchStatus(List.of(leader))
            .getReport(leader)
            .at("/node_thread/max_task_ms")
            .asLong();
    samples.add(new Sample(millisByGroup, maxTaskMillis, residentMegabytes));
    return String.format(
        Locale.ROOT,
        "leader=%s %s max_task_ms=%d rss_mb=%d",
        leader,
        millisByGroup.toString().replaceAll("[{},]", ""),
        maxTaskMillis,
        residentMegabytes);
  }

  /** Summarizes a range of the samples. A sample's longest task may be up to 4 s old. */
  String describeNodeThread(int startIndex, int endIndex) {
    List<Sample> selected = samples.subList(startIndex, endIndex);
    ToDoubleFunction<String> mean =
        group ->
            selected.stream()
                .mapToLong(sample -> sample.valueByGroup().getOrDefault(group, 0L))
                .average()
                .orElse(0);
    return String.format(
        Locale.ROOT,
        "busy_percent=%.0f max_task_ms=%d node_wait=%.0f links=%.0f worker=%.0f compiler=%.0f gc=%.0f followers=%.0f packets=%.0f rss_mb=%d",
        mean.applyAsDouble("node") / 10,
        selected.stream().mapToLong(Sample::maxTaskMillis).max().orElse(0),
        mean.applyAsDouble("node_wait"),
        mean.applyAsDouble("links"),
        mean.applyAsDouble("worker"),
        mean.applyAsDouble("compiler"),
        mean.applyAsDouble("gc"),
        mean.applyAsDouble("followers"),
        mean.applyAsDouble("packets"),
        selected.getLast().residentMegabytes());
  }

  private void addThread(Path task, boolean isLeader, Map<String, Long> millisByGroup) {
    try {
      String name = Files.readString(task.resolve("comm"));
      String[] fields = Files.readString(task.resolve("schedstat")).split(" ", -1);
      String group =
          GROUP_BY_PREFIX.entrySet().stream()
              .filter(entry -> name.startsWith(entry.getKey()))
              .map(Map.Entry::getValue)
              .findAny()
              .orElse("other");
      long cpuMillis = computeDeltaMillis(task + "/cpu", Long.parseLong(fields[0]));
      long waitMillis = computeDeltaMillis(task + "/wait", Long.parseLong(fields[1]));
      millisByGroup.merge(isLeader ? group : "followers", cpuMillis, Long::sum);
      if (isLeader && group.equals("node")) {
        millisByGroup.put("node_wait", waitMillis);
      }
    } catch (IOException expected) {
      // The thread has ended.
    }
  }

  /** Returns the segments that were sent in this network namespace. */
  private static long countTcpSegments() throws IOException {
    List<List<String>> rows =
        Files.readAllLines(Path.of("/proc/net/snmp")).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ", -1)))
            .toList();
    return Long.parseLong(rows.get(1).get(rows.get(0).indexOf("OutSegs")));
  }

  private long computeDeltaMillis(String key, long totalNanos) {
    return computeDelta(key, totalNanos) / 1_000_000;
  }

  private long computeDelta(String key, long total) {
    Long previousTotal = previousTotalByKey.put(key, total);
    return previousTotal == null ? 0 : total - previousTotal;
  }
}
