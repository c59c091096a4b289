package com.rubicell.settler.history;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.TrustFile;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.protocol.Digest;
import com.rubicell.settler.archive.DamagedFileException;
import com.rubicell.settler.archive.FileSource;
import com.rubicell.settler.archive.ManifestFiles;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.store.SpoolPaths;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The journals as archives and settlers' data directories hold them. These stores have one layout,
 * and a file that is missing or damaged in one is read from another. A persistent read error proves
 * neither, so it is thrown.
 */
public final class ArchivedHistory {
  /** A copy of parts of one journal outside the stores. */
  public interface RetainedEntries {
    /** Both indexes are inclusive. */
    boolean containsRange(long firstIndex, long lastIndex);
  }

  private final List<FileSource> stores;
  private final TrustFile trustFile;

  /** Also keeps open downloads reachable: the S3 client reuses a collected one's connection. */
  private final List<Runnable> fileClosers = new ArrayList<>();

  private final long lastManifestNumber;
  private final long lastStoredSealNumber;
  private final Optional<StoredSeal> lastSignedSeal;

  public ArchivedHistory(List<FileSource> sources, TrustFile trustFile) throws IOException {
    stores = sources.stream().<FileSource>map(RetryingFileSource::new).toList();
    this.trustFile = trustFile;
    long sealNumber = 0;
    for (FileSource store : stores) {
      sealNumber = Math.max(sealNumber, ManifestFiles.findLastSealNumber(store));
    }
    lastManifestNumber = sealNumber;
    lastSignedSeal = readLastSignedSeal();
    while (findSeal(sealNumber + 1).isPresent()) {
      sealNumber++;
    }
    lastStoredSealNumber = sealNumber;
  }

  /** Returns the last seal of which the manifest and the entry are intact, and a quorum signed. */
  public Optional<StoredSeal> findLastSignedSeal() {
    return lastSignedSeal;
  }

  /** Returns the number of the last seal that has a manifest, intact or not, or 0. */
  public long getLastManifestNumber() {
    return lastManifestNumber;
  }

  /** Returns the last entry of a journal that {@link #findLastSignedSeal} covers. */
  public Cut getSignedEnd(int journalId) {
    return lastSignedSeal
        .map(seal -> seal.getEnd(journalId))
        .orElse(new Cut(journalId, 0, Digest.ZERO));
  }

  /** Opens each store's copy of a journal: the sealed ranges, then what a settler had spooled. */
  public List<EntrySource> openSources(int journalId) {
    var sources = new ArrayList<EntrySource>();
    for (FileSource store : stores) {
      var ranges = new SealedRanges(store, journalId);
      fileClosers.add(() -> ranges.range.closeFiles());
      sources.add(new EntrySource(store.toString(), true, ranges::readEntry));
      if (journalId == JournalIds.DISPATCH) {
        Stream.concat(
                lastSignedSeal
                    .flatMap(
                        signed ->
                            StoredSeal.readSeal(store, signed.seal().number())
                                .filter(copy -> copy.getHeader().equals(signed.getHeader())))
                    .stream(),
                StoredSeal.readSeal(store, lastStoredSealNumber).stream())
            .forEach(seal -> sources.add(new EntrySource(store.toString(), true, seal::findEntry)));
      }
    }
    stores.forEach(store -> sources.add(openSpool(store, journalId, UnaryOperator.identity())));
    stores.forEach(store -> sources.add(openSpool(store, journalId, SpoolPaths::getRetainedPath)));
    return sources;
  }

  private EntrySource openSpool(FileSource store, int journalId, UnaryOperator<String> pathMapper) {
    StoredRange spool =
        StoredRange.openRange(
            store,
            pathMapper.apply(SpoolPaths.getHeadersPath(journalId)),
            period -> pathMapper.apply(SpoolPaths.getPayloadsPath(journalId, period)));
    fileClosers.add(spool::closeFiles);
    return new EntrySource(store.toString(), true, spool::readEntry);
  }

