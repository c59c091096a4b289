package com.rubicell.node.cluster;

import com.rubicell.attestation.Receipt;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.EpochChange;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.replica.Replicas;
import com.rubicell.settler.archive.ArchivedHistory;
import com.rubicell.transport.ClusterConfiguration;
import com.rubicell.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Rebuilds the data directories of a stopped cluster from its archive, under a new epoch. Existing
 * data is renamed, never deleted, and only after every journal has been read and checked.
 */
public final class ClusterRestorer {
  private static final String STAGING_DIRECTORY = "data.restoring";

  /** The last recovered entry of a journal; {@code lastTime} is empty if it has none. */
  public record JournalEnd(int journalId, long lastIndex, String lastTime) {}

  /** What the archive holds. {@code lostInstructionIds} are those of receipts that it lacks. */
  public record Report(
      int epoch,
      long lastSeal,
      long lastPeriod,
      List<JournalEnd> journals,
      List<String> lostInstructionIds) {}

  private final ClusterDirectory cluster;
  private final ClusterSettings settings;
  private final ArchivedHistory history;
  private final int journalCount;
  private final Map<Digest, String> missingInstructionIdsByHash = new LinkedHashMap<>();
  private final Map<Integer, EntryHeader> lastHeaders = new TreeMap<>();

  public ClusterRestorer(
      ClusterDirectory oldCluster, int epoch, ArchivedHistory history, List<Receipt> receipts) {
    requireNewEpoch(
        epoch, oldCluster.configuration().getSettings().epoch(), ClusterConfiguration.FILE_NAME);
    this.cluster =
        new ClusterDirectory(
            oldCluster.root(),
            oldCluster
                .configuration()
                .edit(document -> document.withObjectProperty("cluster").put("epoch", epoch)));
    this.settings = cluster.configuration().getSettings();
    this.history = history;
    this.journalCount =
        1 + JournalIds.forReplica(cluster.getTopology().getNodes(NodeRole.METERING).getLast());
    if (journalCount < history.getJournalCount()) {
      throw new IllegalArgumentException(
          "the archive has "
              + (history.getJournalCount() - 1)
              + " metering shards, but [hosts] lists "
              + (journalCount - 1));
    }
    receipts.forEach(
        receipt -> missingInstructionIdsByHash.put(receipt.entryHash(), receipt.instructionId()));
  }

  /** Reads and checks every archived entry, and changes nothing. */
  public Report checkArchive() {
    for (int journalId = 0; journalId < journalCount; journalId++) {
      history.readEntries(journalId).forEachRemaining(this::recordEntry);
    }
    return createReport();
  }

  public Report restoreCluster() throws IOException {
    List<NodeId> nodes = cluster.getTopology().getNodes();
    for (NodeId node : nodes) {
      if (new NodeProcesses(cluster).findProcess(node).isPresent()) {
        throw new IOException(node + " is running; stop every node before a restore");
      }
    }
    try {
      deleteStagingDirectories();
      for (int journalId = 0; journalId < journalCount; journalId++) {
        seedReplicas(journalId);
      }
      String suffix = ".before-restore-" + Instant.now().toEpochMilli();
      for (NodeId node : nodes) {
        Path dataDirectory = cluster.getDataDirectory(node);
        moveIfPresent(
            dataDirectory, dataDirectory.resolveSibling(dataDirectory.getFileName() + suffix));
        moveIfPresent(getStagingDirectory(node), dataDirectory);
      }
    } finally {
      deleteStagingDirectories();
    }
    for (Path directory :
        Stream.concat(
                nodes.stream().map(cluster::getHostDirectory).distinct(), Stream.of(cluster.root()))
            .toList()) {
      PrivateFiles.write(
          directory.resolve(ClusterConfiguration.FILE_NAME), cluster.configuration().format());
    }
    return createReport();
  }

  /**
   * Writes a snapshot at the last seal's cut and the entries from there to every replica, because
   * the whole history need not fit on their disks.
   */
  private void seedReplicas(int journalId) {
    List<Long> cutIndexes = history.getLastManifest().cutIndexes();
    long snapshotIndex = journalId < cutIndexes.size() ? cutIndexes.get(journalId) : 0;
    List<NodeId> replicas = JournalIds.getReplicas(settings, journalId);
    List<ReplicaSeeder> seeders =
        replicas.stream()
            .map(
                replica ->
                    JournalReplica.createSeeder(
                        Replicas.openDisk(getStagingDirectory(replica)), settings, replica))
            .toList();
    var builder = new SnapshotBuilder(settings, replicas.getFirst());
    history
        .readEntries(journalId)
        .forEachRemaining(
            entry -> {
              recordEntry(entry);
              long index = entry.header().index();
              if (index <= snapshotIndex) {
                builder.applyEntry(entry);
              }
              if (index == snapshotIndex) {
                var snapshot = new Snapshot(entry.header(), builder.serializeState());
                seeders.forEach(seeder -> seeder.startAtSnapshot(snapshot));
              }
              if (index >= snapshotIndex) {
                seeders.forEach(seeder -> seeder.addEntry(entry));
              }
            });
    seeders.forEach(ReplicaSeeder::finish);
  }

  private void recordEntry(Entry entry) {
    EntryHeader header = entry.header();
    lastHeaders.put(header.journalId(), header);
    if (header.type() == DispatchEntryType.INSTRUCTION.getNumber()) {
      missingInstructionIdsByHash.remove(header.computeHash());
    } else if (header.type() == DispatchEntryType.EPOCH_CHANGE.getNumber()) {
      requireNewEpoch(
          settings.epoch(),
          RecordCodec.of(EpochChange.class).decode(entry.payload()).epoch(),
          "the archive");
    }
  }

  private Report createReport() {
    var journals = new ArrayList<JournalEnd>();
    for (int journalId = 0; journalId < journalCount; journalId++) {
      EntryHeader header = lastHeaders.get(journalId);
      journals.add(
          header == null
              ? new JournalEnd(journalId, 0, "")
              : new JournalEnd(
                  journalId, header.index(), Instant.ofEpochMilli(header.timeMillis()).toString()));
    }
    return new Report(
        settings.epoch(),
        history.getLastManifest().sealNumber(),
        history.getLastManifest().statements().getLast().summary().period(),
        journals,
        List.copyOf(missingInstructionIdsByHash.values()));
  }

  private static void requireNewEpoch(int epoch, int usedEpoch, String source) {
    if (epoch <= usedEpoch) {
      throw new IllegalArgumentException(
          "--epoch must be greater than "
              + usedEpoch
              + ", the epoch in "
              + source
              + ", but was "
              + epoch);
    }
  }

  private Path getStagingDirectory(NodeId node) {
    return cluster.getNodeDirectory(node).resolve(STAGING_DIRECTORY);
  }

  private void deleteStagingDirectories() throws IOException {
    for (NodeId node : cluster.getTopology().getNodes()) {
      if (Files.exists(getStagingDirectory(node))) {
        try (Stream<Path> files = Files.walk(getStagingDirectory(node))) {
          for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(file);
          }
        }
      }
    }
  }

  private static void moveIfPresent(Path source, Path destination) throws IOException {
    if (Files.exists(source)) {
      Files.move(source, destination);
    }
  }
}
