package com.rubicell.settler.archive;

import com.rubicell.model.statement.StatementJson;
import com.rubicell.security.AuthorityNames;
import com.rubicell.security.Credentials;
import com.rubicell.security.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The object that makes a directory or bucket the archive of one cluster.
 *
 * @param layouts of each restored epoch that has written to the archive. They let a restore from an
 *     outdated cluster directory find the later seals.
 */
public record ArchiveMarker(Owner owner, List<EpochLayout> layouts) {
  public static final String PATH = "archive.json";

  /** Two clusters may have one id, but never one first certificate authority. */
  public record Owner(String clusterId, String authoritySha256) {
    /** {@code credentialsDirectory} is the directory of any node or client of the cluster. */
    public static Owner readOwner(String clusterId, Path credentialsDirectory) throws IOException {
      var authority = Pem.readCertificate(credentialsDirectory.resolve(Credentials.AUTHORITY_FILE));
      return new Owner(clusterId, AuthorityNames.getClusterFingerprint(authority));
    }

    @Override
    public String toString() {
      return "the cluster " + clusterId + " with the authority " + authoritySha256;
    }
  }

  /** Returns empty if the marker is absent or damaged. */
  public static Optional<ArchiveMarker> readMarker(FileSource archive) throws IOException {
    byte[] json = archive.readFile(PATH).orElse(new byte[0]);
    try {
      return Optional.ofNullable(StatementJson.decodeValue(json, ArchiveMarker.class));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Marks an unmarked archive as that of {@code owner}, and refuses another cluster's. */
  public static void claimArchive(Archive archive, Owner owner) throws IOException {
    ArchiveMarker marker = readMarker(archive).orElse(new ArchiveMarker(owner, List.of()));
    marker.requireOwner(archive, owner);
    marker.writeMarker(archive);
  }

  void requireOwner(FileSource archive, Owner expectedOwner) throws IOException {
    if (!owner.equals(expectedOwner)) {
      throw new IOException(
          archive
              + " belongs to "
              + owner
              + ", not to "
              + expectedOwner
              + "; give each cluster its own directory or prefix");
    }
  }

  ArchiveMarker addLayout(EpochLayout layout) {
    return layout.equals(EpochLayout.ROOT) || layouts.contains(layout)
        ? this
        : new ArchiveMarker(owner, Stream.concat(layouts.stream(), Stream.of(layout)).toList());
  }

  void writeMarker(Archive archive) throws IOException {
    Path temporaryFile = Files.createTempFile("rubicell-archive", ".json");
    try {
      archive.ensureContent(PATH, StatementJson.encodeValue(this), temporaryFile);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
