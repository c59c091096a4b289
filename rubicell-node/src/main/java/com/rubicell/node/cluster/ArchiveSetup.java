package com.rubicell.node.cluster;

import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.archive.Archive;
import com.rubicell.settler.archive.ArchiveConfiguration;
import com.rubicell.settler.archive.ArchiveMarker;
import com.rubicell.settler.archive.DirectoryArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Marks the empty archive of a new or restored cluster. */
public final class ArchiveSetup {
  private ArchiveSetup() {}

  /**
   * Creates each absent archive of {@code settlers} that lies within {@code parentDirectory}, a
   * part of the cluster directory. Any other directory may be a mount point, so only the
   * administrator can say that it is new.
   */
  public static void createOwnArchives(
      ClusterDirectory cluster, List<NodeId> settlers, Path parentDirectory) throws IOException {
    for (Path directory : listDirectories(cluster, settlers)) {
      if (directory.startsWith(parentDirectory)
          && Files.notExists(directory, LinkOption.NOFOLLOW_LINKS)) {
        markArchive(cluster, new DirectoryArchive(directory));
      }
    }
  }

  /** {@code cluster} may also be the directory of a settler's host. */
  public static void markArchive(ClusterDirectory cluster, Archive archive) throws IOException {
    Path credentialsDirectory =
        cluster.getTopology().getNodes(NodeRole.SETTLER).stream()
            .flatMap(
                node ->
                    Stream.of(
                        cluster.getNodeDirectory(node), cluster.root().resolve(node.toString())))
            .filter(Files::isDirectory)
            .findFirst()
            .orElseThrow(() -> new IOException(cluster.root() + " has no settler's directory"));
    ArchiveMarker.claimArchive(
        archive,
        ArchiveMarker.Owner.readOwner(
            cluster.configuration().getSettings().clusterId(), credentialsDirectory));
  }

  /** Describes what the administrator must do before settlers use an empty archive. */
  public static Optional<String> findRequiredStep(ClusterDirectory cluster) {
    return listDirectories(cluster, cluster.getTopology().getNodes(NodeRole.SETTLER)).stream()
        .filter(directory -> Files.notExists(directory.resolve(ArchiveMarker.PATH)))
        .findFirst()
        .map(
            directory ->
                "Settlers archive nothing until "
                    + directory
                    + " is marked. Mount it, and then run: rubicell archive init --cluster "
                    + (cluster.getTopology().isLoopbackOnly()
                        ? cluster.root()
                        : "/var/lib/rubicell, on a settler's host"));
  }

  private static List<Path> listDirectories(ClusterDirectory cluster, List<NodeId> settlers) {
    ArchiveConfiguration table =
        cluster
            .configuration()
            .getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class);
    return settlers.stream()
        .filter(_ -> table.bucket() == null)
        .map(settler -> table.resolveDirectory(cluster.getHostDirectory(settler)))
        .toList();
  }
}
