package com.rubicell.node.cluster;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.settler.archive.ArchiveConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Prepares the empty archive of a new or restored cluster. */
public final class ArchiveSetup {
  private ArchiveSetup() {}

  /**
   * Prepares the archive directory of a cluster whose hosts are all loopback addresses, unless its
   * file system is not mounted.
   */
  public static void createLocalArchive(ClusterConfiguration configuration) throws IOException {
    createLocalArchive(configuration, MountTable.SYSTEM);
  }

  static void createLocalArchive(ClusterConfiguration configuration, MountTable mounts)
      throws IOException {
    Optional<Path> marker = getArchiveTable(configuration).findMountMarker();
    if (marker.isPresent()
        && configuration.getTopology().isLoopbackOnly()
        && !mounts.isUnmounted(marker.get())) {
      Files.createDirectories(marker.get());
    }
  }

  /** Describes what the administrator must do before settlers use an empty archive. */
  public static Optional<String> findRequiredStep(ClusterConfiguration configuration) {
    return getArchiveTable(configuration)
        .findMountMarker()
        .filter(marker -> !configuration.getTopology().isLoopbackOnly() || Files.notExists(marker))
        .map(
            marker ->
                "Settlers archive nothing until "
                    + marker
                    + " exists on their hosts. Mount the archive, and then create that directory.");
  }

  private static ArchiveConfiguration getArchiveTable(ClusterConfiguration configuration) {
    return configuration.getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class);
  }
}
