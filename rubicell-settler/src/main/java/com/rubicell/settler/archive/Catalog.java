package com.rubicell.settler.archive;

import com.rubicell.journal.JournalIds;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settler.archive.SealManifest.PublishedStatement;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this settler has published. Thread-safe.
 *
 * <p>A seal is <em>open</em> from its checkpoint's quorum until revision 0 of each of its periods
 * has one too, and then <em>complete</em>. Its corrections are <em>pending</em> until each is
 * complete by itself. Only complete manifests are on disk: after a restart the replay repeats the
 * open ones with identical results. Memory holds one seal number for each revision.
 */
public final class Catalog {
  private static final Logger LOGGER = LoggerFactory.getLogger(Catalog.class);
  private static final int CACHED_MANIFEST_COUNT = 1024;
  private static final int PAGE_STATEMENT_COUNT = 500;
  private static final int PAGE_PENDING_COUNT = 50_000;

  private final DirectoryArchive store;
  private final Map<Long, SealManifest> openSeals = new TreeMap<>();
  private final NavigableMap<Long, List<Long>> closedPeriodsBySeal = new TreeMap<>();
  private final Map<ManifestId, CorrectionManifest> openCorrections = new TreeMap<>();
  private final NavigableSet<ManifestId> pendingCorrections = new TreeSet<>();
  private final NavigableSet<ManifestId> completeCorrections = new TreeSet<>();
  private final NavigableSet<ManifestId> unreadableManifests = new TreeSet<>();

  /**
   * The unreadable seals whose revisions are unknown. Each may have revised any period before its
   * value, which is the first that the next readable seal closed.
   */
  private final Map<Long, Long> endPeriodByUnindexedSeal = new TreeMap<>();

  private final LinkedHashMap<ManifestId, Manifest> cachedManifests = new LinkedHashMap<>();
  private final NavigableMap<Long, LongList> sealNumbersByPeriod = new TreeMap<>();

  /** Serializes the writers of manifests without blocking readers during fsync. */
  private final Object completionLock = new Object();

  private volatile long lastCompleteSeal;

  public Catalog(Path storeDirectory) {
    this.store = new DirectoryArchive(storeDirectory);
  }

  /** Reads the local manifests after the last complete seal. */
  public void loadLocalManifests() throws IOException {
    List<ManifestId> ids;
    try (Stream<Path> files =
        Files.list(
            Files.createDirectories(store.rootDirectory().resolve(ManifestFiles.DIRECTORY)))) {
      ids =
          files
              .flatMap(file -> ManifestId.parseFileName(file.getFileName().toString()).stream())
              .filter(id -> id.sealNumber() > lastCompleteSeal)
              .sorted()
              .toList();
    }
    synchronized (this) {
      ids.stream().filter(id -> !id.isSeal()).forEach(completeCorrections::add);
    }
    for (ManifestId id : ids) {
      try {
        if (id.isSeal()) {
          ManifestFiles.readManifest(store, id).ifPresent(file -> markComplete(file.manifest()));
        }
      } catch (IOException e) {
        LOGGER.warn("seal {} will be fetched or replayed: {}", id.sealNumber(), e.getMessage());
      }
    }
  }

  /** Stores a manifest that a quorum completed, in place of this settler's own if it has one. */
  void adoptManifest(ManifestFiles.EncodedManifest encoded) throws IOException {
    synchronized (completionLock) {
      store.writeFile(
          encoded.manifest().computeId().formatPath(),
          new ByteArrayInputStream(encoded.bytes()),
          Optional.empty());
      markComplete(encoded.manifest());
    }
  }

  public long getLastCompleteSeal() {
    return lastCompleteSeal;
  }

  /** Records the periods whose revision 0 a seal will yield. */
  public synchronized void registerClosedPeriods(long sealNumber, List<Long> periods) {
    closedPeriodsBySeal.put(sealNumber, periods);
    closedPeriodsBySeal.headMap(lastCompleteSeal, true).clear();
  }

  /** Publishes a checkpoint and its files, unless they are already published. */
  public synchronized void openSeal(SealManifest manifest) {
    if (manifest.sealNumber() > lastCompleteSeal) {
      openSeals.putIfAbsent(manifest.sealNumber(), manifest);
      registerCorrections(manifest);
    }
  }

