package com.rubicell.settler;

import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.verifier.replay.PreparedSeal;
import com.rubicell.verifier.store.RangeSpool;
import com.rubicell.verifier.trust.DispatchTree;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays and publishes each seal after the catalog's last complete one, on the replay thread.
 * Every step can be repeated, so recovery from any failure is a new session.
 */
final class ReplaySession implements AutoCloseable {
  /** Bounds the work that waits for a quorum. */
  static final int MAX_OPEN_SEALS = 8;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplaySession.class);
  private static final long POLL_INTERVAL_MILLIS = 25;
  private static final long MIN_SUCCESS_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long UNSEALED_REPLAY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A seal with its publications in progress. */
  private record OpenSeal(long number, List<CompletableFuture<?>> publications) {
    boolean isFinished() {
      return publications.stream().allMatch(CompletableFuture::isDone);
    }
  }

  private final StatementStore store;
  private final EntryFeed feed;
  private final Publisher publisher;
  private final RevisionPublisher revisions;
  private final PublicationDelays delays;
  private final RangeSpool spool;
  private final Deque<OpenSeal> openSeals = new ArrayDeque<>();
  private final ExecutorService syncExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("seal-sync").factory());
  private Optional<Future<?>> completion = Optional.empty();
  private MerkleFrontier frontier;
  private long lastReceivedSeal;
  private int subscribedJournalCount;
  private long lastUnsealedReplayNanos = System.nanoTime();

  ReplaySession(
      StatementStore store,
      EntryFeed feed,
      Publisher publisher,
      JournalWriter journalWriter,
      PublicationDelays delays,
      int epoch)
      throws IOException {
    this.store = store;
    this.feed = feed;
    this.publisher = publisher;
    this.revisions =
        new RevisionPublisher(
            store.getDirectory(), store.getSettlement(), publisher, journalWriter);
    this.delays = delays;
    store.getSettlement().discardUnsealedReplay();
    long sealNumber = store.getCatalog().getLastCompleteSeal();
    Optional<SealManifest> manifest = store.getCatalog().findManifest(sealNumber);
    frontier =
        manifest.map(seal -> MerkleFrontier.parse(seal.endFrontier())).orElse(MerkleFrontier.EMPTY);
    spool =
        new RangeSpool(
            store.getDirectory(),
            sealNumber,
            manifest.map(SealManifest::cutIndexes).orElse(List.of()),
            epoch);
  }

  /**
   * Runs until it fails or is interrupted. It also follows the journals of added shards.
   *
   * @param successHandler called once the session has lasted {@link #MIN_SUCCESS_NANOS}, if it has
   *     completed a seal or none is waiting
   */
  void runSession(int initialJournalCount, Consumer<Entry> entryListener, Runnable successHandler)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long initialSealNumber = spool.getLastSealNumber();
    while (true) {
      completeFinishedSeals();
      boolean hasEntries = receiveEntries(initialJournalCount, entryListener);
      if (!openNextSeal() && !hasEntries) {
        replayUnsealedEntries();
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
      if (System.nanoTime() - startNanos >= MIN_SUCCESS_NANOS
          && (lastReceivedSeal <= initialSealNumber
              || store.getCatalog().getLastCompleteSeal() > initialSealNumber)) {
        successHandler.run();
      }
    }
  }

  /** Passes entries to {@code entryListener} without replaying them, until {@code isFinished}. */
  void followJournals(int journalCount, Consumer<Entry> entryListener, BooleanSupplier isFinished)
      throws IOException, InterruptedException {
    while (!isFinished.getAsBoolean()) {
      if (!receiveEntries(journalCount, entryListener)) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }

  private boolean receiveEntries(int initialJournalCount, Consumer<Entry> entryListener)
      throws IOException {
    int journalCount = Math.max(spool.getJournalCount(), spool.getRequiredJournalCount());
    while (subscribedJournalCount < Math.max(initialJournalCount, journalCount)) {
      feed.subscribeToJournal(
          subscribedJournalCount, spool.getSubscriptionIndex(subscribedJournalCount));
      subscribedJournalCount++;
    }
    List<Entry> entries = feed.takeEntries();
    for (Entry entry : entries) {
      int journalId = entry.header().journalId();
      long subscriptionIndex = spool.getSubscriptionIndex(journalId);
      if (spool.skipEntry(entry)) {
        if (spool.getSubscriptionIndex(journalId) < subscriptionIndex) {
          feed.subscribeToJournal(journalId, spool.getSubscriptionIndex(journalId));
        }
        continue;
      }
      entryListener.accept(entry);
      spool.appendEntry(entry);
      if (journalId == JournalIds.DISPATCH
          && entry.header().type() == DispatchEntryType.SEAL.getNumber()) {
        lastReceivedSeal = RecordCodec.of(Seal.class).decode(entry.payload()).number();
      }
    }
    return !entries.isEmpty();
  }

  long getLastSealNumber() {
    return spool.getLastSealNumber();
  }

  private void replayUnsealedEntries() throws IOException {
    if (openSeals.isEmpty()
        && System.nanoTime() - lastUnsealedReplayNanos >= UNSEALED_REPLAY_INTERVAL_NANOS) {
      try {
        store.getSettlement().replayUnsealedEntries(spool);
      } catch (RuntimeException e) {
        LOGGER.warn(
            "seal {} will be replayed from its first entry: {}",
            spool.getLastSealNumber() + 1,
            e.toString());
      }
      lastUnsealedReplayNanos = System.nanoTime();
    }
  }

  /** Syncs one seal at a time on another thread, so that no later statement waits for the disk. */
  private void completeFinishedSeals() throws IOException, InterruptedException {
    if (completion.isPresent() && completion.get().isDone()) {
      try {
        completion.get().get();
      } catch (ExecutionException e) {
        throw new IOException(
            "cannot sync seal " + openSeals.getFirst().number() + ": " + e.getCause(), e);
      }
      completion = Optional.empty();
      openSeals.removeFirst();
    }
    if (completion.isEmpty() && !openSeals.isEmpty() && openSeals.getFirst().isFinished()) {
      OpenSeal seal = openSeals.getFirst();
      seal.publications().forEach(CompletableFuture::join);
      completion =
          Optional.of(
              syncExecutor.submit(
                  () -> {
                    store.getCatalog().completeSeal(seal.number());
                    return seal;
                  }));
    }
  }

  /** Waits for the sync in progress, because the next session rewrites that seal's files. */
  @Override
  public void close() {
    syncExecutor.close();
  }

  private boolean openNextSeal() throws IOException {
    Optional<RangeSpool.SealedRange> range =
        openSeals.size() < MAX_OPEN_SEALS ? spool.completeNextSeal() : Optional.empty();
    if (range.isEmpty()) {
      return false;
    }
    long sealNumber = range.get().seal().number();
    PreparedSeal prepared = store.getSettlement().prepareSeal(sealNumber);
    MerkleFrontier startFrontier = frontier;
    frontier = DispatchTree.extend(frontier, prepared.dispatchHeaders()).end();
    var seal = new OpenSeal(sealNumber, new ArrayList<>());
    openSeals.add(seal);
    List<Long> cutIndexes = range.get().seal().cuts().stream().map(Cut::index).toList();
    List<StoredFile> files =
        revisions.describeFiles(
            Stream.concat(range.get().paths().stream(), prepared.files().stream()),
            range.get().digestByPath());
    seal.publications()
        .add(
            publisher.publishSeal(
                sealNumber,
                cutIndexes,
                startFrontier,
                frontier,
                files,
                prepared.closedPeriods(),
                prepared.revisedPeriods()));
    for (long period : prepared.closedPeriods()) {
      seal.publications()
          .add(
              revisions
                  .publishRevision(sealNumber, period)
                  .thenRun(() -> delays.recordPublication(prepared.timeMillis())));
    }
    return true;
  }
}
