package com.rubicell.cli;

import com.rubicell.attestation.TrustFile;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.settler.archive.Archive;
import com.rubicell.settler.archive.ArchiveConfiguration;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.history.ArchivedEpochs;
import com.rubicell.settler.history.ArchivedHistory;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects the archive of a command. */
final class ArchiveOption {
  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description = "Archive directory (default: the [archive] table).")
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
    TrustFile trustFile = TrustInputs.readTrustFile(cluster.getTrustFile());
    ListableSource archive = openArchive(cluster);
    // A tie goes to the earlier epoch, which is that of a cluster directory that is still in use.
    ArchivedEpochs.History history =
        ArchivedEpochs.readEpochs(cluster.configuration(), List.of(archive), trustFile)
            .listLatestHistories()
            .getFirst();
    return new ArchivedHistory(List.of(history.layout().createView(archive)), trustFile);
  }
}
