package com.rubicell.settler.archive;

import com.rubicell.attestation.TrustFile;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes over the manifests that a quorum completed without this settler. Thread-safe. */
public final class ManifestFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestFetcher.class);

  private final Catalog catalog;
  private final ListableSource archive;
  private final FileSource peers;
  private final Supplier<TrustFile> trustFile;
  private final AtomicLong fetchedCount = new AtomicLong();
  private List<ManifestId> unavailableIds = List.of();
  private long lastAttemptSeal;

  public ManifestFetcher(
      Catalog catalog, ListableSource archive, FileSource peers, Supplier<TrustFile> trustFile) {
    this.catalog = catalog;
    this.archive = archive;
    this.peers = peers;
    this.trustFile = trustFile;
  }

  /**
   * Fetches every manifest that this settler lacks. One that exists nowhere is skipped. Returns
   * whether the archive or every peer confirmed that it has no later seal.
   */
  public boolean fetchAllManifests() throws IOException {
    var sources = new ArrayList<FileSource>(List.of(archive, peers));
    long lastArchivedSeal = 0;
    try {
      lastArchivedSeal = ManifestFiles.findLastSealNumber(archive);
    } catch (IOException e) {
      removeSource(sources, archive, e);
    }
    long sealNumber = catalog.getLastCompleteSeal() + 1;
    while (fetchManifest(ManifestId.forSeal(sealNumber), sources)
        || (sealNumber < lastArchivedSeal && sources.contains(archive))) {
      sealNumber++;
    }
    fetchManifests(catalog.listUnreadableManifests());
    if (sources.contains(archive)) {
      fetchRevisionsOfUnreadableSeals();
    }
    fetchManifests(catalog.listPendingCorrections());
    return !sources.isEmpty();
  }

  /** A seal's directory shows its revisions, and each correction has a manifest of its own. */
  private void fetchRevisionsOfUnreadableSeals() {
    try {
      for (long sealNumber : catalog.listUnindexedSeals()) {
        String directory = SealFiles.getPath(sealNumber, "");
        List<ManifestId> revisions =
            archive.listNames(directory, "").stream()
                .flatMap(name -> ManifestId.parseStorePath(directory + name + "/file").stream())
                .toList();
        // Every seal closes a period, so a directory without a revision is lost too.
        if (!revisions.isEmpty()) {
          catalog.indexUnreadableSeal(sealNumber, revisions);
          fetchManifests(revisions);
        }
      }
    } catch (IOException e) {
      LOGGER.info("cannot list the revisions of unreadable manifests: {}", e.getMessage());
    }
  }

  /** Fetches unreadable manifests: at once, and then after each seal. Used by one thread. */
  public void fetchUnreadableManifests() throws IOException {
    List<ManifestId> ids = catalog.listUnreadableManifests();
    long lastSeal = catalog.getLastCompleteSeal();
    if (lastSeal != lastAttemptSeal || !ids.equals(unavailableIds)) {
      fetchManifests(ids);
      fetchRevisionsOfUnreadableSeals();
      unavailableIds = catalog.listUnreadableManifests();
      lastAttemptSeal = lastSeal;
    }
  }

  /** Fetches those of {@code ids} that are available. */
  public void fetchManifests(List<ManifestId> ids) throws IOException {
    var sources = new ArrayList<FileSource>(List.of(archive, peers));
    for (ManifestId id : ids) {
      fetchManifest(id, sources);
    }
  }

  long getFetchedCount() {
    return fetchedCount.get();
  }

  /** Removes each unreachable source from {@code sources}, so that it costs one timeout. */
  private boolean fetchManifest(ManifestId id, List<FileSource> sources) throws IOException {
    for (FileSource source : List.copyOf(sources)) {
      Optional<ManifestFiles.EncodedManifest> manifest = Optional.empty();
      try {
        manifest = ManifestFiles.readSignedManifest(source, id, trustFile.get());
      } catch (DamagedFileException e) {
        LOGGER.warn("{}", e.getMessage());
      } catch (IOException e) {
        removeSource(sources, source, e);
      }
      if (manifest.isPresent()) {
        catalog.adoptManifest(manifest.get());
        fetchedCount.incrementAndGet();
        return true;
      }
    }
    return false;
  }

  private static void removeSource(List<FileSource> sources, FileSource source, IOException cause) {
    LOGGER.info("no further manifest was read from {}: {}", source, cause.getMessage());
    sources.remove(source);
  }
}