  /** Closes the files that the sources have read only in part. */
  public void closeFiles() {
    fileClosers.forEach(Runnable::run);
    fileClosers.clear();
  }

  /**
   * Returns a journal's entries from index 1 to {@link #getSignedEnd}. The iterator throws {@link
   * UncheckedIOException} at missing or altered data.
   */
  public Iterator<Entry> readEntries(int journalId) throws IOException {
    Cut end =
        lastSignedSeal
            .orElseThrow(() -> new IOException(this + " holds no complete seal"))
            .getEnd(journalId);
    var merger = new JournalMerger(openSources(journalId), Map.of());
    return LongStream.rangeClosed(1, end.index())
        .mapToObj(
            index ->
                merger
                    .readEntry(index)
                    .filter(
                        entry ->
                            index < end.index() || entry.header().computeHash().equals(end.hash()))
                    .orElseThrow(
                        () ->
                            new UncheckedIOException(
                                new IOException(
                                    describeEntry(journalId, index)
                                        + " is missing or damaged in "
                                        + this))))
        .iterator();
  }

  /** Names an entry, and the seal whose files should hold it. */
  public String describeEntry(int journalId, long index) {
    long sealNumber = findSealBefore(journalId, index) + 1;
    return "entry "
        + index
        + " of journal "
        + journalId
        + (sealNumber > lastStoredSealNumber ? "" : " of seal " + sealNumber);
  }

