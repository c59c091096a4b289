package com.rubicell.settler;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.BundleListing.Document;
import com.rubicell.model.statement.BundleListing.FileReference;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.FileCache;
import com.rubicell.settler.archive.ManifestId;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.settler.query.PublishedContent;
import com.rubicell.settler.query.SettlerAnswer;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Resolves a settler's files for the replay and for queries. Thread-safe. */
final class StatementStore implements PublishedContent {
  private static final long PUBLICATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long PUBLICATION_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Path directory;
  private final Catalog catalog;
  private final FileCache cache;
  private final int replayThreadCount;
  private final StoreSettlement settlement;
  private final ReproducedFiles reproducedFiles;
  private final Map<StatementDigest, Long> indexByMissingStatement = new ConcurrentHashMap<>();
  private final SignedStatements signedStatements;
  private final Set<StatementDigest> statementsSignedBeforeStart;
  private final NavigableMap<Long, Digest> journaledHashBySeal = new ConcurrentSkipListMap<>();
  private volatile boolean isCaughtUp;
  private final AtomicLong lastReceivedIndex = new AtomicLong();
  private volatile long commitIndexAtStart = Long.MAX_VALUE;

  StatementStore(Path directory, Catalog catalog, FileCache cache, int replayThreadCount)
      throws IOException {
    this.directory = directory;
    this.signedStatements = new SignedStatements(directory);
    this.statementsSignedBeforeStart = Set.copyOf(signedStatements.retainUnfinished(_ -> false));
    this.catalog = catalog;
    this.cache = cache;
    this.replayThreadCount = replayThreadCount;
    this.settlement = createSettlement();
    this.reproducedFiles = new ReproducedFiles(this::createSettlement);
  }

  /** Returns a replay over this store for another thread. */
  StoreSettlement createSettlement() {
    return new StoreSettlement(directory, this::resolveFile, replayThreadCount);
  }

  Path getDirectory() {
    return directory;
  }

  Catalog getCatalog() {
    return catalog;
  }

  StoreSettlement getSettlement() {
    return settlement;
  }

  boolean isCaughtUp() {
    return isCaughtUp;
  }

  /** Allows answers that an old or empty disk would make wrong: listings and absences. */
  void markCaughtUp() {
    isCaughtUp = true;
  }

  @Override
  public StatementPage listStatements(long fromPeriod, long toPeriod) throws IOException {
    requireCaughtUp();
    return catalog.listStatements(fromPeriod, toPeriod);
  }

  /** Records a committed entry of any journal, which the replay may not have reached. */
  void recordEntry(Entry entry) {
    if (entry.header().journalId() == JournalIds.DISPATCH) {
      if (entry.header().type() == DispatchEntryType.STATEMENT_DIGEST.getNumber()) {
        indexByMissingStatement.put(
            RecordCodec.of(StatementDigest.class).decode(entry.payload()), entry.header().index());
      } else if (entry.header().type() == DispatchEntryType.SEAL.getNumber()) {
        journaledHashBySeal.put(
            RecordCodec.of(Seal.class).decode(entry.payload()).number(),
            entry.header().computeHash());
      }
      // Each replay session starts again at the last complete seal.
      lastReceivedIndex.accumulateAndGet(entry.header().index(), Math::max);
    }
  }

  /** Records a statement that a quorum has signed, which a peer may publish first. */
  void recordSignedStatement(StatementDigest digest) {
    signedStatements.addStatement(digest);
  }

  /**
   * Returns whether the journal has delivered the signed seal {@code sealNumber} or a later one,
   * and forgets the earlier ones. After an abandoned restore, the archive may hold another
   * journal's.
   */
  boolean confirmSeal(long sealNumber) throws IOException {
    journaledHashBySeal.headMap(sealNumber).clear();
    Map.Entry<Long, Digest> journaled = journaledHashBySeal.ceilingEntry(sealNumber);
    return journaled != null
        && catalog.findManifest(journaled.getKey()).stream()
            .flatMap(manifest -> manifest.statements().stream())
            .anyMatch(
                statement ->
                    statement.parseAttestation().claim().sealHash().equals(journaled.getValue()));
  }

  /**
   * {@code index} must have been the dispatch journal's commit index after this process started.
   */
  void setCommitIndexAtStart(long index) {
    commitIndexAtStart = index;
  }

  @Override
  public boolean mayLackDigests() {
    return lastReceivedIndex.get() < commitIndexAtStart;
  }

