package com.rubicell.settler;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.Directories;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.FileCache;
import com.rubicell.settler.archive.LostFileException;
import com.rubicell.settler.archive.ManifestId;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.verifier.bundle.FileResolver;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.StoreSettlement;
import com.rubicell.verifier.store.RangeSpool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes a published file of which no copy exists: a range from the replicas, and any other file
 * from the ranges. The result counts only if it has the manifest's digest. Thread-safe.
 */
final class FileRegenerator implements FileCache.Regenerator {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileRegenerator.class);

  /** Far above an election, after which a journal with a quorum sends entries again. */
  private static final long FEED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long POLL_INTERVAL_MILLIS = 5;

  private final Path outputDirectory;
  private final Catalog catalog;
  private final Supplier<EntryFeed> feedFactory;
  private final int threadCount;

  FileRegenerator(
      Path storeDirectory, Catalog catalog, Supplier<EntryFeed> feedFactory, int threadCount) {
    this.outputDirectory = storeDirectory.resolve("regenerating");
    this.catalog = catalog;
    this.feedFactory = feedFactory;
    this.threadCount = threadCount;
  }

  /** Missing inputs are regenerated first, without recursion: each seal depends on the previous. */
  @Override
  public synchronized void regenerateFile(StoredFile file, FileCache cache) throws IOException {
    var files = new ArrayDeque<>(List.of(file));
    while (!files.isEmpty()) {
      var resolver = new InputResolver(cache);
      try {
        installOutputs(files.getFirst(), computeFiles(files.getFirst(), resolver), cache);
        files.removeFirst();
      } catch (IOException | RuntimeException e) {
        String lostPath = resolver.lostPath;
        if (lostPath == null) {
          throw e instanceof IOException error
              ? error
              : new IOException("cannot compute " + file.path() + ": " + e.getMessage(), e);
        }
        files.addFirst(
            catalog
                .findReadableFile(lostPath)
                .filter(input -> !files.contains(input))
                .orElseThrow(
                    () ->
                        new LostFileException(
                            file.path() + " cannot be computed without " + lostPath)));
      } finally {
        Directories.deleteRecursively(outputDirectory);
      }
    }
  }

  private List<String> computeFiles(StoredFile file, FileResolver resolver) throws IOException {
    ManifestId id = ManifestId.parseStorePath(file.path()).orElseThrow();
    if (StoredFile.isRangeFile(file.path())
        || file.path().equals(SealFiles.getSealPath(id.sealNumber()))) {
      return downloadRanges(id.sealNumber());
    }
    var settlement = new StoreSettlement(outputDirectory, resolver, threadCount);
    List<String> paths =
        id.isSeal()
            ? settlement.prepareSeal(id.sealNumber()).files()
            : settlement.settlePeriod(id.sealNumber(), id.period()).files();
    if (new DirectoryArchive(outputDirectory).hasIntactFile(file)) {
      return paths;
    }
    return id.isSeal()
        ? settlement.openVersion1Files().writeSealFiles(id.sealNumber())
        : settlement.openVersion1Files().writeRevisionFiles(id.sealNumber(), id.period());
  }

  private void installOutputs(StoredFile requestedFile, List<String> paths, FileCache cache)
      throws IOException {
    var outputs = new DirectoryArchive(outputDirectory);
    if (!cache.installFile(requestedFile, outputs)) {
      throw new LostFileException(
          "no intact copy of "
              + requestedFile.path()
              + " exists, and this release computes other bytes");
    }
    LOGGER.warn(
        "no intact copy of {} was available, and it has been computed again", requestedFile.path());
    for (String path : paths) {
      Optional<StoredFile> file = catalog.findReadableFile(path);
      if (file.isPresent() && !cache.hasLocalFile(path)) {
        cache.installFile(file.get(), outputs);
      }
    }
  }

  private List<String> downloadRanges(long sealNumber) throws IOException {
    List<Long> cutIndexes = catalog.getManifest(sealNumber).cutIndexes();
    if (catalog.listUnreadableManifests().contains(ManifestId.forSeal(sealNumber - 1))) {
      throw new LostFileException(
          "the ranges of seal " + sealNumber + " and the previous manifest are lost");
    }
    var spool =
        new RangeSpool(
            outputDirectory,
            sealNumber - 1,
            catalog.findManifest(sealNumber - 1).map(SealManifest::cutIndexes).orElse(List.of()));
    try (EntryFeed feed = feedFactory.get()) {
      for (int journalId = 0; journalId < cutIndexes.size(); journalId++) {
        feed.subscribeToJournal(journalId, spool.getNextIndex(journalId));
      }
      long progressNanos = System.nanoTime();
      while (System.nanoTime() - progressNanos < FEED_TIMEOUT_NANOS) {
        for (Entry entry : feed.takeEntries()) {
          int journalId = entry.header().journalId();
          if (journalId == JournalIds.DISPATCH
              ? spool.getRequiredJournalCount() == 0
              : entry.header().index() <= cutIndexes.get(journalId)) {
            spool.appendEntry(entry);
            progressNanos = System.nanoTime();
          }
        }
        Optional<RangeSpool.SealedRange> range = spool.completeNextSeal();
        if (range.isPresent()) {
          return range.get().paths();
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new IOException("the replicas did not send the entries of seal " + sealNumber);
  }

  /** Records the last lost input, because the replay reports only that it failed. */
  private final class InputResolver implements FileResolver {
    private final FileCache cache;
    private volatile @Nullable String lostPath;

    InputResolver(FileCache cache) {
      this.cache = cache;
    }

    @Override
    public Path resolveFile(String path) throws IOException {
      try {
        StoredFile file =
            catalog
                .findReadableFile(path)
                .orElseThrow(() -> new LostFileException("no manifest lists " + path));
        return cache.fetchReplayInput(file, /* mayRegenerate= */ false);
      } catch (LostFileException e) {
        lostPath = path;
        throw e;
      }
    }
  }
}
