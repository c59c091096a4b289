package com.rubicell.settler.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reads the archive back at a limited rate, and repairs what is missing or damaged. Half of the
 * checks go to the seals that settlers still hold, since only their entries can be repaired. Used
 * by one thread.
 */
public final class ArchiveScrubber {
  /** An object costs at least this much of the rate, which bounds the requests to a bucket. */
  private static final long MIN_OBJECT_BYTES = 64 << 10;

  private final Catalog catalog;
  private final FileCache cache;
  private final Archiver archiver;
  private final ArchiveWriter writer;
  private final Queue<Pass> passes;
  private final Queue<StoredFile> lostFiles = new ArrayDeque<>();

  /** The rest of the current seal, which can have gigabytes. */
  private final Queue<StoredFile> uncheckedFiles = new ArrayDeque<>();

  private long lastSeenSeal;
  private long creditBytes;

  public ArchiveScrubber(
      Catalog catalog,
      FileCache cache,
      Archiver archiver,
      ArchiveWriter writer,
      int retainedSealCount) {
    this.catalog = catalog;
    this.cache = cache;
    this.archiver = archiver;
    this.writer = writer;
    passes = new ArrayDeque<>(List.of(new Pass(retainedSealCount), new Pass(Long.MAX_VALUE)));
  }

  /** Reads {@code allowanceBytes} on average. A finished pass starts again after the next seal. */
  public void checkArchive(long allowanceBytes) throws IOException {
    for (StoredFile file : cache.takeFilesAbsentFromArchive()) {
      if (catalog.findOwner(file.path()).filter(archiver::isArchived).isPresent()) {
        checkFile(file);
      }
    }
    long lastSeal = archiver.getLastArchivedSeal();
    if (lastSeal != lastSeenSeal) {
      lastSeenSeal = lastSeal;
      passes.forEach(pass -> pass.restartIfFinished(lastSeal));
      if (lostFiles.isEmpty()) {
        lostFiles.addAll(writer.listLostFiles());
      }
    }
    for (long i = 0; i <= allowanceBytes / MIN_OBJECT_BYTES && !lostFiles.isEmpty(); i++) {
      writer.writeFile(lostFiles.remove(), /* isRepair= */ true);
    }
    creditBytes = Math.min(0, creditBytes) + allowanceBytes;
    while (creditBytes > 0) {
      if (!uncheckedFiles.isEmpty()) {
        checkFile(uncheckedFiles.remove());
        continue;
      }
      if (passes.stream().allMatch(pass -> pass.remainingCount == 0)) {
        return;
      }
      Pass pass = passes.remove();
      passes.add(pass);
      if (pass.remainingCount > 0) {
        startSeal(pass.takeNextSeal());
      }
    }
  }

  private void startSeal(long sealNumber) throws IOException {
    for (Manifest manifest : catalog.listManifests(sealNumber)) {
      if (archiver.isArchived(manifest.computeId())) {
        creditBytes -= MIN_OBJECT_BYTES;
        if (writer.hasManifest(manifest)) {
          uncheckedFiles.addAll(manifest.listAllFiles());
        } else {
          writer.writeManifest(manifest, /* isRepair= */ true);
        }
      }
    }
  }

  /** A lost file is retried separately, so that its errors hide no other file. */
  private void checkFile(StoredFile file) throws IOException {
    if (!writer.isLost(file)) {
      creditBytes -= Math.max(MIN_OBJECT_BYTES, file.sizeBytes());
      writer.writeFile(file, /* isRepair= */ true);
    }
  }

  /**
   * One cycle through the newest seals. It starts at a random one, so that neither the other
   * settlers nor a restarted process repeat its work.
   */
  private static final class Pass {
    private final long maxSealCount;
    private long firstSeal;
    private long sealCount;
    private long position;
    private long remainingCount;

    Pass(long maxSealCount) {
      this.maxSealCount = maxSealCount;
    }

    void restartIfFinished(long lastSeal) {
      if (remainingCount == 0) {
        sealCount = Math.min(maxSealCount, lastSeal);
        firstSeal = lastSeal - sealCount + 1;
        position = ThreadLocalRandom.current().nextLong(sealCount + 1);
        remainingCount = sealCount;
      }
    }

    long takeNextSeal() {
      remainingCount--;
      position = (position + 1) % sealCount;
      return firstSeal + position;
    }
  }
}
