package com.rubicell.loadtest.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Samples the node threads of the dispatch replicas each second, and keeps those of leaders. */
public final class LeaderThreadMonitor implements AutoCloseable {
  /** A node reports a task for up to this long. */
  static final long TASK_RETENTION_NANOS = SECONDS.toNanos(4);

  /** An interval, in the time of {@link HistoryClock}, at whose end {@code node} was a leader. */
  public record Sample(
      NodeId node, long startNanos, long endNanos, long cpuMillis, long maxTaskMillis) {}

  private final TaskGroup<List<Sample>> tasks = new TaskGroup<>();

  /** Each replica has its own task, so that a paused one delays no sample of another. */
  public LeaderThreadMonitor(LocalCluster cluster, long startNanos, long endNanos) {
    for (NodeId replica : cluster.getSettings().getDispatchReplicas()) {
      tasks.startTask(() -> sampleReplica(cluster, replica, startNanos, endNanos));
    }
  }

  /** Returns {@code busy_percent} and {@code max_task_ms} of the selected samples. */
  public ObjectNode summarizeSamples(Predicate<Sample> isSelected)
      throws IOException, InterruptedException {
    List<Sample> samples =
        tasks.waitForResults().stream().flatMap(List::stream).filter(isSelected).toList();
    ObjectNode summary = JsonNodeFactory.instance.objectNode();
    if (samples.isEmpty()) {
      return summary;
    }
    double elapsedMillis =
        samples.stream().mapToLong(sample -> sample.endNanos() - sample.startNanos()).sum() / 1e6;
    long cpuMillis = samples.stream().mapToLong(Sample::cpuMillis).sum();
    return summary
        .put("busy_percent", Math.round(1000 * cpuMillis / elapsedMillis) / 10.0)
        .put("max_task_ms", samples.stream().mapToLong(Sample::maxTaskMillis).max().orElseThrow());
  }

  @Override
  public void close() {
    tasks.close();
  }

  private static List<Sample> sampleReplica(
      LocalCluster cluster, NodeId replica, long startNanos, long endNanos)
      throws InterruptedException {
    List<Sample> samples = new ArrayList<>();
    long previousNanos = 0;
    long previousCpuMillis = Long.MAX_VALUE;
    for (long dueNanos = startNanos; dueNanos <= endNanos; ) {
      HistoryClock.sleepUntil(dueNanos);
      JsonNode status = cluster.fetchStatus(List.of(replica)).getReport(replica);
      long nowNanos = HistoryClock.getEpochNanos();
      dueNanos = nowNanos + SECONDS.toNanos(1);
      JsonNode thread = status.path("node_thread");
      if (thread.isMissingNode()) {
        continue;
      }
      long cpuMillis = thread.path("cpu_ms").asLong();
      // The CPU time falls at a restart.
      if (cpuMillis >= previousCpuMillis && status.path("role").asText().equals("leader")) {
        samples.add(
            new Sample(
                replica,
                previousNanos,
                nowNanos,
                cpuMillis - previousCpuMillis,
                thread.path("max_task_ms").asLong()));
      }
      previousNanos = nowNanos;
      previousCpuMillis = cpuMillis;
    }
    return samples;
  }
}
