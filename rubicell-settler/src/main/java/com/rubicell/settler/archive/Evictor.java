package com.rubicell.settler.archive;

import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Deletes idle local files of old seals, each after checking and repairing its archived copy. Used
 * by the thread of the {@link Archiver}.
 */
public final class Evictor {
  /** A file that was used this recently is not evicted, unless the disk is nearly full. */
  static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Long enough to open a file that has just been fetched. */
  static final long LOW_SPACE_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Catalog catalog;
  private final FileCache cache;
  private final Archiver archiver;
  private final ArchiveWriter writer;
  private final RequiredFiles requiredFiles;
  private final DiskReserve reserve;
  private final int retainedSealCount;
  private final Set<String> candidatePaths = new LinkedHashSet<>();
  private Set<String> requiredPaths = Set.of();
  private List<Long> requiredSealRange = List.of();
  private long lastEvictedSeal;

  /** The files of the last {@code retainedSealCount} archived seals stay while there is space. */
  public Evictor(
      Catalog catalog,
      FileCache cache,
      Archiver archiver,
      ArchiveWriter writer,
      RequiredFiles requiredFiles,
      DiskReserve reserve,
      int retainedSealCount) {
    this.catalog = catalog;
    this.cache = cache;
    this.archiver = archiver;
    this.writer = writer;
    this.requiredFiles = requiredFiles;
    this.reserve = reserve;
    this.retainedSealCount = retainedSealCount;
  }

  /** Makes the files of corrections that were archived after their seal's eviction evictable. */
  public void addCorrections(List<ManifestId> ids) {
    ids.forEach(id -> catalog.findReadableManifest(id).ifPresent(this::addCandidates));
  }

  public void evictFiles() throws IOException {
    candidatePaths.addAll(
        cache.releaseIdleFiles(
            reserve.isNearlyReached() ? LOW_SPACE_IDLE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS));
    evictCandidates();
    long lastArchivedSeal = archiver.getLastArchivedSeal();
    while (lastEvictedSeal < lastArchivedSeal - retainedSealCount
        || (lastEvictedSeal < lastArchivedSeal && reserve.isNearlyReached())) {
      lastEvictedSeal++;
      catalog.listManifests(lastEvictedSeal).forEach(this::addCandidates);
      evictCandidates();
    }
  }

  private void addCandidates(Manifest manifest) {
    manifest.listAllFiles().forEach(file -> candidatePaths.add(file.path()));
  }

  /** A file that is in use or retained becomes a candidate again when that ends. */
  private void evictCandidates() throws IOException {
    if (candidatePaths.isEmpty()) {
      return;
    }
    updateRequiredPaths();
    for (Iterator<String> paths = candidatePaths.iterator(); paths.hasNext(); ) {
      String path = paths.next();
      if (requiredPaths.contains(path)) {
        continue;
      }
      Optional<StoredFile> file =
          catalog
              .findOwner(path)
              .filter(
                  id ->
                      id.sealNumber() <= lastEvictedSeal
                          && archiver.isArchived(id)
                          && cache.isEvictable(path))
              .flatMap(_ -> catalog.findReadableFile(path));
      if (file.filter(writer::isLost).isPresent()) {
        continue; // The scrubber retries its repair.
      }
      if (file.isPresent() && writer.writeFile(file.get(), /* isRepair= */ true)) {
        cache.evictFile(file.get());
      }
      paths.remove();
    }
  }

  private void updateRequiredPaths() throws IOException {
    long lastSeal = catalog.getLastCompleteSeal();
    long firstSeal = Math.max(lastEvictedSeal, lastSeal - retainedSealCount) + 1;
    if (!requiredSealRange.equals(List.of(firstSeal, lastSeal))) {
      requiredPaths = requiredFiles.listPaths(firstSeal, lastSeal);
      requiredSealRange = List.of(firstSeal, lastSeal);
    }
  }
}
