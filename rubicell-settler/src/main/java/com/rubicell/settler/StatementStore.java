package com.rubicell.settler;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.BundleListing.Document;
import com.rubicell.model.statement.BundleListing.FileReference;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.FileCache;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.settler.query.PublishedContent;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Resolves a settler's files for the replay and for queries. Thread-safe. */
final class StatementStore implements PublishedContent {
  private static final Pattern SEAL_PATH =
      Pattern.compile(SealFiles.DIRECTORY + "/([0-9]{1,18})/.+");
  private static final Pattern REVISION_PATH =
      Pattern.compile(SealFiles.DIRECTORY + "/([0-9]{1,18})/period-([0-9]{1,18})/.+");

  private final Path directory;
  private final Catalog catalog;
  private final FileCache cache;
  private final StoreSettlement settlement;
  private final ReproducedFiles reproducedFiles;
  private volatile boolean isCaughtUp;

  StatementStore(Path directory, Catalog catalog, FileCache cache, int replayThreadCount) {
    this.directory = directory;
    this.catalog = catalog;
    this.cache = cache;
    this.settlement = new StoreSettlement(directory, this::resolveFile, replayThreadCount);
    this.reproducedFiles =
        new ReproducedFiles(
            () -> new StoreSettlement(directory, this::resolveFile, replayThreadCount));
  }

  /** Returns the number of the seal to which {@code path} belongs, or 0. */
  static long parseSealNumber(String path) {
    Matcher matcher = SEAL_PATH.matcher(path);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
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

  @Override
  public Optional<BundleListing> findBundle(long period, int revision, boolean includesJournals)
      throws IOException {
    for (StatementSummary statement : listStatements(period, period).statements()) {
      if (statement.revision() == revision) {
        return Optional.of(listBundle(statement, includesJournals));
      }
    }
    return Optional.empty();
  }

  @Override
  public Optional<String> findConsistencyProof(long oldSize, long newSize) throws IOException {
    requireCaughtUp();
    var hashes = new ArrayList<Digest>();
    for (ConsistencyProof.TreeNode node : ConsistencyProof.listNodes(oldSize, newSize)) {
      Optional<SealManifest> seal = catalog.findSealOfDispatchEntry(node.end());
      if (seal.isEmpty()) {
        return Optional.empty();
      }
      hashes.add(computeNodeHash(node, seal.get()));
    }
    return Optional.of(new ConsistencyProof(oldSize, hashes).format());
  }

  @Override
  public Optional<Path> findFile(String path, boolean mayQueryPeers) throws IOException {
    Optional<StoredFile> file = findStoredFile(path);
    if (file.isPresent()) {
      return Optional.of(cache.fetchFile(file.get(), mayQueryPeers));
    }
    if (mayQueryPeers) {
      requireCaughtUp();
    }
    return cache.findManifestFile(path);
  }

  @Override
  public Optional<byte[]> findReproducedFile(String path) throws IOException {
    Optional<byte[]> cached = reproducedFiles.findCachedFile(path);
    Matcher matcher = REVISION_PATH.matcher(path);
    if (cached.isPresent() || !matcher.matches() || findStoredFile(path).isPresent()) {
      return cached;
    }
    long sealNumber = Long.parseLong(matcher.group(1));
    long period = Long.parseLong(matcher.group(2));
    Optional<StatementSummary> statement =
        catalog
            .findManifest(sealNumber)
            .flatMap(seal -> seal.findStatement(period))
            .map(SealManifest.PublishedStatement::summary);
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
                seal.findStatement(statement.period()).orElseThrow().attestation()));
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
  private Path resolveFile(String path) throws IOException {
    return parseSealNumber(path) > catalog.getLastCompleteSeal()
        ? directory.resolve(path)
        : cache.fetchFile(getStoredFile(path), true);
  }

  private StoredFile getStoredFile(String path) throws IOException {
    return findStoredFile(path).orElseThrow(() -> new IOException("no manifest lists " + path));
  }

  private Optional<StoredFile> findStoredFile(String path) throws IOException {
    return catalog.findManifest(parseSealNumber(path)).flatMap(seal -> seal.findFile(path));
  }

  private void requireCaughtUp() throws IOException {
    if (!isCaughtUp) {
      throw new IOException("still catching up");
    }
  }
}
