package com.rubicell.settler;

import com.rubicell.attestation.TrustedKey;
import com.rubicell.consensus.JournalSubscriber;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.Archive;
import com.rubicell.settler.archive.ArchiveConfiguration;
import com.rubicell.settler.archive.ArchiveMarker;
import com.rubicell.settler.archive.Archiver;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.DiskReserve;
import com.rubicell.settler.archive.EpochLayout;
import com.rubicell.settler.archive.FileCache;
import com.rubicell.settler.archive.SealManifest.PublishedStatement;
import com.rubicell.settler.archive.Storage;
import com.rubicell.settler.history.UnsealedRestrictions;
import com.rubicell.settler.query.QueryServer;
import com.rubicell.settler.query.SettlerClient;
import com.rubicell.settler.signing.KeyDirectory;
import com.rubicell.settler.signing.KeyRing;
import com.rubicell.settler.snapshot.SnapshotArchiver;
import com.rubicell.settler.snapshot.SnapshotClient;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.NodeStatus;
import com.rubicell.verifier.replay.MeasurementReviser;
import com.rubicell.verifier.replay.StoreSettlement;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One settler. Each of its tasks has a thread, so neither an unreachable archive nor a correction
 * delays a new period.
 */
public final class Settler {

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CORRECTION_POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration QUERY_RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_LISTED_PATH_COUNT = 10;

  private final NodeContext context;
  private final Environment environment;
  private final JournalSubscriber subscriber;
  private final JournalWriter journalWriter;
  private final SettlerClient peerClient;
  private final Reachability reachability;
  private final KeyDirectory keyDirectory;
  private final Storage storage;
  private final SnapshotArchiver snapshots;
  private final UnsealedRestrictions restrictions;
  private final CorrectionScheduler corrections;
  private final long archiveCheckBytesPerSecond;
  private final Catalog catalog;
  private final StatementStore store;
  private final Archiver archiver;
  private final Publisher publisher;
  private final PublicationDelays publicationDelays;
  private final Map<String, Supplier<Optional<String>>> failuresByTask = new TreeMap<>();
  private final Set<TrustedKey> announcedKeys = new HashSet<>();
  private final RetryLoop replayLoop =
      new RetryLoop("replay", RETRY_INTERVAL, this::replayJournals);
  private volatile KeyRing keyRing;
  private volatile boolean hasLoadedManifests;

  private volatile long lastSealAtReplayFailure;
  private long lastReportedSeal;
  private boolean hasRepeatedDigests;

