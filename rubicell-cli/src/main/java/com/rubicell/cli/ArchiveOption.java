package com.rubicell.cli;

import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.settler.archive.Archive;
import com.rubicell.settler.archive.ArchiveConfiguration;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.history.ArchivedHistory;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects the archive that a command reads. */
final class ArchiveOption {
  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description = "Archive directory to read (default: the [archive] table).")
  private @Nullable Path archiveDirectory;

  Archive openArchive(ClusterDirectory cluster) {
    return archiveDirectory == null
        ? cluster
            .configuration()
            .getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class)
            .createArchive(cluster.root())
        : new DirectoryArchive(archiveDirectory);
  }

  ArchivedHistory openHistory(ClusterDirectory cluster) throws IOException {
    return new ArchivedHistory(
        List.of(openArchive(cluster)), TrustInputs.readTrustFile(cluster.getTrustFile()));
  }
}
