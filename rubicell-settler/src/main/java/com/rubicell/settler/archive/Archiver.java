package com.rubicell.settler.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Copies complete seals to the archive in order, and each correction after its seal. One thread
 * archives; any may read the progress.
 */
public final class Archiver {
  /** Holds {@link #lastFullyArchivedSeal}, which is needed while the archive is unreachable. */
  private static final String PROGRESS_PATH = ManifestFiles.DIRECTORY + "archived-seal.txt";

  private final DirectoryArchive store;
  private final Catalog catalog;
  private final ArchiveWriter writer;
  private final Set<ManifestId> archivedCorrections = ConcurrentHashMap.newKeySet();
  private volatile long lastArchivedSeal;

  /** This seal and all before it are archived with all their corrections. */
  private volatile long lastFullyArchivedSeal;

  /**
   * The highest value of {@link #lastFullyArchivedSeal}, which falls if the archive loses seals.
   */
  private volatile long highestArchivedSeal;

  public Archiver(Path storeDirectory, Catalog catalog, ArchiveWriter writer) throws IOException {
    this.store = new DirectoryArchive(storeDirectory);
    this.catalog = catalog;
    this.writer = writer;
    lastFullyArchivedSeal = readProgress(store);
    highestArchivedSeal = lastFullyArchivedSeal;
  }

  /** Returns the last seal that the settler with {@code store} knows to be fully archived, or 0. */
  static long readProgress(FileSource store) throws IOException {
    try (InputStream input =
        store.openFile(PROGRESS_PATH).orElseGet(InputStream::nullInputStream)) {
      return Long.parseLong(new String(input.readAllBytes(), StandardCharsets.UTF_8));
    } catch (NumberFormatException _) {
      return 0;
    }
  }

  void writeProgress(long sealNumber) throws IOException {
    store.writeFile(
        PROGRESS_PATH,
        new ByteArrayInputStream(Long.toString(sealNumber).getBytes(StandardCharsets.UTF_8)),
        Optional.empty());
  }

  public long getLastArchivedSeal() {
    return lastArchivedSeal;
  }

  long getLastFullyArchivedSeal() {
    return lastFullyArchivedSeal;
  }

  boolean isArchived(ManifestId id) {
    return id.sealNumber() <= lastArchivedSeal
        && (id.isSeal()
            || archivedCorrections.contains(id)
            || id.sealNumber() <= lastFullyArchivedSeal);
  }

  /** Advances {@link #getLastArchivedSeal}, and returns false if no complete seal is waiting. */
  public boolean archiveNextSeal() throws IOException {
    long lastCompleteSeal = catalog.getLastCompleteSeal();
    if (lastArchivedSeal == lastCompleteSeal) {
      return false;
    }
    if (lastArchivedSeal == 0 || isAbsent(ManifestId.forSeal(lastArchivedSeal))) {
      // The process has just started, or the archive was replaced or unmounted.
      lastArchivedSeal = 0;
      archivedCorrections.clear();
      long sealNumber = Math.min(writer.findLastSealNumber(highestArchivedSeal), lastCompleteSeal);
      lastFullyArchivedSeal = Math.clamp(sealNumber - 1, 0, lastFullyArchivedSeal);
      if (sealNumber > 0 && !isAbsent(ManifestId.forSeal(sealNumber))) {
        lastArchivedSeal = sealNumber;
        return true;
      }
      lastArchivedSeal = Math.max(0, sealNumber - 1);
    }
    long sealNumber = lastArchivedSeal + 1;
    archiveManifest(ManifestId.forSeal(sealNumber));
    lastArchivedSeal = sealNumber;
    return true;
  }

  /** Archives the complete corrections of archived seals, and returns those that were waiting. */
  public List<ManifestId> archiveCorrections() throws IOException {
    long lastSeal = lastArchivedSeal;
    if (lastSeal <= lastFullyArchivedSeal) {
      return List.of();
    }
    long firstPendingSeal =
        catalog.listPendingCorrections().stream()
            .findFirst()
            .map(ManifestId::sealNumber)
            .orElse(Long.MAX_VALUE);
    List<ManifestId> ids =
        catalog.listCompleteCorrections(lastFullyArchivedSeal + 1, lastSeal).stream()
            .filter(id -> !archivedCorrections.contains(id))
            .toList();
    for (ManifestId id : ids) {
      archiveManifest(id);
      archivedCorrections.add(id);
    }
    long sealNumber = Math.min(lastSeal, firstPendingSeal - 1);
    if (sealNumber != lastFullyArchivedSeal) {
      lastFullyArchivedSeal = sealNumber;
      highestArchivedSeal = Math.max(highestArchivedSeal, sealNumber);
      archivedCorrections.removeIf(id -> id.sealNumber() <= sealNumber);
      writeProgress(sealNumber);
    }
    return ids;
  }

  private void archiveManifest(ManifestId id) throws IOException {
    Optional<Manifest> manifest = catalog.findReadableManifest(id);
    if (manifest.isEmpty() && id.sealNumber() > highestArchivedSeal) {
      throw new IOException("cannot archive " + id.formatPath() + ": the local copy is unreadable");
    }
    if (manifest.isPresent() && !writer.hasManifest(manifest.get())) {
      writer.writeManifest(manifest.get(), id.sealNumber() <= highestArchivedSeal);
    }
  }

  private boolean isAbsent(ManifestId id) throws IOException {
    Optional<Manifest> manifest = catalog.findReadableManifest(id);
    return manifest.isPresent() && !writer.hasManifest(manifest.get());
  }
}