  /** Publishes a statement, and returns false if it was already published. */
  public synchronized boolean addStatement(PublishedStatement statement) {
    var id = new ManifestId(statement.summary().seal(), statement.summary().period());
    SealManifest seal = openSeals.get(id.sealNumber());
    if (pendingCorrections.contains(id) && !openCorrections.containsKey(id)) {
      openCorrections.put(id, new CorrectionManifest(statement));
    } else if (statement.summary().revision() == 0
        && seal != null
        && seal.findStatement(id.period()).isEmpty()) {
      openSeals.put(id.sealNumber(), seal.addStatement(statement));
    } else {
      return false;
    }
    indexRevision(id.sealNumber(), id.period());
    return true;
  }

  /** Makes the first open seal durable. Does nothing if {@code sealNumber} is already complete. */
  public void completeSeal(long sealNumber) throws IOException {
    if (sealNumber == lastCompleteSeal + 1) {
      completeManifest(getManifest(sealNumber));
    }
  }

  /** Makes a published correction of a complete seal durable. */
  public void completeCorrection(ManifestId id) throws IOException {
    completeManifest(getManifest(id));
  }

  /** Returns the corrections that are not complete, by seal and then period. */
  public synchronized List<ManifestId> listPendingCorrections() {
    return List.copyOf(pendingCorrections);
  }

  /** Returns the first seal that is not complete, or has a pending correction. */
  public synchronized long getFirstUnfinishedSeal() {
    return pendingCorrections.isEmpty()
        ? lastCompleteSeal + 1
        : Math.min(lastCompleteSeal + 1, pendingCorrections.first().sealNumber());
  }

  /** Returns the complete manifests of which this settler has no intact copy. */
  public synchronized List<ManifestId> listUnreadableManifests() {
    return List.copyOf(unreadableManifests);
  }

  /** Returns the unreadable seals whose revisions are unknown. */
  synchronized List<Long> listUnindexedSeals() {
    return List.copyOf(endPeriodByUnindexedSeal.keySet());
  }

  /** Records all revisions of a seal whose manifest is unreadable. */
  synchronized void indexUnreadableSeal(long sealNumber, List<ManifestId> revisions) {
    revisions.forEach(revision -> indexRevision(sealNumber, revision.period()));
    endPeriodByUnindexedSeal.remove(sealNumber);
  }

  /** Returns the readable manifests of a complete seal and of its complete corrections. */
  public List<Manifest> listManifests(long sealNumber) {
    var ids = new ArrayList<>(List.of(ManifestId.forSeal(sealNumber)));
    ids.addAll(listCompleteCorrections(sealNumber, sealNumber));
    return ids.stream().flatMap(id -> findReadableManifest(id).stream()).toList();
  }

  synchronized List<ManifestId> listCompleteCorrections(long firstSeal, long lastSeal) {
    return List.copyOf(
        completeCorrections.subSet(
            ManifestId.forSeal(firstSeal), ManifestId.forSeal(lastSeal + 1)));
  }

