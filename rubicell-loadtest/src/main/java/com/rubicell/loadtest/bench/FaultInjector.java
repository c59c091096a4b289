package com.rubicell.loadtest.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.rubicell.configuration.Topology;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.workload.WorkloadEvent.Fault;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultKind;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultParameters;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Applies faults to the processes and disks of a local cluster. Faults may overlap in time. */
final class FaultInjector {
  /** A fault, the nodes that it affected, and its actual interval in epoch nanoseconds. */
  record InjectedFault(Fault fault, List<NodeId> nodes, long startNanos, long endNanos) {}

  /** Targets are resolved this early, so that the status queries do not delay the fault. */
  private static final long RESOLUTION_LEAD_NANOS = MILLISECONDS.toNanos(250);

  private static final int RECONNECTED_PERCENT = 99;

  private final LocalCluster cluster;
  private final Path diskCopyDirectory;
  private final Consumer<String> progress;
  private final Set<NodeId> faultyNodes = ConcurrentHashMap.newKeySet();

  FaultInjector(LocalCluster cluster, Path diskCopyDirectory, Consumer<String> progress) {
    this.cluster = cluster;
    this.diskCopyDirectory = diskCopyDirectory;
    this.progress = progress;
  }

  /** Copies each node's disk, while the node is paused, if one of {@code faults} restores it. */
  void copyDisks(List<Fault> faults) throws IOException, InterruptedException {
    if (faults.stream().noneMatch(fault -> fault.kind() == FaultKind.ROLLBACK_DISK)) {
      return;
    }
    for (NodeId node : cluster.getNodes()) {
      cluster.pauseNode(node);
      PathUtils.copyDirectory(
          cluster.getDirectory().getDataDirectory(node),
          Files.createDirectories(getDiskCopy(node)));
      cluster.resumeNode(node);
    }
  }

  /** Waits for the fault's offset after {@code workloadStartNanos}, applies it and ends it. */
  InjectedFault injectFault(Fault fault, long workloadStartNanos)
      throws IOException, InterruptedException {
    long scheduledNanos = workloadStartNanos + MILLISECONDS.toNanos(fault.offsetMillis());
    HistoryClock.sleepUntil(scheduledNanos - RESOLUTION_LEAD_NANOS);
    List<NodeId> nodes = reserveNodes(fault);
    HistoryClock.sleepUntil(scheduledNanos);
    long startNanos = HistoryClock.getEpochNanos();
    if (fault.kind() == FaultKind.KILL && !fault.target().isSingleNode()) {
      Map<NodeId, ProcessHandle> processes = cluster.getProcesses();
      processes.keySet().retainAll(nodes);
      processes.values().forEach(ProcessHandle::destroyForcibly);
    }
    for (NodeId node : nodes) {
      startFault(fault, node);
    }
    long fullEffectNanos =
        fault.kind() == FaultKind.DELAY ? increaseDelay(fault.parameters(), nodes) : startNanos;
    progress.accept(
        "Fault: "
            + fault.getLabel()
            + (nodes.size() == 1 ? " " + nodes : "")
            + " for "
            + fault.durationMillis()
            + " ms");
    HistoryClock.sleepUntil(fullEffectNanos + MILLISECONDS.toNanos(fault.durationMillis()));
    for (NodeId node : nodes) {
      endFault(fault, node);
      faultyNodes.remove(node);
    }
    return new InjectedFault(fault, nodes, startNanos, HistoryClock.getEpochNanos());
  }

  /** Adds a step of delay each second, and returns the time at which the last one was added. */
  private long increaseDelay(FaultParameters parameters, List<NodeId> nodes)
      throws IOException, InterruptedException {
    long stepNanos = HistoryClock.getEpochNanos() - SECONDS.toNanos(1);
    int delayMillis = 0;
    while (delayMillis < parameters.delayMillis()) {
      stepNanos += SECONDS.toNanos(1);
      HistoryClock.sleepUntil(stepNanos);
      delayMillis = Math.min(parameters.delayMillis(), delayMillis + parameters.delayStepMillis());
      for (NodeId node : nodes) {
        cluster.delayNode(node, delayMillis);
      }
    }
    return stepNanos;
  }

  private void startFault(Fault fault, NodeId node) throws IOException, InterruptedException {
    switch (fault.kind()) {
      case PAUSE -> cluster.pauseNode(node);
      case PARTITION -> cluster.partitionNode(node, fault.parameters().partitionedRoles());
      case DELAY -> {} // increaseDelay changes all nodes together.
      case CLOCK_OFFSET -> cluster.offsetWallClock(node, fault.parameters().clockOffsetMillis());
      case KILL -> cluster.killNode(node);
      case ROLLING_RESTART -> {
        long connectionCount = countConnections();
        cluster.stopNode(node);
        cluster.startNode(node);
        Polling.waitForValue(
            node + " to be ready",
            () -> Optional.of(node).filter(cluster.fetchStatus(List.of(node))::isReady));
        Polling.waitForValue(
            "the fleet to reconnect",
            () ->
                Optional.of(node)
                    .filter(
                        _ -> countConnections() >= connectionCount * RECONNECTED_PERCENT / 100));
        Thread.sleep(fault.durationMillis());
      }
      case WIPE_DISK -> {
        cluster.killNode(node);
        cluster.wipeDisk(node);
      }
      case ROLLBACK_DISK -> {
        cluster.killNode(node);
        cluster.wipeDisk(node);
        PathUtils.copyDirectory(getDiskCopy(node), cluster.getDirectory().getDataDirectory(node));
      }
      case CORRUPT_DISK -> {
        cluster.killNode(node);
        corruptSegment(cluster.getDirectory().getDataDirectory(node));
      }
    }
  }