  private Settler(
      NodeContext context,
      JournalSubscriber subscriber,
      DispatchClient dispatchClient,
      BooleanSupplier reachesDispatchMajority,
      BooleanSupplier hasLoadedRevocations)
      throws IOException {
    this.context = context;
    this.environment = context.getEnvironment();
    this.subscriber = subscriber;
    this.journalWriter = new JournalWriter(environment, dispatchClient);
    var configuration =
        context.getSection(SettlerConfiguration.TABLE_NAME, SettlerConfiguration.class);
    List<NodeId> peers =
        context.getSettings().getSettlers().stream()
            .filter(node -> !node.equals(context.getNodeId()))
            .toList();
    peerClient = new SettlerClient(environment, peers);
    reachability = new Reachability(environment, peers, peerClient, reachesDispatchMajority);
    keyDirectory = new KeyDirectory(context.getNodeId(), context.getNodeDirectory());
    keyRing = keyDirectory.loadKeys();
    Archive archive =
        context
            .getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class)
            .createSettlerArchive(
                Objects.requireNonNull(context.getNodeDirectory().getParent()),
                ArchiveMarker.Owner.readOwner(
                    context.getSettings().clusterId(), context.getNodeDirectory()),
                EpochLayout.fromConfiguration(context.getConfiguration()),
                () -> keyRing.trustFile());
    Path directory = context.getDataDirectory();
    catalog = new Catalog(directory);
    int threadCount = configuration.getReplayThreadCount();
    var regenerator =
        new FileRegenerator(
            directory, catalog, () -> new EntryFeed(environment, subscriber), threadCount);
    var cache = new FileCache(directory, archive, peerClient, regenerator, System::nanoTime);
    store = new StatementStore(directory, catalog, cache, threadCount);
    var sources = new Storage.Sources(directory, archive, peerClient, () -> keyRing.trustFile());
    snapshots =
        new SnapshotArchiver(
            context.getSettings(),
            new SnapshotClient(environment),
            sources,
            catalog,
            this::getUnretiredKeys);
    restrictions =
        new UnsealedRestrictions(
            archive, context.getSettings().epoch(), context.getNodeId(), directory);
    storage =
        Storage.createStorage(
            sources,
            new DiskReserve(catalog, directory.toFile()::getUsableSpace),
            cache,
            new ReplayInputs(store),
            configuration.getRetainedSealCount());
    archiver = storage.archiver();
    archiveCheckBytesPerSecond = configuration.getArchiveCheckBytesPerSecond();
    // A key may have been retired while this settler was down.
    publisher =
        new Publisher(
            environment,
            context.getSettings().clusterId(),
            peers,
            () ->
                hasLoadedRevocations.getAsBoolean()
                    ? getUnretiredKeys()
                    : keyRing.applyRetirements(_ -> 0),
            store);
    corrections =
        new CorrectionScheduler(
            storage,
            new RevisionPublisher(directory, store.createSettlement(), publisher, journalWriter)
                ::publishRevision);
    publicationDelays =
        new PublicationDelays(
            context.getMeterRegistry().timer("rubicell.settler.publication"),
            environment::getWallClockMillis);
  }

  /** Starts a settler that runs until {@code context} is closed. Call it on the node thread. */
  public static void startSettler(
      NodeContext context,
      JournalSubscriber subscriber,
      DispatchClient dispatchClient,
      BooleanSupplier reachesDispatchMajority,
      BooleanSupplier hasLoadedRevocations)
      throws IOException {
    var settler =
        new Settler(
            context, subscriber, dispatchClient, reachesDispatchMajority, hasLoadedRevocations);
    QueryServer.startServer(
        context.getEnvironment(),
        settler.store,
        settler.publisher::signLogCheckpoint,
        Thread::startVirtualThread);
    settler.fetchCommitIndex(dispatchClient);
    context.setStatusSource(settler::getStatus);
    settler.registerGauge("complete.seal", settler.catalog::getLastCompleteSeal);
    settler.registerGauge("archived.seal", settler.archiver::getLastArchivedSeal);
    settler.registerGauge(
        "disagreeing.peers", () -> settler.publisher.listDisagreeingPeers().size());
    settler.startLoop("replay", settler.replayLoop, settler.replayLoop::findFailure);
    settler.startCorrections();
    settler.startStorage();
    var keyLoop = new RetryLoop("keys", RETRY_INTERVAL, settler::reloadKeys);
    settler.startLoop(
        "keys",
        keyLoop,
        () ->
            keyLoop
                .findFailure()
                .or(settler::findMissingKey)
                .or(settler.publisher::findSignatureFailure));
    settler.startLoop("report", settler::reportProgress);
  }

  /** Repeats the query until a leader answers. */
  private void fetchCommitIndex(DispatchClient dispatchClient) {
    dispatchClient.sendQuery(
        new DispatchRequest.ListEvents(Optional.of(Long.MAX_VALUE), /* limit= */ 1),
        DispatchReply.Events.class,
        reply ->
            reply.ifPresentOrElse(
                events -> store.setCommitIndexAtStart(events.lastIndex()),
                () ->
                    environment.schedule(
                        QUERY_RETRY_DELAY.toNanos(), () -> fetchCommitIndex(dispatchClient))));
  }

  private void startCorrections() {
    registerGauge("pending.corrections", () -> catalog.listPendingCorrections().size());
    var loop =
        new RetryLoop(
            "corrections",
            CORRECTION_POLL_INTERVAL,
            deferUntil(store::isCaughtUp, corrections::publishCorrections));
    startLoop("corrections", loop, () -> loop.findFailure().or(corrections::findFailure));
    var reviser =
        new MeasurementReviser(
            new StoreSettlement(store.getDirectory(), store::resolveFile, /* threadCount= */ 1),
            context.getSettings().periodSeconds());
    startLoop(
        "measurements",
        deferUntil(
            store::isCaughtUp,
            new MeasurementTask(store.getDirectory(), catalog, reviser, journalWriter)));
  }

  private void startStorage() {
    registerGauge("archive.lost.files", () -> storage.writer().listLostPaths().size());
    registerGauge("archive.repaired.files", storage.writer()::getRepairCount);
    startLoop("archive", deferUntil(() -> hasLoadedManifests, storage::archiveAndEvict));
    startLoop(
        "restrictions", () -> restrictions.uploadRestrictions(archiver.getLastArchivedSeal()));
    startLoop("snapshots", () -> snapshots.archiveSnapshots(archiver.getLastArchivedSeal()));
    startLoop(
        "scrub",
        deferUntil(
            () -> hasLoadedManifests,
            () ->
                storage
                    .scrubber()
                    .checkArchive(archiveCheckBytesPerSecond * RETRY_INTERVAL.toSeconds())));
    startLoop(
        "prefetch",
        deferUntil(
            store::isCaughtUp,
            () -> {
              storage.fetcher().fetchUnreadableManifests();
              storage.prefetcher().copyFiles(storage.reserve());
            }));
  }

  private static RetryLoop.Task deferUntil(BooleanSupplier condition, RetryLoop.Task task) {
    return () -> {
      if (condition.getAsBoolean()) {
        task.run();
      }
    };
  }

  private void startLoop(String name, RetryLoop.Task task) {
    var loop = new RetryLoop(name, RETRY_INTERVAL, task);
    startLoop(name, loop, loop::findFailure);
  }

  private void startLoop(String name, RetryLoop loop, Supplier<Optional<String>> failure) {
    failuresByTask.put(name, failure);
    registerGauge(name + ".failing", () -> failure.get().isPresent() ? 1 : 0);
    Thread thread =
        loop.startThread((_, error) -> environment.execute(() -> stopNode(name, error)));
    context.addShutdownTask(thread::interrupt);
  }

  private static void stopNode(String threadName, Throwable error) {
    throw new IllegalStateException("the " + threadName + " thread failed", error);
  }

  private void registerGauge(String name, Supplier<Number> value) {
    Gauge.builder("rubicell.settler." + name, value).register(context.getMeterRegistry());
  }

  private NodeStatus getStatus() {
    var details = new TreeMap<String, Object>();
    details.put("complete_seal", catalog.getLastCompleteSeal());
    details.put("archived_seal", archiver.getLastArchivedSeal());
    details.put("seal_to_statement_ms", publicationDelays.listRecentMillis());
    List<String> disagreeingPeers = publisher.listDisagreeingPeers();
    if (!disagreeingPeers.isEmpty()) {
      details.put("disagreeing_peers", disagreeingPeers);
    }
    List<String> lostPaths = storage.writer().listLostPaths();
    if (!lostPaths.isEmpty()) {
      details.put("archive_lost_files", lostPaths.stream().limit(MAX_LISTED_PATH_COUNT).toList());
    }
    if (storage.writer().getRepairCount() > 0) {
      details.put("archive_repaired_files", storage.writer().getRepairCount());
    }
    failuresByTask.forEach(
        (name, failure) ->
            failure.get().ifPresent(message -> details.put(name + "_failure", message)));
    details.put("unreachable_settlers", reachability.listUnreachablePeers());
    Optional<String> linkFailure = reachability.findFailure();
    linkFailure.ifPresent(message -> details.put("link_failure", message));
    if (hasLoadedManifests && !store.isCaughtUp()) {
      details.put("catch_up_failure", "too few of the peers and the archive confirm the last seal");
    }
    boolean canSign =
        getUnretiredKeys().findSigningKey(catalog.getLastCompleteSeal() + 1).isPresent();
    boolean isInMinority = disagreeingPeers.size() > context.getSettings().settlerCount() / 2;
    boolean isStuck =
        details.containsKey("replay_failure")
            && catalog.getLastCompleteSeal() == lastSealAtReplayFailure;
    return new NodeStatus(
        storage.prefetcher().hasEssentialFiles()
            && !store.mayLackDigests()
            && canSign
            && publisher.findSignatureFailure().isEmpty()
            && linkFailure.isEmpty()
            && !isInMinority
            && !isStuck,
        details);
  }

  private void replayJournals() throws IOException, InterruptedException {
    fetchManifests();
    int journalCount = 1 + context.getSettings().meteringShardCount();
    try (var feed = new EntryFeed(environment, subscriber);
        var session =
            new ReplaySession(
                store,
                feed,
                publisher,
                journalWriter,
                publicationDelays,
                context.getSettings().epoch())) {
      var listener =
          restrictions.createListener(session.getLastSealNumber()).andThen(store::recordEntry);
      if (store.isCaughtUp()) {
        session.runSession(journalCount, listener, replayLoop::clearFailure);
      } else {
        // A settler without peers must still archive exclusions and revocations.
        session.followJournals(journalCount, listener, reachability::reachesSettlerMajority);
      }
    } finally {
      lastSealAtReplayFailure = catalog.getLastCompleteSeal();
      publisher.cancelPublications();
    }
  }

  /**
   * A majority includes a signer of each seal, unless its disks are empty. A source that does not
   * answer shows nothing about what is published.
   */
  private void fetchManifests() throws IOException {
    catalog.loadLocalManifests();
    boolean reachedMajority = reachability.reachesSettlerMajority();
    boolean isConfirmed = storage.fetcher().fetchAllManifests();
    hasLoadedManifests = true;
    if (reachedMajority
        && reachability.reachesSettlerMajority()
        && (isConfirmed || catalog.getLastCompleteSeal() > 0)) {
      store.markCaughtUp();
    }
  }

  /** The journal has a rotation before its first seal, but its files may arrive later. */
  private KeyRing getUnretiredKeys() {
    return keyRing.applyRetirements(context.getRevocations()::getRetirementSeal);
  }

  private void reloadKeys() throws IOException {
    keyRing = keyDirectory.loadKeys();
    keyDirectory.retainKeys(keyRing, hasLoadedManifests ? catalog.getFirstUnfinishedSeal() : 0);
  }

  private Optional<String> findMissingKey() {
    return Stream.concat(
            Stream.of(catalog.getLastCompleteSeal() + 1),
            Stream.of(catalog.getFirstUnfinishedSeal())
                .filter(seal -> keyRing.isSignerOfSeal(context.getNodeId(), seal)))
        .filter(seal -> store.isCaughtUp() && getUnretiredKeys().findSigningKey(seal).isEmpty())
        .findFirst()
        .map(
            seal ->
                "no signing key in " + context.getNodeDirectory() + " is trusted for seal " + seal);
  }

  /**
   * A restore may end the dispatch journal at the last signed seal, before the digests of the
   * latest statements. This appends digests, newest first, until they are found in the archived
   * ranges.
   */
  private void repeatStatementDigests() throws IOException {
    long lastSeal = catalog.getLastCompleteSeal();
    long oldestAffectedSeal = lastSeal;
    for (long seal = lastSeal;
        seal > Math.max(0, oldestAffectedSeal - ReplaySession.MAX_OPEN_SEALS);
        seal--) {
      long archivedIndex = catalog.getManifest(lastSeal).cutIndexes().get(JournalIds.DISPATCH);
      for (PublishedStatement statement :
          catalog.listManifests(seal).stream()
              .flatMap(manifest -> manifest.statements().stream())
              .toList()) {
        if (journalWriter.appendDigest(statement.parseAttestation().claim()).join()
            > archivedIndex) {
          oldestAffectedSeal = seal;
        }
      }
    }
  }

  /** Journals archive progress and new keys. Blocks while the dispatch journal has no quorum. */
  private void reportProgress() throws IOException {
    if (context.getSettings().epoch() > 1 && store.isCaughtUp() && !hasRepeatedDigests) {
      repeatStatementDigests();
      hasRepeatedDigests = true;
    }
    long sealNumber = archiver.getLastArchivedSeal();
    // Replicas delete their entries up to the reported indexes.
    if (sealNumber > lastReportedSeal && store.confirmSeal(sealNumber)) {
      long[] cutIndexes =
          catalog.getManifest(sealNumber).cutIndexes().stream()
              .mapToLong(Long::longValue)
              .toArray();
      journalWriter
          .appendEntry(new ArchiveProgress(context.getNodeId().index(), sealNumber, cutIndexes))
          .join();
      lastReportedSeal = sealNumber;
    }
    for (TrustedKey key : keyRing.trustFile().keys()) {
      if (key.signer().equals(context.getNodeId()) && announcedKeys.add(key)) {
        journalWriter
            .appendEntry(
                new KeyAnnouncement(key.signer().toString(), key.key().toBytes(), key.firstSeal()))
            .join();
      }
    }
  }
}