  /**
   * Waits briefly for signed statements, which are normally published within a round trip. Peers'
   * probes call this too, which keeps the sets small.
   */
  @Override
  public List<StatementDigest> listMissingStatements(long fromPeriod, long toPeriod) {
    // A restore may have annulled the seal of a signed statement, and reused its number.
    List<StatementDigest> signed =
        selectPeriods(
            signedStatements.retainUnfinished(
                digest ->
                    isPublished(digest) || digest.sealNumber() < catalog.getFirstUnfinishedSeal()),
            fromPeriod,
            toPeriod);
    long deadlineNanos = System.nanoTime() + PUBLICATION_TIMEOUT_NANOS;
    while (!signed.stream().allMatch(this::isPublished) && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(PUBLICATION_POLL_INTERVAL_NANOS);
    }
    indexByMissingStatement.keySet().removeIf(this::isPublished);
    return Stream.concat(
            signed.stream().filter(digest -> !isPublished(digest)),
            selectPeriods(indexByMissingStatement.keySet(), fromPeriod, toPeriod).stream())
        .distinct()
        .toList();
  }

  @Override
  public boolean isFromBeforeStart(StatementDigest digest) {
    Long index = indexByMissingStatement.get(digest);
    return statementsSignedBeforeStart.contains(digest)
        || (index != null && index <= commitIndexAtStart);
  }

  private static List<StatementDigest> selectPeriods(
      Collection<StatementDigest> digests, long fromPeriod, long toPeriod) {
    return digests.stream()
        .filter(digest -> digest.period() >= fromPeriod && digest.period() <= toPeriod)
        .toList();
  }

  private boolean isPublished(StatementDigest digest) {
    return catalog.hasStatement(digest.sealNumber(), digest.period());
  }

  @Override
  public Optional<BundleListing> findBundle(long period, int revision, boolean includesJournals)
      throws IOException {
    // In this order, a statement that is published meanwhile is not taken for an absent one.
    boolean mayBePublished =
        mayLackDigests()
            || listMissingStatements(period, period).stream()
                .anyMatch(digest -> digest.revision() == revision);
    for (StatementSummary statement : catalog.listStatements(period, period).statements()) {
      if (statement.revision() == revision) {
        return Optional.of(listBundle(statement, includesJournals));
      }
    }
    return confirmAbsence(mayBePublished);
  }

  @Override
  public Optional<String> findConsistencyProof(long oldSize, long newSize) throws IOException {
    requireCaughtUp();
    boolean mayBePublished =
        mayLackDigests() || !listMissingStatements(0, Long.MAX_VALUE).isEmpty();
    var hashes = new ArrayList<Digest>();
    // The old tree's subtrees may end in any seal, whose headers only the archive has.
    MerkleFrontier oldFrontier =
        catalog
            .findSealOfDispatchEntry(oldSize + 1)
            .map(seal -> MerkleFrontier.parse(seal.startFrontier()))
            .orElse(MerkleFrontier.EMPTY);
    for (ConsistencyProof.TreeNode node : ConsistencyProof.listNodes(oldSize, newSize)) {
      if (node.end() <= oldFrontier.treeSize()) {
        hashes.add(oldFrontier.subtreeHashes().get(Long.bitCount(node.start())));
        continue;
      }
      Optional<SealManifest> seal = catalog.findSealOfDispatchEntry(node.end());
      if (seal.isEmpty()) {
        return confirmAbsence(mayBePublished);
      }
      hashes.add(computeNodeHash(node, seal.get()));
    }
    return Optional.of(new ConsistencyProof(oldSize, hashes).format());
  }

  @Override
  public Optional<SettlerAnswer.Chunk> readChunk(
      String path, long offset, int maxLength, boolean mayQueryPeers) throws IOException {
    Optional<StoredFile> file = findStoredFile(path);
    if (file.isPresent()) {
      return Optional.of(
          new SettlerAnswer.Chunk(
              file.get().sizeBytes(),
              cache.readBytes(file.get(), offset, maxLength, mayQueryPeers)));
    }
    if (mayQueryPeers) {
      requireCaughtUp();
    }
    // Only settlers get manifests, because they check each against its checksum and signatures.
    Optional<Path> manifestFile = cache.findManifestFile(path).filter(_ -> !mayQueryPeers);
    Optional<byte[]> content =
        manifestFile.isPresent()
            ? Optional.of(Files.readAllBytes(manifestFile.get()))
            : findReproducedFile(path);
    return content.map(
        bytes -> {
          int start = (int) Math.min(offset, bytes.length);
          return new SettlerAnswer.Chunk(
              bytes.length,
              Arrays.copyOfRange(bytes, start, start + Math.min(bytes.length - start, maxLength)));
        });
  }

