package com.rubicell.settler;

import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.DiskReserve;
import com.rubicell.settler.archive.ManifestFetcher;
import com.rubicell.settler.archive.ManifestId;
import com.rubicell.settler.archive.Storage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes pending corrections, on a thread that no new period waits for. A correction that fails
 * delays only the later revisions of its own period.
 */
final class CorrectionScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(CorrectionScheduler.class);

  /** Bounds the offers that are resent while the peers are slower or down. */
  private static final int MAX_UNFINISHED_COUNT = 256;

  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Computes a correction. The result completes when it is published and journaled. */
  @FunctionalInterface
  interface Task {
    CompletableFuture<?> publishRevision(long sealNumber, long period) throws IOException;
  }

  private record Failure(String message, long timeNanos, long retryDelayNanos) {}

  private final Catalog catalog;
  private final ManifestFetcher fetcher;
  private final DiskReserve reserve;
  private final Task task;
  private final Map<ManifestId, CompletableFuture<?>> publications = new TreeMap<>();
  private final Map<ManifestId, Failure> failures = new ConcurrentSkipListMap<>();

  CorrectionScheduler(Storage storage, Task task) {
    this.catalog = storage.catalog();
    this.fetcher = storage.fetcher();
    this.reserve = storage.reserve();
    this.task = task;
  }

  /** Describes the oldest correction that fails. Thread-safe. */
  Optional<String> findFailure() {
    return failures.values().stream().findFirst().map(Failure::message);
  }

  /** Attempts the next revision of each period that has a pending correction. */
  void publishCorrections() throws IOException {
    completePublishedCorrections();
    List<ManifestId> pendingIds = catalog.listPendingCorrections();
    failures.keySet().retainAll(Set.copyOf(pendingIds));
    publications.keySet().retainAll(Set.copyOf(pendingIds));
    var visitedPeriods = new HashSet<Long>();
    for (ManifestId id : pendingIds) {
      Failure failure = failures.get(id);
      // Its seal's revisions 0 come first, since both would use every replay thread's core.
      if (visitedPeriods.add(id.period())
          && id.sealNumber() <= catalog.getLastCompleteSeal()
          && !publications.containsKey(id)
          && publications.size() < MAX_UNFINISHED_COUNT
          && (failure == null
              || System.nanoTime() - failure.timeNanos() >= failure.retryDelayNanos())) {
        reserve.requireSpaceForCorrection();
        startCorrection(id);
        completePublishedCorrections();
      }
    }
  }

  private void startCorrection(ManifestId id) throws IOException {
    try {
      publications.put(id, task.publishRevision(id.sealNumber(), id.period()));
      failures.computeIfPresent(
          id,
          (_, failure) ->
              new Failure(
                  describeCorrection(id) + " waits for the signatures of a majority",
                  failure.timeNanos(),
                  failure.retryDelayNanos()));
    } catch (IOException | RuntimeException e) {
      recordFailure(id, e);
      fetcher.fetchManifests(List.of(id));
    }
  }

  private void completePublishedCorrections() {
    for (ManifestId id : List.copyOf(publications.keySet())) {
      CompletableFuture<?> publication = Objects.requireNonNull(publications.get(id));
      if (publication.isDone()) {
        publications.remove(id);
        try {
          publication.join();
          catalog.completeCorrection(id);
        } catch (IOException | RuntimeException e) {
          recordFailure(id, e);
        }
      }
    }
  }

  private static String describeCorrection(ManifestId id) {
    return "the correction of period " + id.period() + " at seal " + id.sealNumber();
  }

  private void recordFailure(ManifestId id, Exception cause) {
    String message = describeCorrection(id) + " failed: " + cause.getMessage();
    Failure previous = failures.get(id);
    if (previous == null) {
      LOGGER.warn("{}; it will be retried", message, cause);
    }
    long delayNanos =
        previous == null
            ? MIN_RETRY_DELAY_NANOS
            : Math.min(MAX_RETRY_DELAY_NANOS, 2 * previous.retryDelayNanos());
    failures.put(id, new Failure(message, System.nanoTime(), delayNanos));
  }
}
