package com.rubicell.settler.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The local copies of published files. A file is checked against its digest before use, and is
 * fetched from the archive or a peer if it is missing or damaged. Thread-safe.
 */
public final class FileCache {
  /** A file that was used this recently is neither checked again nor evicted. */
  static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int LOCK_COUNT = 256;

  private final DirectoryArchive store;
  private final FileSource archive;
  private final FileSource peers;
  private final LongSupplier monotonicClock;
  private final Map<String, Long> lastUseNanosByPath = new ConcurrentHashMap<>();
  private final List<Object> pathLocks = Stream.generate(Object::new).limit(LOCK_COUNT).toList();

  public FileCache(
      Path storeDirectory, FileSource archive, FileSource peers, LongSupplier monotonicClock) {
    this.store = new DirectoryArchive(storeDirectory);
    this.archive = archive;
    this.peers = peers;
    this.monotonicClock = monotonicClock;
  }

  /** Returns the path of an intact local copy of {@code file}. */
  public Path fetchFile(StoredFile file, boolean mayQueryPeers) throws IOException {
    synchronized (getLock(file)) {
      if (isInUse(file) || isIntact(store, file)) {
        return recordUse(file);
      }
    }
    // No lock is held while fetching: two settlers may be requesting the file from each other.
    var failures = new ArrayList<String>();
    for (FileSource source : mayQueryPeers ? List.of(archive, peers) : List.of(archive)) {
      try {
        Optional<InputStream> content = source.openFile(file.path());
        if (content.isPresent()) {
          store.writeFile(file.path(), content.get(), Optional.of(file));
          return recordUse(file);
        }
        failures.add(source + ": not found");
      } catch (IOException e) {
        failures.add(source + ": " + e.getMessage());
      }
    }
    throw new IOException("no intact copy of " + file.path() + " is available: " + failures);
  }

  /** Returns the local manifest at {@code path}, or empty if that names no manifest on disk. */
  public Optional<Path> findManifestFile(String path) {
    return Optional.of(store.resolvePath(path))
        .filter(file -> path.startsWith(ManifestFiles.DIRECTORY) && Files.isRegularFile(file));
  }

  boolean isEvictable(StoredFile file) {
    return !lastUseNanosByPath.containsKey(file.path())
        && Files.exists(store.resolvePath(file.path()));
  }

  void evictFile(StoredFile file) throws IOException {
    synchronized (getLock(file)) {
      if (isEvictable(file)) {
        Files.delete(store.resolvePath(file.path()));
      }
    }
  }

  /** Ends the protection of files that have been idle for the timeout, and returns their paths. */
  List<String> releaseIdleFiles() {
    var paths = new ArrayList<String>();
    long nowNanos = monotonicClock.getAsLong();
    lastUseNanosByPath.forEach(
        (path, lastUseNanos) -> {
          if (nowNanos - lastUseNanos >= IDLE_TIMEOUT_NANOS
              && lastUseNanosByPath.remove(path, lastUseNanos)) {
            paths.add(path);
          }
        });
    return paths;
  }

  static boolean isIntact(FileSource source, StoredFile file) throws IOException {
    Optional<InputStream> content = source.openFile(file.path());
    return content.isPresent()
        && StoredFile.describeStream(file.path(), content.get()).equals(file);
  }

  private boolean isInUse(StoredFile file) {
    return lastUseNanosByPath.containsKey(file.path())
        && Files.exists(store.resolvePath(file.path()));
  }

  private Path recordUse(StoredFile file) {
    lastUseNanosByPath.put(file.path(), monotonicClock.getAsLong());
    return store.resolvePath(file.path());
  }

  private Object getLock(StoredFile file) {
    return pathLocks.get(Math.floorMod(file.path().hashCode(), LOCK_COUNT));
  }
}
