package com.rubicell.settler.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of manifests that this settler took from others, so that it can stand in for a
 * peer, or work without the archive. One thread copies; any may ask for the state.
 */
public final class Prefetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(Prefetcher.class);

  private final Catalog catalog;
  private final FileCache cache;
  private final Archiver archiver;
  private final ManifestFetcher fetcher;
  private final ListableSource archive;
  private final FileSource peers;
  private final RequiredFiles requiredFiles;
  private final int retainedSealCount;

  /** The values of {@link ManifestFetcher#getFetchedCount} that the two steps last completed. */
  private volatile long essentialFetchedCount = -1;

  private long retainedFetchedCount = -1;

  public Prefetcher(
      Catalog catalog,
      FileCache cache,
      Archiver archiver,
      ManifestFetcher fetcher,
      ListableSource archive,
      FileSource peers,
      RequiredFiles requiredFiles,
      int retainedSealCount) {
    this.catalog = catalog;
    this.cache = cache;
    this.archiver = archiver;
    this.fetcher = fetcher;
    this.archive = archive;
    this.peers = peers;
    this.requiredFiles = requiredFiles;
    this.retainedSealCount = retainedSealCount;
  }

  /** Returns whether the disk has every unarchived file, and all that the next seal needs. */
  public boolean hasEssentialFiles() {
    return essentialFetchedCount == fetcher.getFetchedCount();
  }

  /** Copies the essential files, and then those of the retained seals as far as space allows. */
  public void copyFiles(DiskReserve reserve) throws IOException {
    long fetchedCount = fetcher.getFetchedCount();
    long lastSeal = catalog.getLastCompleteSeal();
    if (essentialFetchedCount != fetchedCount) {
      for (Manifest manifest : listUnarchivedManifests(lastSeal)) {
        for (StoredFile file : manifest.listAllFiles()) {
          copyFile(file);
        }
      }
      for (String path : requiredFiles.listPaths(lastSeal + 1, lastSeal)) {
        copyIfAbsent(path);
      }
      essentialFetchedCount = fetchedCount;
    }
    if (retainedFetchedCount != fetchedCount) {
      long firstSeal = Math.max(0, lastSeal - retainedSealCount) + 1;
      var paths = new LinkedHashSet<String>();
      for (long sealNumber = lastSeal; sealNumber >= firstSeal; sealNumber--) {
        catalog
            .listManifests(sealNumber)
            .forEach(manifest -> manifest.listAllFiles().forEach(file -> paths.add(file.path())));
      }
      paths.addAll(requiredFiles.listPaths(firstSeal, lastSeal));
      for (Iterator<String> remaining = paths.iterator();
          remaining.hasNext() && !reserve.isNearlyReached(); ) {
        copyIfAbsent(remaining.next());
      }
      retainedFetchedCount = fetchedCount;
    }
  }

  /** While the archive is unreachable, the settlers' own records tell what it has. */
  private List<Manifest> listUnarchivedManifests(long lastSeal) throws IOException {
    long archivedSeal = archiver.getLastFullyArchivedSeal();
    try {
      long firstSeal = Math.min(archivedSeal, ManifestFiles.findLastSealNumber(archive)) + 1;
      return listManifestsAbsentFrom(archive, firstSeal, lastSeal);
    } catch (IOException _) {
      if (fetcher.getFetchedCount() > 0) {
        archivedSeal = Math.max(archivedSeal, Archiver.readProgress(peers));
        // The peers may be replaced next, and will then ask this settler.
        archiver.writeProgress(archivedSeal);
      }
      return listManifestsAbsentFrom(_ -> Optional.empty(), archivedSeal + 1, lastSeal);
    }
  }

  private List<Manifest> listManifestsAbsentFrom(FileSource source, long firstSeal, long lastSeal)
      throws IOException {
    var manifests = new ArrayList<Manifest>();
    for (long sealNumber = firstSeal; sealNumber <= lastSeal; sealNumber++) {
      for (Manifest manifest : catalog.listManifests(sealNumber)) {
        if (!source.hasFile(manifest.computeId().formatPath())) {
          manifests.add(manifest);
        }
      }
    }
    return manifests;
  }

  private void copyIfAbsent(String path) throws IOException {
    if (!cache.hasLocalFile(path)) {
      Optional<StoredFile> file = catalog.findReadableFile(path);
      if (file.isPresent()) {
        copyFile(file.get());
      }
    }
  }

  private void copyFile(StoredFile file) throws IOException {
    try {
      cache.fetchFile(file);
    } catch (LostFileException e) {
      LOGGER.error("cannot copy {}: {}", file.path(), e.getMessage());
    }
  }
}