  /** Returns a published file that is not stored, but computed on request. */
  private Optional<byte[]> findReproducedFile(String path) throws IOException {
    Optional<byte[]> cached = reproducedFiles.findCachedFile(path);
    Optional<ManifestId> revision = ManifestId.parseStorePath(path);
    if (cached.isPresent() || revision.isEmpty()) {
      return cached;
    }
    long sealNumber = revision.get().sealNumber();
    long period = revision.get().period();
    Optional<StatementSummary> statement =
        catalog.findStatement(sealNumber, period).map(SealManifest.PublishedStatement::summary);
    if (statement.isPresent()) {
      for (FileReference file : settlement.listReproducedFiles(sealNumber, period)) {
        if (file.source().equals(path)) {
          return Optional.of(reproducedFiles.reproduceFile(statement.get(), file.path()));
        }
      }
    }
    return Optional.empty();
  }

  private List<FileReference> listFiles(StatementSummary statement, boolean includesJournals)
      throws IOException {
    long sealNumber = statement.seal();
    long period = statement.period();
    var files = new ArrayList<>(settlement.listReproducedFiles(sealNumber, period));
    if (files.isEmpty()) {
      for (String name : List.of(Statement.FILE_NAME, BatteryTotalsCsv.FILE_NAME)) {
        files.add(
            createReference(
                name, getStoredFile(SealFiles.getRevisionPath(sealNumber, period, name))));
      }
    }
    if (includesJournals) {
      for (String path : settlement.listJournalPaths(sealNumber, period)) {
        files.add(createReference(path, getStoredFile(path)));
      }
    } else {
      String name = StoreSettlement.CHANGED_ROWS_FILE;
      findStoredFile(SealFiles.getRevisionPath(sealNumber, period, name))
          .ifPresent(file -> files.add(createReference(name, file)));
    }
    return files;
  }

  private static FileReference createReference(String bundlePath, StoredFile file) {
    return new FileReference(bundlePath, file.path(), file.sizeBytes(), file.sha256());
  }

  private BundleListing listBundle(StatementSummary statement, boolean includesJournals)
      throws IOException {
    List<FileReference> files = listFiles(statement, includesJournals);
    SealManifest seal = catalog.getManifest(statement.seal());
    List<Document> documents =
        List.of(
            new Document(MerkleFrontier.FILE_NAME, seal.startFrontier()),
            new Document(SignedCheckpoint.FILE_NAME, seal.checkpoint()),
            new Document(
                Attestation.FILE_NAME,
                catalog
                    .findStatement(statement.seal(), statement.period())
                    .orElseThrow()
                    .attestation()));
    return new BundleListing(statement, documents, files);
  }

  private Digest computeNodeHash(ConsistencyProof.TreeNode node, SealManifest seal)
      throws IOException {
    MerkleFrontier frontier = MerkleFrontier.parse(seal.startFrontier());
    byte[] headers =
        Files.readAllBytes(
            resolveFile(SealFiles.getHeadersPath(seal.sealNumber(), JournalIds.DISPATCH)));
    List<Digest> entryHashes =
        IntStream.range(0, Math.toIntExact(node.end() - frontier.treeSize()))
            .mapToObj(
                offset -> Digest.compute(headers, offset * EntryHeader.BYTES, EntryHeader.BYTES))
            .toList();
    return frontier
        .appendLeaves(entryHashes.subList(0, entryHashes.size() - 1))
        .computeNodeHash(node.start(), entryHashes.getLast());
  }

  /** The files of an incomplete seal were written by this process and are never evicted. */
  Path resolveFile(String path) throws IOException {
    boolean isOfOpenSeal =
        ManifestId.parseStorePath(path)
            .filter(id -> id.sealNumber() > catalog.getLastCompleteSeal())
            .isPresent();
    return isOfOpenSeal
        ? directory.resolve(path)
        : cache.fetchReplayInput(getStoredFile(path), /* mayRegenerate= */ true);
  }

  private StoredFile getStoredFile(String path) throws IOException {
    return findStoredFile(path).orElseThrow(() -> new IOException("no manifest lists " + path));
  }

  /** Entries carry their own hashes, so later seals can still use those whose manifest is lost. */
  private Optional<StoredFile> findStoredFile(String path) throws IOException {
    try {
      return catalog.findFile(path);
    } catch (IOException e) {
      if (StoredFile.isRangeFile(path) || path.endsWith(".entries")) {
        return Optional.of(cache.describeArchivedFile(path).orElseThrow(() -> e));
      }
      throw e;
    }
  }

  private <T> Optional<T> confirmAbsence(boolean mayBePublished) throws IOException {
    requireCaughtUp();
    if (mayBePublished) {
      throw new IOException("still catching up with the statements that are journaled or signed");
    }
    return Optional.empty();
  }

  private void requireCaughtUp() throws IOException {
    if (!isCaughtUp) {
      throw new IOException("still catching up");
    }
  }
}
