package com.rubicell.settler.archive;

import java.io.IOException;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * Copies complete seals to the archive in order, and evicts old local files. Used by one thread.
 *
 * <p>A seal counts as archived only when every file, and then the manifest, has been read back
 * intact. An archived manifest is never replaced.
 */
public final class Archiver {
  private final Catalog catalog;
  private final FileCache cache;
  private final Archive archive;
  private final int retainedSealCount;
  private final ToLongFunction<String> sealNumberOfPath;
  private final NavigableSet<Long> sealsWithReleasedFiles = new TreeSet<>();
  private volatile long lastArchivedSeal;
  private long lastEvictedSeal;

  /** The files of the last {@code retainedSealCount} archived seals stay on the local disk. */
  public Archiver(
      Catalog catalog,
      FileCache cache,
      Archive archive,
      int retainedSealCount,
      ToLongFunction<String> sealNumberOfPath) {
    this.catalog = catalog;
    this.cache = cache;
    this.archive = archive;
    this.retainedSealCount = retainedSealCount;
    this.sealNumberOfPath = sealNumberOfPath;
  }

  public long getLastArchivedSeal() {
    return lastArchivedSeal;
  }

  /** Advances {@link #getLastArchivedSeal}, and returns false if no complete seal is waiting. */
  public boolean archiveNextSeal() throws IOException {
    long lastCompleteSeal = catalog.getLastCompleteSeal();
    if (lastArchivedSeal == lastCompleteSeal) {
      return false;
    }
    if (lastArchivedSeal == 0 || !isArchived(lastArchivedSeal)) {
      // The process has just started, or the archive was replaced or unmounted.
      lastArchivedSeal = 0;
      long sealNumber = Math.min(ManifestFiles.findLastSealNumber(archive), lastCompleteSeal);
      if (sealNumber > 0 && isArchived(sealNumber)) {
        lastArchivedSeal = sealNumber;
        return true;
      }
    }
    long sealNumber = lastArchivedSeal + 1;
    if (!isArchived(sealNumber)) {
      uploadSeal(sealNumber);
    }
    lastArchivedSeal = sealNumber;
    return true;
  }

  /** Deletes idle local files of old seals, each after checking and repairing its archived copy. */
  public void evictFiles() throws IOException {
    for (String path : cache.releaseIdleFiles()) {
      long sealNumber = sealNumberOfPath.applyAsLong(path);
      if (sealNumber <= lastEvictedSeal) {
        sealsWithReleasedFiles.add(sealNumber);
      }
    }
    while (!sealsWithReleasedFiles.isEmpty()) {
      evictSeal(sealsWithReleasedFiles.first());
      sealsWithReleasedFiles.removeFirst();
    }
    while (lastEvictedSeal < lastArchivedSeal - retainedSealCount) {
      evictSeal(lastEvictedSeal + 1);
      lastEvictedSeal++;
    }
  }

  private void uploadSeal(long sealNumber) throws IOException {
    for (StoredFile file : catalog.getManifest(sealNumber).listAllFiles()) {
      ensureArchived(file);
    }
    String path = ManifestFiles.formatPath(sealNumber);
    if (!isArchived(sealNumber)) {
      archive.uploadFile(
          path,
          cache.findManifestFile(path).orElseThrow(() -> new IOException(path + " is missing")));
      if (!isArchived(sealNumber)) {
        throw new IOException(path + " is missing from " + archive + " after its upload");
      }
    }
  }

  private void evictSeal(long sealNumber) throws IOException {
    for (StoredFile file : catalog.getManifest(sealNumber).listAllFiles()) {
      if (cache.isEvictable(file)) {
        ensureArchived(file);
        cache.evictFile(file);
      }
    }
  }

  private void ensureArchived(StoredFile file) throws IOException {
    if (!FileCache.isIntact(archive, file)) {
      archive.uploadFile(file.path(), cache.fetchFile(file, true));
      if (!FileCache.isIntact(archive, file)) {
        throw new IOException(file.path() + " in " + archive + " differs from what was uploaded");
      }
    }
  }

  private boolean isArchived(long sealNumber) throws IOException {
    Optional<SealManifest> archived = ManifestFiles.readManifest(archive, sealNumber);
    if (archived.isPresent()
        && !archived.get().listAllFiles().equals(catalog.getManifest(sealNumber).listAllFiles())) {
      throw new IOException(
          archive
              + " holds a different seal "
              + sealNumber
              + "; it belongs to another cluster or history");
    }
    return archived.isPresent();
  }
}
