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
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.FileCache;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.settler.query.PublishedContent;
import com.rubicell.verifier.bundle.BundleFile;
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

  private final Path directory;
  private final Catalog catalog;
  private final FileCache cache;
  private final StoreSettlement settlement;
  private volatile boolean isCaughtUp;

  StatementStore(Path directory, Catalog catalog, FileCache cache, int replayThreadCount) {
    this.directory = directory;
    this.catalog = catalog;
    this.cache = cache;
    this.settlement = new StoreSettlement(directory, this::resolveFile, replayThreadCount);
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
  public Optional<BundleListing> findBundle(long period, int revision) throws IOException {
    for (StatementSummary statement : listStatements(period, period).statements()) {
      if (statement.revision() == revision) {
        return Optional.of(listBundle(statement));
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

  private BundleListing listBundle(StatementSummary statement) throws IOException {
    var files = new ArrayList<FileReference>();
    for (BundleFile file : settlement.listBundleFiles(statement.seal(), statement.period())) {
      StoredFile stored = getStoredFile(file.storePath());
      files.add(
          new FileReference(file.bundlePath(), stored.path(), stored.sizeBytes(), stored.sha256()));
    }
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
