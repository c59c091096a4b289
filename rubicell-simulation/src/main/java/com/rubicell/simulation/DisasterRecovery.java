package com.rubicell.simulation;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.consensus.storage.StoredLog;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.EpochChange;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterInitializer;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.node.restore.ClusterRestorer;
import com.rubicell.node.restore.RestoreReport;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.testkit.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * The cluster loses power and most of its disks, and the production {@link ClusterRestorer}
 * rebuilds it under a new epoch. One surviving disk of each journal has every committed entry, so
 * all checks continue to hold.
 */
final class DisasterRecovery {
  private final RunContext context;
  private final SimulatedCluster cluster;

  /** The index of the epoch change, which precedes every instruction of the new epoch. */
  private long epochIndex = Long.MAX_VALUE;

  DisasterRecovery(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    cluster.journals.addDispatchListener(
        (header, payload) -> {
          if (payload instanceof EpochChange) {
            epochIndex = header.index();
          }
        });
  }

  void runScenario() {
    if (cluster.fleet.findRatedWatts(cluster.batteries.getFirst().batteryId, 0).isEmpty()) {
      return; // The faults have kept the cluster from committing its fleet.
    }
    context.traceEvent(() -> "fault disaster");
    List<ReplicaNode> survivors =
        IntStream.range(0, cluster.getJournalCount())
            .mapToObj(this::selectSurvivors)
            .flatMap(List::stream)
            .toList();
    cluster.nodes.forEach(node -> node.getEnvironment().crash());
    cluster.replicas.forEach(ReplicaNode::losePower);
    // Every lease ends, and no message of the old epoch stays in flight.
    context.simulation().runFor(Duration.ofSeconds(context.settings().holdTimeoutSeconds() + 1L));
    try {
      Path root = Files.createTempDirectory("rubicell-simulation");
      try {
        restoreDisks(root, survivors);
      } finally {
        PathUtils.deleteDirectory(root);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    cluster.replicas.forEach(this::recordRestoredLog);
    cluster.nodes.forEach(SimulatedNode::restartProcess);
    for (int second = 0; second < 5; second++) {
      cluster.devices.forEach(SimulatedDevice::connectUnlessInOutage);
      context.simulation().runFor(Duration.ofSeconds(1));
      List<String> runningIds =
          cluster.listBatteriesInService(
              battery ->
                  battery.getPowerWatts() != 0 && battery.getInstructionIndex() < epochIndex);
      Check.P2_STALE_START.require(
          runningIds.isEmpty(),
          () -> runningIds + " resumed an instruction from before the restore");
    }
  }

  private void restoreDisks(Path root, List<ReplicaNode> survivors) throws IOException {
    ClusterSettings old = context.settings();
    ClusterDirectory directory =
        ClusterInitializer.createCluster(
            root,
            new ClusterConfiguration(
                LocalTopology.createDocument(
                    copySettings(old, old.epoch(), cluster.getJournalCount() - 1), 1, 1)));
    for (ReplicaNode replica : cluster.replicas) {
      Path dataDirectory = directory.getDataDirectory(replica.nodeId);
      PathUtils.deleteDirectory(dataDirectory);
      if (survivors.contains(replica)) {
        exportDisk(replica.getDisk(), dataDirectory.resolve(Replicas.JOURNAL_DIRECTORY));
      }
    }
    RestoreReport report =
        new ClusterRestorer(
                directory,
                old.epoch() + 1,
                new DirectoryArchive(root.resolve("archive")),
                List.of(),
                /* acceptsGaps= */ false)
            .restoreCluster();
    context.traceEvent(report::toString);
    context
        .statistics()
        .incrementCount(
            report.journals().getFirst().complete()
                ? "restores: from a majority"
                : "restores: from a minority");
    context.currentSettings().set(copySettings(old, old.epoch() + 1, old.meteringShardCount()));
    for (ReplicaNode replica : cluster.replicas) {
      replica.replaceDisk(
          importDisk(
              directory.getDataDirectory(replica.nodeId).resolve(Replicas.JOURNAL_DIRECTORY)));
    }
  }

  /**
   * Checks a restored log against the history, and extends that by the entries that the restore
   * committed.
   */
  private void recordRestoredLog(ReplicaNode replica) {
    StoredLog log = StoredLog.openLog(replica.getDisk()).orElseThrow();
    for (long index = 1; index <= log.getCommitBoundary().index(); index++) {
      cluster.journals.recordAppliedEntry(replica.nodeId, log.readEntry(index).orElseThrow());
    }
  }

  private List<ReplicaNode> selectSurvivors(int journalId) {
    List<Entry> entries = cluster.journals.getEntries(journalId);
    List<ReplicaNode> replicas = cluster.listReplicas(journalId);
    ReplicaNode complete =
        context.drawElement(
            replicas.stream()
                .filter(
                    replica ->
                        entries.isEmpty() || replica.mayHaveSyncedEntry(entries.getLast().header()))
                .toList());
    return replicas.stream()
        .filter(replica -> replica.equals(complete) || context.drawBoolean(0.3))
        .toList();
  }

  private static void exportDisk(SimulatedDisk disk, Path directory) throws IOException {
    Files.createDirectories(directory);
    for (String name : disk.listFiles()) {
      Files.write(directory.resolve(name), disk.read(name, 0, (int) disk.getSize(name)));
    }
  }

  private SimulatedDisk importDisk(Path directory) throws IOException {
    var disk = new SimulatedDisk(context.simulation());
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        disk.write(name, 0, List.of(Files.readAllBytes(file)));
        disk.sync(name);
      }
    }
    disk.syncDirectory();
    return disk;
  }

  private static ClusterSettings copySettings(ClusterSettings old, int epoch, int shardCount) {
    return new ClusterSettings(
        old.clusterId(),
        epoch,
        old.dispatchReplicaCount(),
        shardCount,
        old.settlerCount(),
        old.periodSeconds(),
        old.closeGraceSeconds(),
        old.assessmentWindowSeconds(),
        old.settlementStartSecond(),
        old.deliveryWindowMillis(),
        old.holdTimeoutSeconds(),
        old.electionTimeoutMillis());
  }
}
