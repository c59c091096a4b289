package com.rubicell.settler.archive;

import com.rubicell.attestation.TrustFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * One cluster's archive as its settlers see it in one epoch. Storage without that cluster's {@link
 * ArchiveMarker} is taken for an outage: it may be an empty mount point, which proves nothing to be
 * absent, and whose files the next mount would hide.
 */
record ClusterArchive(
    Archive storage, ArchiveMarker.Owner owner, EpochLayout layout, Supplier<TrustFile> trustFile)
    implements Archive {
  /** The caller checks a file that exists against its digest or signatures. */
  @Override
  public Optional<InputStream> openFile(String path) throws IOException {
    Optional<InputStream> content = storage.openFile(layout.mapPath(path));
    if (content.isPresent()) {
      return content;
    }
    requireMarker();
    // The archive may have been mounted since the first attempt.
    return storage.openFile(layout.mapPath(path));
  }

  @Override
  public List<String> listNames(String directory, String afterName) throws IOException {
    requireMarker();
    return layout.createView(storage).listNames(directory, afterName);
  }

  @Override
  public void uploadFile(String path, Path source) throws IOException {
    requireMarker();
    storage.uploadFile(layout.mapPath(path), source);
  }

  @Override
  public boolean createFile(String path, byte[] content) throws IOException {
    requireMarker();
    return storage.createFile(layout.mapPath(path), content);
  }

  @Override
  public String toString() {
    return storage.toString();
  }

  private void requireMarker() throws IOException {
    Optional<ArchiveMarker> stored = ArchiveMarker.readMarker(storage);
    if (stored.isEmpty()) {
      requireOwnFiles();
    }
    ArchiveMarker marker = stored.orElse(new ArchiveMarker(owner, List.of())).addLayout(layout);
    marker.requireOwner(storage, owner);
    if (!stored.equals(Optional.of(marker))) {
      marker.writeMarker(storage);
    }
  }

  /** A seal that this cluster signed shows whose an archive is. A bucket cannot be unmounted. */
  private void requireOwnFiles() throws IOException {
    ListableSource view = layout.createView(storage);
    long sealNumber = ManifestFiles.findLastSealNumber(view);
    if (ManifestFiles.readSignedManifest(view, sealNumber, trustFile.get()).isEmpty()
        && !(storage instanceof S3Archive)) {
      throw new IOException(
          storage
              + " has no intact "
              + ArchiveMarker.PATH
              + ". Mount the archive, or run 'rubicell archive init' to start a new one");
    }
  }
}
