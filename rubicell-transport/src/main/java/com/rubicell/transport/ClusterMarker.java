package com.rubicell.transport;

import com.rubicell.security.AuthorityNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.stream.Stream;

/**
 * An empty file that ties a data directory to the first certificate authority of its cluster. Two
 * clusters may have one id, but never one authority. The authority is in the file's name, so a
 * directory that was copied over another cluster's keeps the markers of both. A replica's journal
 * directory has a marker of its own, because it can be mounted or put back separately.
 */
public final class ClusterMarker {
  /** The directory of a replica's files within its node's data directory. */
  public static final String JOURNAL_DIRECTORY = "journal";

  private static final String NAME_PREFIX = "cluster-authority-";

  private final Path dataDirectory;
  private final String fileName;

  public ClusterMarker(Path dataDirectory, X509Certificate authorityCertificate) {
    this(dataDirectory, NAME_PREFIX + AuthorityNames.getClusterFingerprint(authorityCertificate));
  }

  private ClusterMarker(Path dataDirectory, String fileName) {
    this.dataDirectory = dataDirectory;
    this.fileName = fileName;
  }

  public ClusterMarker getJournalMarker() {
    return new ClusterMarker(dataDirectory.resolve(JOURNAL_DIRECTORY), fileName);
  }

  /**
   * Returns whether a node of another cluster has run in the directory or its journal directory.
   */
  public boolean isForeign() throws IOException {
    ClusterMarker journalMarker = getJournalMarker();
    return hasForeignFile()
        || (Files.isDirectory(journalMarker.dataDirectory) && journalMarker.hasForeignFile());
  }

  private boolean hasForeignFile() throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .anyMatch(name -> name.startsWith(NAME_PREFIX) && !name.equals(fileName));
    }
  }

  public boolean isWritten() {
    return Files.exists(dataDirectory.resolve(fileName));
  }

  public void writeFile() {
    try {
      Files.write(dataDirectory.resolve(fileName), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create " + fileName + " in " + dataDirectory, e);
    }
  }
}
