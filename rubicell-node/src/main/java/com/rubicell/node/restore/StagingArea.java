package com.rubicell.node.restore;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.storage.FileDisk;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.PrivateFiles;
import com.rubicell.settler.archive.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The new data directories of a restore, which replace the old ones only once all are complete. */
final class StagingArea implements AutoCloseable {
  private static final String STAGING_DIRECTORY = "data.restoring";
  private static final String RENAMED_PREFIX = "data.before-restore-";
  private static final String DISCARDED_PREFIX = "data.interrupted-restore-";

  /**
   * Exists from before the first rename until the new epoch is configured. Each line is the name
   * that one attempt gives to the old directories.
   */
  private static final String PENDING_FILE = "restore-in-progress.txt";

  private final ClusterDirectory oldCluster;
  private final ClusterDirectory cluster;
  private final List<NodeId> nodes;

  /** {@code cluster} has the configuration of the new epoch. */
  StagingArea(ClusterDirectory oldCluster, ClusterDirectory cluster) throws IOException {
    this.oldCluster = oldCluster;
    this.cluster = cluster;
    nodes = cluster.getTopology().getNodes();
    close();
  }

  /** Returns the old data directories of {@code node} that any restore has renamed. */
  static List<Path> listRenamedDirectories(ClusterDirectory cluster, NodeId node)
      throws IOException {
    try (Stream<Path> files = Files.list(cluster.getNodeDirectory(node))) {
      return files
          .filter(file -> String.valueOf(file.getFileName()).startsWith(RENAMED_PREFIX))
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Returns the names that interrupted restores gave to the old data directories. */
  static List<String> listPendingNames(ClusterDirectory cluster) throws IOException {
    Path file = cluster.root().resolve(PENDING_FILE);
    return Files.exists(file) ? Files.readAllLines(file) : List.of();
  }

  List<ReplicaSeeder> createSeeders(int journalId) {
    ClusterSettings settings = cluster.configuration().getSettings();
    List<NodeId> voters = cluster.getTopology().getReplicas(journalId);
    return voters.stream()
        .map(
            node ->
                JournalReplica.createSeeder(
                    Replicas.openDisk(getStagingDirectory(node)), settings, node, voters))
        .toList();
  }

  /** Renames the replicas' old directories. Settlers keep theirs, with what they have published. */
  void installDirectories(ClusterConfiguration configuration) throws IOException {
    long timeMillis = Instant.now().toEpochMilli();
    var pendingNames = new ArrayList<>(listPendingNames(cluster));
    pendingNames.add(RENAMED_PREFIX + timeMillis);
    writeFile(cluster.root(), PENDING_FILE, String.join("\n", pendingNames));
    for (NodeId node : nodes) {
      Path dataDirectory = cluster.getDataDirectory(node);
      if (Files.exists(getStagingDirectory(node))) {
        if (Files.exists(dataDirectory)) {
          String prefix = holdsInterruptedOutput(node) ? DISCARDED_PREFIX : RENAMED_PREFIX;
          Files.move(dataDirectory, dataDirectory.resolveSibling(prefix + timeMillis));
        }
        Files.move(getStagingDirectory(node), dataDirectory);
        syncDirectory(cluster.getNodeDirectory(node));
      }
    }
    for (Path directory :
        Stream.concat(
                nodes.stream().map(cluster::getHostDirectory).distinct(), Stream.of(cluster.root()))
            .toList()) {
      writeFile(directory, ClusterConfiguration.FILE_NAME, configuration.format());
    }
    Files.delete(cluster.root().resolve(PENDING_FILE));
  }

  private boolean holdsInterruptedOutput(NodeId node) throws IOException {
    Optional<SurvivingReplica> replica =
        SurvivingReplica.openReplica(oldCluster, node, cluster.getDataDirectory(node), _ -> {});
    return replica.isPresent() && replica.get().isOutputOfInterruptedRestore(oldCluster);
  }

  private static void writeFile(Path directory, String name, String content) throws IOException {
    PrivateFiles.write(directory.resolve(name), content);
    syncDirectory(directory);
  }

  private static void syncDirectory(Path directory) {
    try (var disk = new FileDisk(directory, Runnable::run)) {
      disk.syncDirectory();
    }
  }

  /** Deletes the directories that were not installed. */
  @Override
  public void close() throws IOException {
    for (NodeId node : nodes) {
      Directories.deleteRecursively(getStagingDirectory(node));
    }
  }

  private Path getStagingDirectory(NodeId node) {
    return cluster.getNodeDirectory(node).resolve(STAGING_DIRECTORY);
  }
}
