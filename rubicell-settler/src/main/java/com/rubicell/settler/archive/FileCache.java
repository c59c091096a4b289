package com.rubicell.settler.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local copies of published files. A file is checked against its digest before use. If it is
 * missing or damaged, it is fetched from the archive or a peer, or else computed again.
 * Thread-safe.
 */
public final class FileCache {
  /** How long a verified journal file, and the archive after a failure, are not examined again. */
  private static final long RECHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final Logger LOGGER = LoggerFactory.getLogger(FileCache.class);
  private static final int LOCK_COUNT = 256;

  /** Computes a file of which no copy exists, and passes it to {@link #installFile}. */
  @FunctionalInterface
  public interface Regenerator {
    void regenerateFile(StoredFile file, FileCache cache) throws IOException;
  }

  private record VerifiedCopy(BlockChecksums checksums, long timeNanos) {}

  private final DirectoryArchive store;
  private final FileSource archive;
  private final FileSource peers;
  private final Regenerator regenerator;
  private final LongSupplier monotonicClock;
  private final Map<String, Long> lastUseNanosByPath = new ConcurrentHashMap<>();
  private final Map<StoredFile, VerifiedCopy> verifiedCopies = new ConcurrentHashMap<>();
  private final Set<StoredFile> filesAbsentFromArchive = ConcurrentHashMap.newKeySet();
  private final List<Object> pathLocks = Stream.generate(Object::new).limit(LOCK_COUNT).toList();
  private volatile long archiveFailureNanos;

  public FileCache(
      Path storeDirectory,
      FileSource archive,
      FileSource peers,
      Regenerator regenerator,
      LongSupplier monotonicClock) {
    this.store = new DirectoryArchive(storeDirectory);
    this.archive = archive;
    this.peers = peers;
    this.regenerator = regenerator;
    this.monotonicClock = monotonicClock;
    archiveFailureNanos = monotonicClock.getAsLong() - RECHECK_INTERVAL_NANOS;
  }

  /** Returns the path of a local copy of {@code file} whose digest has just been checked. */
  public Path fetchFile(StoredFile file) throws IOException {
    obtainCopy(file, true);
    return store.resolvePath(file.path());
  }

  /**
   * Returns a local copy for a replay, which opens a file of headers or payloads many times and
   * checks the hash of all that it reads from one.
   */
  public Path fetchReplayInput(StoredFile file, boolean mayRegenerate) throws IOException {
    VerifiedCopy copy = verifiedCopies.get(file);
    if (copy != null && isRecent(copy.timeNanos()) && StoredFile.isRangeFile(file.path())) {
      recordUse(file);
    } else if (mayRegenerate) {
      obtainCopy(file, true);
    } else {
      fetchCopy(file, true);
    }
    return store.resolvePath(file.path());
  }

  /**
   * Returns up to {@code maxLength} intact bytes of {@code file}, from {@code offset}.
   *
   * @param mayQueryPeers false when serving another settler, so that requests cannot form a cycle
   */
  public byte[] readBytes(StoredFile file, long offset, int maxLength, boolean mayQueryPeers)
      throws IOException {
    Path localFile = store.resolvePath(file.path());
    VerifiedCopy copy = verifiedCopies.get(file);
    if (copy != null) {
      try {
        recordUse(file);
        return copy.checksums().readBytes(localFile, offset, maxLength);
      } catch (IOException e) {
        LOGGER.warn("{} will be fetched again: {}", file.path(), e.toString());
      }
    }
    return obtainCopy(file, mayQueryPeers).checksums().readBytes(localFile, offset, maxLength);
  }

  /** Returns the local file of the manifest directory at {@code path}, if there is one. */
  public Optional<Path> findManifestFile(String path) {
    return Optional.of(store.resolvePath(path))
        .filter(file -> path.startsWith(ManifestFiles.DIRECTORY) && Files.isRegularFile(file));
  }

  /** Describes the archive's copy of a file whose manifest is lost. */
  public Optional<StoredFile> describeArchivedFile(String path) throws IOException {
    Optional<InputStream> content = archive.openFile(path);
    return content.isEmpty()
        ? Optional.empty()
        : Optional.of(StoredFile.describeStream(path, content.get()));
  }

  /** Copies {@code file} from {@code source}, and returns false if that has no intact copy. */
  public boolean installFile(StoredFile file, FileSource source) throws IOException {
    Optional<InputStream> content = source.openFile(file.path());
    try {
      if (content.isPresent()) {
        store.writeFile(file.path(), content.get(), Optional.of(file));
        recordUse(file);
      }
      return content.isPresent();
    } catch (DamagedFileException _) {
      return false;
    }
  }

