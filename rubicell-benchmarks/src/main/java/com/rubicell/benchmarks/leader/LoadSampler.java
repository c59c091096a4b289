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
import java.util.stream.Stream;

/** Samples the CPU time of the replicas' threads once a second, from Linux's statistics. */
final class LoadSampler {
  private static final Map<String, String> GROUP_BY_PREFIX =
      Map.of("node", "node", "links", "links", "report", "worker", "Z", "gc", "Fork", "split");

  private record NodeThreadLoad(long cpuMillis, long maxTaskMillis) {}

  private final LocalCluster cluster;
  private final Map<String, Long> previousNanosByKey = new TreeMap<>();
  private final List<NodeThreadLoad> nodeThreadLoads = new ArrayList<>();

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
    long maxTaskMillis =
        cluster
            .fetchStatus(List.of(leader))
            .getReport(leader)
            .at("/node_thread/max_task_ms")
            .asLong();
    nodeThreadLoads.add(new NodeThreadLoad(millisByGroup.getOrDefault("node", 0L), maxTaskMillis));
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
    List<NodeThreadLoad> loads = nodeThreadLoads.subList(startIndex, endIndex);
    return String.format(
        Locale.ROOT,
        "busy_percent=%.0f max_task_ms=%d",
        loads.stream().mapToLong(NodeThreadLoad::cpuMillis).average().orElse(0) / 10,
        loads.stream().mapToLong(NodeThreadLoad::maxTaskMillis).max().orElse(0));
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

  private long computeDeltaMillis(String key, long totalNanos) {
    Long previousNanos = previousNanosByKey.put(key, totalNanos);
    return previousNanos == null ? 0 : (totalNanos - previousNanos) / 1_000_000;
  }
}
