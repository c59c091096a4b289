package com.rubicell.settler.archive;

import com.rubicell.attestation.TrustFile;
import com.rubicell.settler.archive.ManifestFiles.EncodedManifest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the archive hold intact copies of published files and manifests, and records the damage
 * that it finds. It never replaces an intact object. Thread-safe.
 */
public final class ArchiveWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveWriter.class);

  private final DirectoryArchive store;
  private final Catalog catalog;
  private final FileCache cache;
  private final Archive archive;
  private final Supplier<TrustFile> trustFile;
  private final Set<StoredFile> lostFiles = ConcurrentHashMap.newKeySet();
  private final Set<ManifestId> refusedManifests = ConcurrentHashMap.newKeySet();
  private final AtomicLong repairCount = new AtomicLong();
  private volatile boolean hasCheckedConditionalWrites;

  public ArchiveWriter(
      Path storeDirectory,
      Catalog catalog,
      FileCache cache,
      Archive archive,
      Supplier<TrustFile> trustFile) {
    this.store = new DirectoryArchive(storeDirectory);
    this.catalog = catalog;
    this.cache = cache;
    this.archive = archive;
    this.trustFile = trustFile;
  }

  /** Returns the paths that are missing or damaged in the archive and could not be repaired. */
  public List<String> listLostPaths() {
    return Stream.concat(
            lostFiles.stream().map(StoredFile::path),
            Stream.concat(catalog.listUnreadableManifests().stream(), refusedManifests.stream())
                .map(ManifestId::formatPath))
        .sorted()
        .toList();
  }

  /** Returns the number of objects that this process has had to archive again. */
  public long getRepairCount() {
    return repairCount.get();
  }

  boolean isLost(StoredFile file) {
    return lostFiles.contains(file);
  }

  List<StoredFile> listLostFiles() {
    return List.copyOf(lostFiles);
  }

  /**
   * Archives the files of {@code manifest}, and then the manifest.
   *
   * @param isRepair whether they were archived before, so that any absence is damage
   */
  void writeManifest(Manifest manifest, boolean isRepair) throws IOException {
    for (StoredFile file : manifest.listAllFiles()) {
      writeFile(file, isRepair);
    }
    if (hasManifest(manifest)) {
      return;
    }
    String path = manifest.computeId().formatPath();
    if (readLocalManifest(manifest.computeId()).isEmpty()) {
      catalog.adoptManifest(ManifestFiles.encodeManifest(manifest));
    }
    // Settlers hold different signatures, so the first to arrive decides the archived bytes.
    boolean isWritten = archive.createFile(path, Files.readAllBytes(store.resolvePath(path)));
    if (!isWritten && isDamaged(manifest.computeId())) {
      archive.uploadFile(path, store.resolvePath(path));
      isWritten = true;
    }
    if (!hasManifest(manifest)) {
      throw new IOException(path + " is missing from " + archive + " after its upload");
    }
    if (isRepair && isWritten) {
      recordRepair(path);
    }
  }

  /**
   * Returns whether the archive now has an intact copy of {@code file}. A lost file is no error: it
   * can be lost only after the replicas have deleted its entries, so waiting would protect nothing.
   */
  boolean writeFile(StoredFile file, boolean isRepair) throws IOException {
    if (!hasIntactFile(file)) {
      try {
        archive.uploadAndVerify(file, cache.fetchFile(file));
      } catch (LostFileException e) {
        if (lostFiles.add(file)) {
          LOGGER.error("the archive has lost {}: {}", file.path(), e.getMessage());
        }
        return false;
      } catch (IOException e) {
        if (isRepair) {
          lostFiles.add(file);
        }
        throw e;
      }
      if (isRepair) {
        recordRepair(file.path());
      }
    }
    lostFiles.remove(file);
    return true;
  }

  /**
   * Returns whether the archive has an intact manifest with the files of {@code manifest}. If so,
   * that becomes the local one, so that every settler serves, and repairs with, the same bytes.
   */
  boolean hasManifest(Manifest manifest) throws IOException {
    ManifestId id = manifest.computeId();
    Optional<EncodedManifest> archived;
    try {
      archived = readArchivedManifest(id);
    } catch (DamagedFileException _) {
      return false;
    }
    if (archived.isEmpty()) {
      return false;
    }
    if (!archived.get().manifest().listAllFiles().equals(manifest.listAllFiles())) {
      throw new IOException(
          archive
              + " holds a different seal "
              + id.sealNumber()
              + "; it belongs to another cluster or history");
    }
    if (readLocalManifest(id)
        .filter(local -> Arrays.equals(local.bytes(), archived.get().bytes()))
        .isEmpty()) {
      ManifestFiles.verifySignatures(archive, archived.get().manifest(), trustFile.get());
      catalog.adoptManifest(archived.get());
    }
    return true;
  }

  /**
   * An unreadable manifest up to {@code knownSealNumber}, which was archived, counts as present.
   */
  long findLastSealNumber(long knownSealNumber) throws IOException {
    String lastKnownPath = ManifestId.forSeal(knownSealNumber).formatPath();
    return ManifestFiles.findLastSealNumber(
        archive,
        path -> {
          try {
            return archive.openFile(path);
          } catch (IOException e) {
            if (path.compareTo(lastKnownPath) <= 0
                && UnreadableObjects.isUnreadable(archive, path)) {
              return Optional.of(InputStream.nullInputStream());
            }
            throw e;
          }
        });
  }

  /**
   * Throws if the archive lets the manifest {@code id} be created again. It writes the bytes that
   * are already there, until the check has passed once.
   */
  void checkConditionalWrites(ManifestId id) throws IOException {
    if (hasCheckedConditionalWrites) {
      return;
    }
    Optional<EncodedManifest> local = readLocalManifest(id);
    if (local.isPresent()
        && Arrays.equals(local.get().bytes(), archive.readFile(id.formatPath()).orElse(null))) {
      if (archive.createFile(id.formatPath(), local.get().bytes())) {
        throw new IOException(
            archive
                + " ignores If-None-Match, so settlers can replace each other's manifests; use storage with conditional writes");
      }
      hasCheckedConditionalWrites = true;
    }
  }

  private boolean hasIntactFile(StoredFile file) throws IOException {
    try {
      return archive.hasIntactFile(file);
    } catch (IOException e) {
      if (UnreadableObjects.isUnreadable(archive, file.path())) {
        return false;
      }
      throw e;
    }
  }

  private Optional<EncodedManifest> readArchivedManifest(ManifestId id) throws IOException {
    try {
      Optional<EncodedManifest> manifest = ManifestFiles.readManifest(archive, id);
      refusedManifests.remove(id);
      return manifest;
    } catch (ManifestFiles.UnknownVersionException e) {
      refusedManifests.add(id);
      throw e;
    } catch (IOException e) {
      if (UnreadableObjects.isUnreadable(archive, id.formatPath())) {
        throw new DamagedFileException(id.formatPath() + " is unreadable: " + e.getMessage());
      }
      throw e;
    }
  }

  private boolean isDamaged(ManifestId id) throws IOException {
    try {
      readArchivedManifest(id);
      return false;
    } catch (DamagedFileException _) {
      return true;
    }
  }

  private Optional<EncodedManifest> readLocalManifest(ManifestId id) throws IOException {
    try {
      return ManifestFiles.readManifest(store, id);
    } catch (DamagedFileException _) {
      return Optional.empty();
    }
  }

  private void recordRepair(String path) {
    repairCount.incrementAndGet();
    LOGGER.warn("{} was missing or damaged in {}, and has been repaired", path, archive);
  }
}
