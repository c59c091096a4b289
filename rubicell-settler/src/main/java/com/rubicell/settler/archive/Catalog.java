package com.rubicell.settler.archive;

import com.rubicell.attestation.TrustFile;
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
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this settler has published. Thread-safe.
 *
 * <p>A seal is <em>open</em> from its checkpoint's quorum until all of its statements have theirs,
 * and then <em>complete</em>. Only complete seals are on disk: after a restart the replay repeats
 * the open ones with identical results. Memory holds one seal number for each revision.
 */
public final class Catalog {
  private static final Logger LOGGER = LoggerFactory.getLogger(Catalog.class);
  private static final int CACHED_MANIFEST_COUNT = 256;
  private static final int PAGE_STATEMENT_COUNT = 500;

  private final DirectoryArchive store;
  private final Map<Long, SealManifest> openSeals = new TreeMap<>();
  private final LinkedHashMap<Long, SealManifest> cachedManifests = new LinkedHashMap<>();
  private final NavigableMap<Long, LongList> sealNumbersByPeriod = new TreeMap<>();

  /** Serializes the writers of manifests without blocking readers during fsync. */
  private final Object completionLock = new Object();

  private volatile long lastCompleteSeal;

  public Catalog(Path storeDirectory) {
    this.store = new DirectoryArchive(storeDirectory);
  }

  /** Reads the local manifests up to the first that is missing or damaged. */
  public void loadLocalManifests() {
    try {
      while (true) {
        Optional<SealManifest> manifest = ManifestFiles.readManifest(store, lastCompleteSeal + 1);
        if (manifest.isEmpty()) {
          return;
        }
        markComplete(manifest.get());
      }
    } catch (IOException e) {
      LOGGER.warn(
          "seals after {} will be fetched or replayed: {}", lastCompleteSeal, e.getMessage());
    }
  }

  /**
   * Takes over the seals that a quorum completed without this settler. Files are fetched on use.
   */
  public void adoptManifests(FileSource source, TrustFile trustFile) throws IOException {
    while (true) {
      Optional<SealManifest> manifest =
          ManifestFiles.readSignedManifest(source, lastCompleteSeal + 1, trustFile);
      if (manifest.isEmpty()) {
        return;
      }
      synchronized (completionLock) {
        if (manifest.get().sealNumber() > lastCompleteSeal) {
          // A local file of an incomplete seal may be torn, or may differ from the quorum's.
          for (StoredFile file : manifest.get().listAllFiles()) {
            Files.deleteIfExists(store.resolvePath(file.path()));
          }
          writeManifest(manifest.get());
        }
      }
    }
  }

  public long getLastCompleteSeal() {
    return lastCompleteSeal;
  }

  /** Publishes a checkpoint and its files, unless they are already published. */
  public synchronized void openSeal(SealManifest manifest) {
    if (manifest.sealNumber() > lastCompleteSeal) {
      openSeals.putIfAbsent(manifest.sealNumber(), manifest);
    }
  }

  /** Publishes a statement of an open seal, and returns false if it was already published. */
  public synchronized boolean addStatement(PublishedStatement statement) {
    SealManifest manifest = openSeals.get(statement.summary().seal());
    if (manifest == null || manifest.findStatement(statement.summary().period()).isPresent()) {
      return false;
    }
    openSeals.put(manifest.sealNumber(), manifest.addStatement(statement));
    indexStatement(statement.summary());
    return true;
  }

  /** Makes the first open seal durable. Does nothing if {@code sealNumber} is already complete. */
  public void completeSeal(long sealNumber) throws IOException {
    synchronized (completionLock) {
      if (sealNumber == lastCompleteSeal + 1) {
        SealManifest manifest = getManifest(sealNumber);
        store.syncFiles(manifest.listAllFiles().stream().map(StoredFile::path).toList());
        writeManifest(manifest);
      }
    }
  }

  /** Returns the manifest of an open or complete seal. */
  public synchronized Optional<SealManifest> findManifest(long sealNumber) throws IOException {
    if (sealNumber < 1 || sealNumber > lastCompleteSeal) {
      return Optional.ofNullable(openSeals.get(sealNumber));
    }
    SealManifest manifest = cachedManifests.get(sealNumber);
    if (manifest == null) {
      manifest =
          ManifestFiles.readManifest(store, sealNumber)
              .orElseThrow(
                  () -> new IOException(ManifestFiles.formatPath(sealNumber) + " is missing"));
    }
    cachedManifests.putLast(sealNumber, manifest);
    if (cachedManifests.size() > CACHED_MANIFEST_COUNT) {
      cachedManifests.pollFirstEntry();
    }
    return Optional.of(manifest);
  }

  public SealManifest getManifest(long sealNumber) throws IOException {
    return findManifest(sealNumber)
        .orElseThrow(() -> new IllegalStateException("seal " + sealNumber + " is not published"));
  }

  /** Returns the published seal whose range contains the dispatch entry {@code index}. */
  public synchronized Optional<SealManifest> findSealOfDispatchEntry(long index)
      throws IOException {
    long low = 1;
    long high = lastCompleteSeal + openSeals.size() + 1;
    while (low < high) {
      long middle = (low + high) / 2;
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
    var statements = new ArrayList<StatementSummary>();
    for (long period : sealNumbersByPeriod.subMap(fromPeriod, true, toPeriod, true).keySet()) {
      if (statements.size() >= PAGE_STATEMENT_COUNT) {
        return new StatementPage(statements, true);
      }
      statements.addAll(listRevisions(period));
    }
    return new StatementPage(statements, false);
  }

  private List<StatementSummary> listRevisions(long period) throws IOException {
    var revisions = new ArrayList<StatementSummary>();
    for (long sealNumber : Objects.requireNonNull(sealNumbersByPeriod.get(period))) {
      revisions.add(getManifest(sealNumber).findStatement(period).orElseThrow().summary());
    }
    revisions.sort(Comparator.comparingInt(StatementSummary::revision));
    return revisions;
  }

  private void writeManifest(SealManifest manifest) throws IOException {
    store.writeFile(
        ManifestFiles.formatPath(manifest.sealNumber()),
        new ByteArrayInputStream(ManifestFiles.encodeManifest(manifest)),
        Optional.empty());
    markComplete(manifest);
  }

  private synchronized void markComplete(SealManifest manifest) {
    manifest.statements().forEach(statement -> indexStatement(statement.summary()));
    openSeals.remove(manifest.sealNumber());
    lastCompleteSeal = manifest.sealNumber();
  }

  private void indexStatement(StatementSummary statement) {
    LongList sealNumbers =
        sealNumbersByPeriod.computeIfAbsent(statement.period(), _ -> new LongArrayList(1));
    if (!sealNumbers.contains(statement.seal())) {
      sealNumbers.add(statement.seal());
    }
  }
}