  public boolean hasLocalFile(String path) {
    return Files.exists(store.resolvePath(path));
  }

  boolean isEvictable(String path) {
    return !lastUseNanosByPath.containsKey(path) && hasLocalFile(path);
  }

  void evictFile(StoredFile file) throws IOException {
    synchronized (getLock(file)) {
      if (isEvictable(file.path())) {
        Files.delete(store.resolvePath(file.path()));
      }
    }
  }

  /** Ends the protection of files that have been idle for the timeout, and returns their paths. */
  List<String> releaseIdleFiles(long timeoutNanos) {
    var paths = new ArrayList<String>();
    long nowNanos = monotonicClock.getAsLong();
    lastUseNanosByPath.forEach(
        (path, lastUseNanos) -> {
          if (nowNanos - lastUseNanos >= timeoutNanos
              && lastUseNanosByPath.remove(path, lastUseNanos)) {
            paths.add(path);
          }
        });
    verifiedCopies.keySet().removeIf(file -> !lastUseNanosByPath.containsKey(file.path()));
    return paths;
  }

  /** Returns the files that a fetch found missing or damaged in the archive since the last call. */
  List<StoredFile> takeFilesAbsentFromArchive() {
    List<StoredFile> files = List.copyOf(filesAbsentFromArchive);
    files.forEach(filesAbsentFromArchive::remove);
    return files;
  }

  private VerifiedCopy obtainCopy(StoredFile file, boolean mayQueryPeers) throws IOException {
    try {
      return fetchCopy(file, mayQueryPeers);
    } catch (LostFileException e) {
      if (!mayQueryPeers) {
        throw e;
      }
      regenerator.regenerateFile(file, this);
      return verifyLocalCopy(file).orElseThrow(() -> e);
    }
  }

  /** No lock is held while fetching: two settlers may be requesting the file from each other. */
  private VerifiedCopy fetchCopy(StoredFile file, boolean mayQueryPeers) throws IOException {
    Optional<VerifiedCopy> localCopy = verifyLocalCopy(file);
    if (localCopy.isPresent()) {
      return localCopy.get();
    }
    List<FileSource> sources = mayQueryPeers ? List.of(archive, peers) : List.of(archive);
    var failures = new ArrayList<String>();
    boolean isAbsentFromArchive = false;
    for (FileSource source : isRecent(archiveFailureNanos) ? sources.reversed() : sources) {
      try {
        if (installFile(file, source)) {
          return verifyLocalCopy(file)
              .orElseThrow(() -> new IOException("the local copy differs from what was written"));
        }
        failures.add(source + ": missing or damaged");
        if (source.equals(archive)) {
          isAbsentFromArchive = true;
          filesAbsentFromArchive.add(file);
        }
      } catch (IOException e) {
        failures.add(source + ": " + e.getMessage());
        if (source.equals(archive)) {
          archiveFailureNanos = monotonicClock.getAsLong();
        }
      }
    }
    if (!isAbsentFromArchive && UnreadableObjects.isUnreadable(archive, file.path())) {
      isAbsentFromArchive = true;
      filesAbsentFromArchive.add(file);
    }
    String message = "no intact copy of " + file.path() + " is available: " + failures;
    throw isAbsentFromArchive ? new LostFileException(message) : new IOException(message);
  }

  private Optional<VerifiedCopy> verifyLocalCopy(StoredFile file) {
    synchronized (getLock(file)) {
      verifiedCopies.remove(file);
      var checksums = new BlockChecksums();
      try {
        if (!StoredFile.copyStream(
                file.path(), Files.newInputStream(store.resolvePath(file.path())), checksums)
            .equals(file)) {
          return Optional.empty();
        }
      } catch (IOException _) {
        // An unreadable copy is replaced like a missing one.
        return Optional.empty();
      }
      recordUse(file);
      var copy = new VerifiedCopy(checksums, monotonicClock.getAsLong());
      verifiedCopies.put(file, copy);
      return Optional.of(copy);
    }
  }

  private boolean isRecent(long timeNanos) {
    return monotonicClock.getAsLong() - timeNanos < RECHECK_INTERVAL_NANOS;
  }

  private void recordUse(StoredFile file) {
    lastUseNanosByPath.put(file.path(), monotonicClock.getAsLong());
  }

  private Object getLock(StoredFile file) {
    return pathLocks.get(Math.floorMod(file.path().hashCode(), LOCK_COUNT));
  }
}