  /** Returns the number of the last readable seal whose cut is below {@code index}, or 0. */
  public long findSealBefore(int journalId, long index) {
    long low = 0;
    long high = lastStoredSealNumber;
    while (low < high) {
      long middle = (low + high + 1) / 2;
      Optional<StoredSeal> seal = Optional.empty();
      for (long number = middle; seal.isEmpty() && number <= high; number++) {
        seal = findSeal(number);
      }
      if (seal.isPresent() && seal.get().getCut(journalId).index() < index) {
        low = seal.get().seal().number();
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private Optional<StoredSeal> findSeal(long sealNumber) {
    return streamSealCopies(sealNumber).findFirst();
  }

  private Stream<StoredSeal> streamSealCopies(long sealNumber) {
    return stores.stream().flatMap(store -> StoredSeal.readSeal(store, sealNumber).stream());
  }

  /**
   * Returns the signed seals from {@code firstSealNumber} that lack a file of entries in every
   * store.
   *
   * @param journals the other copies of entries, by journal id
   */
  public List<Long> listMissingSeals(long firstSealNumber, List<? extends RetainedEntries> journals)
      throws IOException {
    var missingSeals = new ArrayList<Long>();
    long lastSealNumber = lastSignedSeal.map(seal -> seal.seal().number()).orElse(0L);
    long previousNumber = firstSealNumber - 1;
    List<Long> previousCuts =
        previousNumber > 0
            ? findManifest(previousNumber, _ -> {}).map(SealManifest::cutIndexes).orElse(List.of())
            : List.of();
    for (long sealNumber = firstSealNumber; sealNumber <= lastSealNumber; sealNumber++) {
      SealManifest manifest = findManifest(sealNumber, _ -> {}).orElse(null);
      if (manifest == null) {
        // The next manifest bounds this seal's entries. The last signed seal has one.
        continue;
      }
      boolean isRetained = true;
      boolean hasFiles = true;
      for (int journalId = 0; journalId < journals.size(); journalId++) {
        long firstIndex = getCutIndex(previousCuts, journalId) + 1;
        long lastIndex = getCutIndex(manifest.cutIndexes(), journalId);
        if (!journals.get(journalId).containsRange(firstIndex, lastIndex)) {
          isRetained = false;
          hasFiles &= hasRangeFiles(manifest, journalId);
        }
      }
      if (!isRetained) {
        LongStream.rangeClosed(previousNumber + 1, hasFiles ? sealNumber - 1 : sealNumber)
            .forEach(missingSeals::add);
      }
      previousNumber = sealNumber;
      previousCuts = manifest.cutIndexes();
    }
    return missingSeals;
  }

  private static long getCutIndex(List<Long> cutIndexes, int journalId) {
    return journalId < cutIndexes.size() ? cutIndexes.get(journalId) : 0;
  }

  private boolean hasRangeFiles(SealManifest manifest, int journalId) throws IOException {
    for (StoredFile file : manifest.files()) {
      if (file.isOfJournal(journalId) && !hasFile(file.path())) {
        return false;
      }
    }
    return true;
  }

  private boolean hasFile(String path) throws IOException {
    for (FileSource store : stores) {
      if (store.hasFile(path)) {
        return true;
      }
    }
    return false;
  }

  /** Fails if there are manifests and all are damaged. */
  private Optional<StoredSeal> readLastSignedSeal() throws IOException {
    var damageErrors = new ArrayList<IOException>();
    for (long sealNumber = lastManifestNumber; sealNumber > 0; sealNumber--) {
      Optional<SealManifest> manifest = findManifest(sealNumber, damageErrors::add);
      if (manifest.isPresent()) {
        Digest signedHash =
            manifest.get().statements().getFirst().parseAttestation().claim().sealHash();
        Optional<StoredSeal> seal =
            streamSealCopies(sealNumber)
                .filter(copy -> copy.getHeader().computeHash().equals(signedHash))
                .findFirst();
        if (seal.isPresent()) {
          return seal;
        }
      }
    }
    if (!damageErrors.isEmpty()) {
      throw damageErrors.getFirst();
    }
    return Optional.empty();
  }

  /**
   * Returns empty only if every copy is absent or damaged. An intact manifest that the trust file
   * rejects is an error, because the trust file may be outdated.
   */
  private Optional<SealManifest> findManifest(long sealNumber, Consumer<IOException> damageListener)
      throws IOException {
    IOException firstError = null;
    for (FileSource store : stores) {
      try {
        Optional<SealManifest> manifest =
            ManifestFiles.readSignedManifest(store, sealNumber, trustFile);
        if (manifest.isPresent()) {
          return manifest;
        }
      } catch (DamagedFileException e) {
        damageListener.accept(e);
      } catch (IOException e) {
        firstError = Objects.requireNonNullElse(firstError, e);
      }
    }
    if (firstError == null) {
      return Optional.empty();
    }
    throw firstError.getCause() instanceof AttestationException
        ? new IOException(
            firstError.getMessage()
                + ". It belongs to another cluster, or "
                + TrustFile.FILE_NAME
                + " predates a rotate-key",
            firstError)
        : firstError;
  }

  @Override
  public String toString() {
    return stores.stream().map(Object::toString).collect(Collectors.joining(", "));
  }

  /** One store's ranges of one journal, opened one at a time. */
  private final class SealedRanges {
    private final FileSource store;
    private final int journalId;
    private long sealNumber = -1;
    private StoredRange range = StoredRange.EMPTY;

    SealedRanges(FileSource store, int journalId) {
      this.store = store;
      this.journalId = journalId;
    }

    Optional<Entry> readEntry(long index) {
      if (sealNumber < 0) {
        sealNumber = findSealBefore(journalId, index);
      }
      while (range.getLastIndex() < index && sealNumber < lastStoredSealNumber) {
        long number = ++sealNumber;
        range.closeFiles();
        range =
            StoredRange.openRange(
                store,
                SealFiles.getHeadersPath(number, journalId),
                period -> SealFiles.getPayloadsPath(number, journalId, period));
        if (range.getLastIndex() > 0) {
          findSeal(number).ifPresent(seal -> range = range.checkCut(seal.getCut(journalId)));
        }
      }
      return range.readEntry(index);
    }
  }
}
