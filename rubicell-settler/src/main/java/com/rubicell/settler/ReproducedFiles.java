package com.rubicell.settler;

import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settlement.period.Revision;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the files of corrections that are not stored whole, one revision at a time, and keeps
 * them in memory while they are read. Thread-safe.
 */
final class ReproducedFiles {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The rest of the heap is for the replays. */
  private static final long MAX_CACHED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private record CachedFile(byte[] bytes, long lastUseNanos) {}

  private final Supplier<StoreSettlement> settlementFactory;
  private final LinkedHashMap<String, CachedFile> fileByPath = new LinkedHashMap<>();
  private final Object replayLock = new Object();

  /** Holds a decoded registry, which consecutive revisions usually share. */
  private @Nullable StoreSettlement settlement;

  ReproducedFiles(Supplier<StoreSettlement> settlementFactory) {
    this.settlementFactory = settlementFactory;
  }

  synchronized Optional<byte[]> findCachedFile(String path) {
    Optional<byte[]> bytes = Optional.ofNullable(fileByPath.get(path)).map(CachedFile::bytes);
    bytes.ifPresent(
        content -> fileByPath.putLast(path, new CachedFile(content, System.nanoTime())));
    return bytes;
  }

  /** Returns one file of a revision, after checking the revision against its signed digest. */
  byte[] reproduceFile(StatementSummary statement, String fileName) throws IOException {
    String directory = SealFiles.getRevisionPath(statement.seal(), statement.period(), "");
    synchronized (replayLock) {
      Optional<byte[]> cached = findCachedFile(directory + fileName);
      if (cached.isPresent()) {
        return cached.get();
      }
      Revision revision;
      try {
        revision = acquireSettlement().reproduceRevision(statement.seal(), statement.period());
      } catch (VerificationException e) {
        throw new IOException(e.getMessage(), e);
      }
      if (!revision.statementDigest().toHex().equals(statement.sha256())) {
        throw new IOException(
            "the replay of "
                + statement.formatBundleName()
                + " has the digest "
                + revision.statementDigest()
                + ", but "
                + statement.sha256()
                + " was signed");
      }
      cacheFiles(directory, revision.getContentByFileName());
      return Objects.requireNonNull(revision.getContentByFileName().get(fileName));
    }
  }

  private synchronized StoreSettlement acquireSettlement() {
    if (settlement == null) {
      settlement = settlementFactory.get();
      scheduleExpiry();
    }
    return settlement;
  }

  private synchronized void cacheFiles(String directory, Map<String, byte[]> contentByFileName) {
    long cachedBytes = fileByPath.values().stream().mapToLong(file -> file.bytes().length).sum();
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= fileByPath.pollFirstEntry().getValue().bytes().length;
    }
    contentByFileName.forEach(
        (name, bytes) ->
            fileByPath.putLast(directory + name, new CachedFile(bytes, System.nanoTime())));
  }

  private void scheduleExpiry() {
    CompletableFuture.delayedExecutor(
            IDLE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS, Thread::startVirtualThread)
        .execute(
            () -> {
              synchronized (replayLock) {
                removeIdleFiles();
              }
            });
  }

  private synchronized void removeIdleFiles() {
    fileByPath
        .values()
        .removeIf(file -> System.nanoTime() - file.lastUseNanos() >= IDLE_TIMEOUT_NANOS);
    if (fileByPath.isEmpty()) {
      settlement = null;
    } else {
      scheduleExpiry();
    }
  }
}