  /** Returns empty for one of {@link #listUnreadableManifests}. */
  Optional<Manifest> findReadableManifest(ManifestId id) {
    try {
      return findManifest(id);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns the manifest of an open or complete seal. */
  public Optional<SealManifest> findManifest(long sealNumber) throws IOException {
    return findManifest(ManifestId.forSeal(sealNumber)).map(SealManifest.class::cast);
  }

  private synchronized Optional<Manifest> findManifest(ManifestId id) throws IOException {
    if (!isComplete(id)) {
      return Optional.ofNullable(
          id.isSeal() ? openSeals.get(id.sealNumber()) : openCorrections.get(id));
    }
    Manifest manifest = cachedManifests.get(id);
    if (manifest == null) {
      unreadableManifests.add(id);
      manifest =
          ManifestFiles.readManifest(store, id)
              .orElseThrow(() -> new IOException(id.formatPath() + " is missing"))
              .manifest();
      unreadableManifests.remove(id);
    }
    cachedManifests.putLast(id, manifest);
    if (cachedManifests.size() > CACHED_MANIFEST_COUNT) {
      cachedManifests.pollFirstEntry();
    }
    return Optional.of(manifest);
  }

  public SealManifest getManifest(long sealNumber) throws IOException {
    return (SealManifest) getManifest(ManifestId.forSeal(sealNumber));
  }

  private Manifest getManifest(ManifestId id) throws IOException {
    return findManifest(id)
        .orElseThrow(() -> new IllegalStateException(id.formatPath() + " is not published"));
  }

  /** Returns the revision of {@code period} that a seal yielded, if it is published. */
  public Optional<PublishedStatement> findStatement(long sealNumber, long period)
      throws IOException {
    return findManifest(resolveOwner(new ManifestId(sealNumber, period)))
        .flatMap(manifest -> manifest.findStatement(period));
  }

  public synchronized boolean hasStatement(long sealNumber, long period) {
    return sealNumbersByPeriod.getOrDefault(period, LongList.of()).contains(sealNumber);
  }

  public Optional<StoredFile> findFile(String path) throws IOException {
    Optional<ManifestId> owner = findOwner(path);
    return owner.isEmpty()
        ? Optional.empty()
        : findManifest(owner.get()).flatMap(manifest -> manifest.findFile(path));
  }

  /** As {@link #findFile}, but returns empty if the manifest is unreadable. */
  public Optional<StoredFile> findReadableFile(String path) {
    return findOwner(path)
        .flatMap(this::findReadableManifest)
        .flatMap(manifest -> manifest.findFile(path));
  }

  /** Returns the manifest that would list {@code path}. */
  Optional<ManifestId> findOwner(String path) {
    return ManifestId.parseStorePath(path).map(this::resolveOwner);
  }

  /** Revision 0 is in the seal's manifest, and in format version 1 corrections are too. */
  private synchronized ManifestId resolveOwner(ManifestId revision) {
    return pendingCorrections.contains(revision) || completeCorrections.contains(revision)
        ? revision
        : ManifestId.forSeal(revision.sealNumber());
  }

  /** Returns the published seal whose range contains the dispatch entry {@code index}. */
  public synchronized Optional<SealManifest> findSealOfDispatchEntry(long index)
      throws IOException {
    long low = 1;
    long high = lastCompleteSeal + openSeals.size() + 1;
    while (low < high) {
      long middle = (low + high) / 2;
      while (middle > low && unreadableManifests.contains(ManifestId.forSeal(middle))) {
        middle--;
      }
      if (getManifest(middle).cutIndexes().get(JournalIds.DISPATCH) < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return findManifest(low);
  }

  public synchronized StatementPage listStatements(long fromPeriod, long toPeriod)
      throws IOException {
    requireKnownPeriods(fromPeriod, toPeriod);
    var statements = new ArrayList<StatementSummary>();
    List<StatementPage.PendingCorrection> pending =
        Stream.concat(streamUnpublishedStatements(), pendingCorrections.stream())
            .filter(
                id ->
                    id.period() >= fromPeriod
                        && id.period() <= toPeriod
                        && !openCorrections.containsKey(id))
            .limit(PAGE_PENDING_COUNT)
            .map(id -> new StatementPage.PendingCorrection(id.period(), id.sealNumber()))
            .toList();
    for (long period : sealNumbersByPeriod.subMap(fromPeriod, true, toPeriod, true).keySet()) {
      if (statements.size() >= PAGE_STATEMENT_COUNT) {
        return new StatementPage(statements, true, pending);
      }
      statements.addAll(listRevisions(period));
    }
    return new StatementPage(statements, false, pending);
  }

  /** Periods close in order, so an absent one between two others is of an unreadable manifest. */
  private void requireKnownPeriods(long fromPeriod, long toPeriod) throws IOException {
    for (Map.Entry<Long, Long> seal : endPeriodByUnindexedSeal.entrySet()) {
      if (fromPeriod < seal.getValue()) {
        throw new IOException(
            "any period before "
                + seal.getValue()
                + " may have a revision in the unreadable "
                + ManifestId.forSeal(seal.getKey()).formatPath());
      }
    }
    if (unreadableManifests.isEmpty() || sealNumbersByPeriod.isEmpty()) {
      return;
    }
    long firstPeriod = Math.max(fromPeriod, sealNumbersByPeriod.firstKey());
    long lastPeriod = Math.min(toPeriod, sealNumbersByPeriod.lastKey());
    if (firstPeriod <= lastPeriod
        && sealNumbersByPeriod.subMap(firstPeriod, true, lastPeriod, true).size()
            <= lastPeriod - firstPeriod) {
      throw new IOException(
          "a period from "
              + firstPeriod
              + " to "
              + lastPeriod
              + " is in an unreadable manifest, such as "
              + unreadableManifests.first().formatPath());
    }
  }

  /** Returns the missing revisions 0 of each open seal that has published any revision. */
  private Stream<ManifestId> streamUnpublishedStatements() {
    return openSeals.values().stream()
        .filter(
            seal ->
                !seal.statements().isEmpty()
                    || openCorrections.keySet().stream()
                        .anyMatch(id -> id.sealNumber() == seal.sealNumber()))
        .flatMap(
            seal ->
                closedPeriodsBySeal.getOrDefault(seal.sealNumber(), List.of()).stream()
                    .filter(period -> seal.findStatement(period).isEmpty())
                    .map(period -> new ManifestId(seal.sealNumber(), period)));
  }

  private List<StatementSummary> listRevisions(long period) throws IOException {
    var revisions = new ArrayList<StatementSummary>();
    for (long sealNumber : Objects.requireNonNull(sealNumbersByPeriod.get(period))) {
      revisions.add(findStatement(sealNumber, period).orElseThrow().summary());
    }
    revisions.sort(Comparator.comparingInt(StatementSummary::revision));
    return revisions;
  }

  private void completeManifest(Manifest manifest) throws IOException {
    if (!isComplete(manifest.computeId())) {
      store.syncFiles(manifest.listAllFiles().stream().map(StoredFile::path).toList());
      adoptManifest(ManifestFiles.encodeManifest(manifest));
    }
  }

  private synchronized boolean isComplete(ManifestId id) {
    return id.isSeal()
        ? id.sealNumber() >= 1 && id.sealNumber() <= lastCompleteSeal
        : completeCorrections.contains(id);
  }

  private synchronized void markComplete(Manifest manifest) {
    ManifestId id = manifest.computeId();
    for (PublishedStatement statement : manifest.statements()) {
      var revision = new ManifestId(id.sealNumber(), statement.summary().period());
      indexRevision(id.sealNumber(), revision.period());
      pendingCorrections.remove(revision);
      openCorrections.remove(revision);
    }
    cachedManifests.remove(id);
    unreadableManifests.remove(id);
    if (manifest instanceof SealManifest seal) {
      registerCorrections(seal);
      endPeriodByUnindexedSeal.remove(id.sealNumber());
      long firstClosedPeriod =
          seal.statements().stream()
              .map(PublishedStatement::summary)
              .filter(summary -> summary.revision() == 0)
              .mapToLong(StatementSummary::period)
              .min()
              .orElse(Long.MAX_VALUE);
      for (long skipped = lastCompleteSeal + 1; skipped < id.sealNumber(); skipped++) {
        unreadableManifests.add(ManifestId.forSeal(skipped));
        endPeriodByUnindexedSeal.put(skipped, firstClosedPeriod);
      }
      openSeals.keySet().removeIf(number -> number <= id.sealNumber());
      lastCompleteSeal = Math.max(lastCompleteSeal, id.sealNumber());
    } else {
      completeCorrections.add(id);
    }
  }

  private void registerCorrections(SealManifest seal) {
    for (long period : seal.correctedPeriods()) {
      var id = new ManifestId(seal.sealNumber(), period);
      if (completeCorrections.contains(id)) {
        indexRevision(seal.sealNumber(), period);
      } else {
        pendingCorrections.add(id);
      }
    }
  }

  private void indexRevision(long sealNumber, long period) {
    LongList sealNumbers = sealNumbersByPeriod.computeIfAbsent(period, _ -> new LongArrayList(1));
    if (!sealNumbers.contains(sealNumber)) {
      sealNumbers.add(sealNumber);
    }
  }
}
