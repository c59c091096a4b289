package com.rubicell.cli;

import com.rubicell.node.cluster.ArchiveSetup;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.settler.archive.Archive;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code archive} commands. */
@Command(description = "Prepare the archive.")
public final class ArchiveCommand {
  @Command(
      name = "init",
      description = "Mark a new archive as this cluster's. Mount its file system first.")
  void initializeArchive(@Mixin ClusterOption clusterOption, @Mixin ArchiveOption archiveOption)
      throws IOException {
    ClusterDirectory cluster = clusterOption.open();
    Archive archive = archiveOption.openArchive(cluster);
    ArchiveSetup.markArchive(cluster, archive);
    IO.println(
        archive + " is the archive of " + cluster.configuration().getSettings().clusterId() + ".");
  }
}