  private long countConnections() {
    return cluster
        .fetchStatus(cluster.getDirectory().getTopology().getNodes(NodeRole.GATEWAY))
        .reports()
        .values()
        .stream()
        .mapToLong(report -> report.path("connections").asLong())
        .sum();
  }

  private void endFault(Fault fault, NodeId node) throws IOException, InterruptedException {
    switch (fault.kind()) {
      case PAUSE -> cluster.resumeNode(node);
      case ROLLING_RESTART -> {}
      case PARTITION, CLOCK_OFFSET, DELAY -> cluster.healNode(node);
      case KILL, WIPE_DISK, ROLLBACK_DISK, CORRUPT_DISK -> cluster.startNode(node);
    }
  }

  /** Waits until the target has a ready node that no other fault affects. */
  private List<NodeId> reserveNodes(Fault fault) throws IOException, InterruptedException {
    return Polling.waitForValue(
        "a target for " + fault.getLabel(),
        () -> {
          synchronized (this) {
            List<NodeId> nodes = findNodes(fault);
            faultyNodes.addAll(nodes);
            return Optional.of(nodes).filter(found -> !found.isEmpty());
          }
        });
  }

  private List<NodeId> findNodes(Fault fault) {
    // The offset selects among equivalent nodes, so that successive faults affect different ones.
    int selector = (int) fault.offsetMillis();
    int meteringJournalId =
        JournalIds.forShard(selector % cluster.getSettings().meteringShardCount());
    List<NodeId> candidates =
        switch (fault.target()) {
          case DISPATCH_LEADER -> findReplicas(JournalIds.DISPATCH, true);
          case DISPATCH_FOLLOWER -> findReplicas(JournalIds.DISPATCH, false);
          case METERING_LEADER -> findReplicas(meteringJournalId, true);
          case METERING_FOLLOWER -> findReplicas(meteringJournalId, false);
          case GATEWAY -> listUnaffectedNodes(NodeRole.GATEWAY);
          case API -> listUnaffectedNodes(NodeRole.API);
          case SETTLER -> listUnaffectedNodes(NodeRole.SETTLER);
          case SITE -> faultyNodes.isEmpty() ? findLeaderSiteNodes() : List.of();
          case ALL -> faultyNodes.isEmpty() ? cluster.getNodes() : List.of();
        };
    return candidates.isEmpty() || !fault.target().isSingleNode()
        ? candidates
        : List.of(candidates.get(selector % candidates.size()));
  }

  private List<NodeId> findLeaderSiteNodes() {
    Topology topology = cluster.getDirectory().getTopology();
    return findReplicas(JournalIds.DISPATCH, true).stream()
        .findFirst()
        .flatMap(topology::findSite)
        .map(topology::getSiteNodes)
        .orElse(List.of());
  }

  private List<NodeId> findReplicas(int journalId, boolean isLeader) {
    List<NodeId> replicas =
        removeFaultyNodes(JournalIds.getReplicas(cluster.getSettings(), journalId));
    return cluster
        .fetchStatus(replicas)
        .findLeader(replicas)
        .map(leader -> replicas.stream().filter(node -> node.equals(leader) == isLeader).toList())
        .orElse(List.of());
  }

  private List<NodeId> listUnaffectedNodes(NodeRole role) {
    return removeFaultyNodes(cluster.getDirectory().getTopology().getNodes(role));
  }

  private List<NodeId> removeFaultyNodes(List<NodeId> nodes) {
    return nodes.stream().filter(node -> !faultyNodes.contains(node)).toList();
  }

  private Path getDiskCopy(NodeId node) {
    return diskCopyDirectory.resolve(node.toString());
  }

  /** Inverts the middle byte of the written part of the newest segment that has entries. */
  private static void corruptSegment(Path dataDirectory) throws IOException {
    List<Path> segments;
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      segments =
          files
              .filter(file -> file.getFileName().toString().startsWith("segment-"))
              .sorted(Comparator.reverseOrder())
              .toList();
    }
    for (Path segment : segments) {
      byte[] content = Files.readAllBytes(segment);
      int writtenLength = content.length;
      while (writtenLength > 0 && content[writtenLength - 1] == 0) {
        writtenLength--;
      }
      if (writtenLength > 0) {
        content[writtenLength / 2] ^= (byte) 0xFF;
        Files.write(segment, content);
        return;
      }
    }
    throw new IOException(dataDirectory + " has no journal segment to corrupt");
  }
}
