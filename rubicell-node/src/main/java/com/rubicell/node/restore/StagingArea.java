package com.rubicell.node.restore;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.journal.JournalIds;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.PrivateFiles;
import com.rubicell.settler.archive.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** The new data directories of a restore, which replace the old ones only once all are complete. */
final class StagingArea implements AutoCloseable {
  private static final String STAGING_DIRECTORY = "data.restoring";

  private final ClusterDirectory cluster;
  private final List<NodeId> nodes;

  /** {@code cluster} has the configuration of the new epoch. */
  StagingArea(ClusterDirectory cluster) throws IOException {
    this.cluster = cluster;
    nodes = cluster.getTopology().getNodes();
    for (NodeId node : nodes) {
      if (new NodeProcesses(cluster).findProcess(node).isPresent()) {
        throw new IOException(node + " is running; stop every node before a restore");
      }
    }
    close();
  }

  List<ReplicaSeeder> createSeeders(int journalId) {
    ClusterSettings settings = cluster.configuration().getSettings();
    return JournalIds.getReplicas(settings, journalId).stream()
        .map(
            node ->
                JournalReplica.createSeeder(
                    Replicas.openDisk(getStagingDirectory(node)), settings, node))
        .toList();
  }

  /** Renames the replicas' old directories. Settlers keep theirs, with what they have published. */
  void installDirectories() throws IOException {
    String suffix = ".before-restore-" + Instant.now().toEpochMilli();
    for (NodeId node : nodes) {
      Path dataDirectory = cluster.getDataDirectory(node);
      if (Files.exists(getStagingDirectory(node))) {
        if (Files.exists(dataDirectory)) {
          Files.move(
              dataDirectory, dataDirectory.resolveSibling(dataDirectory.getFileName() + suffix));
        }
        Files.move(getStagingDirectory(node), dataDirectory);
      }
    }
    for (Path directory :
        Stream.concat(
                nodes.stream().map(cluster::getHostDirectory).distinct(), Stream.of(cluster.root()))
            .toList()) {
      PrivateFiles.write(
          directory.resolve(ClusterConfiguration.FILE_NAME), cluster.configuration().format());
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
