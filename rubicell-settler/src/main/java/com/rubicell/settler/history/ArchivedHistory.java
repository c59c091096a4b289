package com.rubicell.settler.history;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.TrustFile;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.protocol.Digest;
import com.rubicell.settler.archive.DamagedFileException;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.archive.ManifestFiles;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.store.SpoolEpoch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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

  /** A year has 17,520 manifests, and each may take a round trip to a bucket. */
  private static final int MANIFEST_READER_COUNT = 32;

  /** Those of the latest epoch first, because two epochs may have different seals of one number. */
  private final List<ListableSource> stores;

  private final TrustFile trustFile;

  /** Also keeps open downloads reachable: the S3 client reuses a collected one's connection. */
  private final List<Runnable> fileClosers = new ArrayList<>();

  private final long lastManifestNumber;

  /** Its files may be incomplete, because a settler or an upload stopped among them. */
  private final long lastStoredSealNumber;

  private final Optional<StoredSeal> lastSignedSeal;

  public ArchivedHistory(List<ListableSource> sources, TrustFile trustFile) throws IOException {
    stores =
        sources.stream()
            .map(RetryingFileSource::wrapSource)
            .sorted(Comparator.comparingInt(ArchivedHistory::readStoreEpoch).reversed())
            .toList();
    this.trustFile = trustFile;
    long sealNumber = ManifestFiles.findLastSealNumber(stores);
    lastManifestNumber = sealNumber;
    lastSignedSeal = readLastSignedSeal();
    for (ListableSource store : stores) {
      for (String name : store.listNames(SealFiles.DIRECTORY + "/", "")) {
        sealNumber = Math.max(sealNumber, name.matches("[0-9]{1,9}") ? Long.parseLong(name) : 0);
      }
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

  /** Returns the latest epoch in which a settler has spooled entries of a journal, or 0. */
  public int findLastSpoolEpoch(int journalId) {
    return findLastSpoolEpoch(stores, journalId);
  }

  public static int findLastSpoolEpoch(List<ListableSource> stores, int journalId) {
    return StoredSpool.listSpools(stores, journalId).stream()
        .mapToInt(StoredSpool::epoch)
        .max()
        .orElse(SpoolEpoch.UNKNOWN);
  }

  /**
   * Returns whether a spool of a later epoch than {@code epoch} shows that a restore has replaced
   * entries of a log, which {@code reader} reads up to its {@code commitIndex}.
   */
  public boolean conflictsWithLaterEpoch(
      int journalId, int epoch, long commitIndex, LongFunction<Optional<Entry>> reader) {
    return StoredSpool.listSpools(stores, journalId).stream()
        .filter(spool -> spool.epoch() > epoch)
        .map(StoredSpool::openRange)
        .flatMap(range -> range.findHeader(Math.min(commitIndex, range.getLastIndex())).stream())
        .anyMatch(
            header ->
                reader
                    .apply(header.index())
                    .filter(entry -> !entry.header().equals(header))
                    .isPresent());
  }

  /**
   * Returns, by the name of its store, the last intact entry of each spool before {@code epoch}.
   */
  public Map<String, EntryHeader> findLastSpooledHeaders(int journalId, int epoch) {
    var headerByStore = new TreeMap<String, EntryHeader>();
    for (StoredSpool spool : StoredSpool.listSpools(stores, journalId)) {
      if (spool.epoch() < epoch) {
        spool
            .openRange()
            .findLastIntactHeader()
            .ifPresent(
                header ->
                    headerByStore.merge(
                        spool.store().toString(),
                        header,
                        BinaryOperator.maxBy(Comparator.comparingLong(EntryHeader::index))));
      }
    }
    return headerByStore;
  }

  /** Returns a store whose spool has no epoch, and has another entry than {@code hashByIndex}. */
  public Optional<String> findConflictingSpoolWithoutEpoch(
      int journalId, Map<Long, Digest> hashByIndex) {
    for (StoredSpool spool : StoredSpool.listSpools(stores, journalId)) {
      StoredRange range =
          spool.epoch() == SpoolEpoch.UNKNOWN ? spool.openRange() : StoredRange.EMPTY;
      for (Map.Entry<Long, Digest> hash : hashByIndex.entrySet()) {
        if (range
            .findHeader(hash.getKey())
            .filter(header -> !header.computeHash().equals(hash.getValue()))
            .isPresent()) {
          return Optional.of(spool.store().toString());
        }
      }
    }
    return Optional.empty();
  }

  /** Opens each store's copies of the entries up to {@link #getSignedEnd}. */
  public List<EntrySource> openSignedSources(int journalId) {
    return Stream.concat(
            stores.stream().flatMap(store -> openRanges(store, journalId, 0).stream()),
            StoredSpool.listSpools(stores, journalId).stream().map(this::openSpool))
        .map(source -> source.limitToRange(1, getSignedEnd(journalId).index()))
        .toList();
  }

  /**
   * Opens each store's copies of the entries after {@link #getSignedEnd}, those of the latest epoch
   * first. A settler keeps an earlier epoch's unsigned ranges until it replays their seals again,
   * so in each epoch the spools precede the ranges. Only copies that may be of the latest epoch,
   * which is at least {@code replicaEpoch}, prove how far the journal reaches.
   */
  public List<EntrySource> openUnsignedSources(int journalId, int replicaEpoch) {
    int latestEpoch =
        Math.max(
            replicaEpoch,
            Math.max(findLastSpoolEpoch(journalId), findLastSpoolEpoch(JournalIds.DISPATCH)));
    var sourcesByEpoch = new TreeMap<Integer, List<EntrySource>>(Comparator.reverseOrder());
    for (StoredSpool spool : StoredSpool.listSpools(stores, journalId)) {
      EntrySource source = openSpool(spool);
      sourcesByEpoch
          .computeIfAbsent(spool.epoch(), _ -> new ArrayList<>())
          .add(mayBeOfEpoch(spool.epoch(), latestEpoch) ? source : source.withLastStoredIndex(0));
    }
    for (ListableSource store : stores) {
      int epoch = readStoreEpoch(store);
      long lastIndex =
          mayBeOfEpoch(epoch, latestEpoch) ? findLastUnsignedIndex(store, journalId) : 0;
      sourcesByEpoch
          .computeIfAbsent(epoch, _ -> new ArrayList<>())
          .addAll(openRanges(store, journalId, lastIndex));
    }
    return sourcesByEpoch.values().stream()
        .flatMap(List::stream)
        .map(source -> source.limitToRange(getSignedEnd(journalId).index() + 1, Long.MAX_VALUE))
        .toList();
  }

  private static boolean mayBeOfEpoch(int storedEpoch, int latestEpoch) {
    return storedEpoch >= latestEpoch || storedEpoch == SpoolEpoch.UNKNOWN;
  }

  /** A store without a spool, such as an archive, holds only signed seals and so ranks first. */
  private static int readStoreEpoch(ListableSource store) {
    return StoredSpool.listSpools(List.of(store), JournalIds.DISPATCH).stream()
        .mapToInt(StoredSpool::epoch)
        .max()
        .orElse(Integer.MAX_VALUE);
  }

  /**
   * Returns the last index in the unsigned ranges of {@code store}, or 0. Those of an earlier epoch
   * follow the current ones without continuing them.
   */
  private long findLastUnsignedIndex(ListableSource store, int journalId) {
    long lastIndex = 0;
    for (long number = getSignedSealNumber() + 1; number <= lastStoredSealNumber; number++) {
      StoredRange dispatchRange = openRange(store, number, JournalIds.DISPATCH);
      if (StoredSeal.readSeal(store, number - 1)
          .map(previous -> previous.getCut(JournalIds.DISPATCH))
          .filter(cut -> !dispatchRange.mayFollowCut(cut))
          .isPresent()) {
        break;
      }
      lastIndex =
          Math.max(lastIndex, openCheckedRange(store, number, journalId).getLastProvenIndex());
    }
    return lastIndex;
  }

  long getSignedSealNumber() {
    return lastSignedSeal.map(seal -> seal.seal().number()).orElse(0L);
  }

  private StoredRange openCheckedRange(ListableSource store, long sealNumber, int journalId) {
    StoredRange range = openRange(store, sealNumber, journalId);
    return range.getLastIndex() == 0
        ? range
        : findSeal(sealNumber).map(seal -> range.checkCut(seal.getCut(journalId))).orElse(range);
  }

  private static StoredRange openRange(ListableSource store, long sealNumber, int journalId) {
    return StoredRange.openRange(
        store,
        SealFiles.getHeadersPath(sealNumber, journalId),
        period -> SealFiles.getPayloadsPath(sealNumber, journalId, period));
  }

  private List<EntrySource> openRanges(ListableSource store, int journalId, long lastStoredIndex) {
    var ranges = new SealedRanges(store, journalId);
    fileClosers.add(() -> ranges.range.closeFiles());
    var sources =
        new ArrayList<>(
            List.of(new EntrySource(store.toString(), true, ranges::readEntry, lastStoredIndex)));
    if (journalId == JournalIds.DISPATCH) {
      Stream.concat(
              lastSignedSeal
                  .flatMap(
                      signed ->
                          StoredSeal.readSeal(store, signed.seal().number())
                              .filter(copy -> copy.getHeader().equals(signed.getHeader())))
                  .stream(),
              LongStream.iterate(
                      lastStoredSealNumber,
                      number -> number > 0 && number >= lastManifestNumber,
                      number -> number - 1)
                  .mapToObj(number -> StoredSeal.readSeal(store, number))
                  .flatMap(Optional::stream)
                  .limit(1))
          .forEach(
              seal ->
                  sources.add(
                      new EntrySource(
                          store.toString(), true, seal::findEntry, 0, seal.getHeader().index())));
    }
    return sources;
  }

  private EntrySource openSpool(StoredSpool spool) {
    StoredRange range = spool.openRange();
    fileClosers.add(range::closeFiles);
    return new EntrySource(
        spool.store().toString(),
        true,
        range::readEntry,
        range.getLastProvenIndex(),
        range.getUnconfirmedIndex());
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
    var merger = new JournalMerger(openSignedSources(journalId), Map.of());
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

  boolean hasSeal(StoredSeal seal) {
    return streamSealCopies(seal.seal().number())
        .anyMatch(copy -> copy.getHeader().equals(seal.getHeader()));
  }

  Optional<StoredSeal> findSeal(long sealNumber) {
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
    long lastSealNumber = getSignedSealNumber();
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

  /** Returns the seals before the last signed one whose manifest no store has intact. */
  public List<Long> listDamagedManifests() throws IOException {
    List<ListableSource> localStoresFirst =
        stores.stream()
            .sorted(Comparator.comparing(store -> readStoreEpoch(store) == Integer.MAX_VALUE))
            .toList();
    try {
      return LongStream.range(1, getSignedSealNumber())
          .boxed()
          .gather(
              Gatherers.mapConcurrent(
                  MANIFEST_READER_COUNT,
                  number ->
                      Optional.of(number).filter(_ -> lacksManifest(localStoresFirst, number))))
          .flatMap(Optional::stream)
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static boolean lacksManifest(List<ListableSource> sources, long sealNumber) {
    try {
      for (ListableSource source : sources) {
        if (ManifestFiles.hasIntactManifest(source, sealNumber)) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long getCutIndex(List<Long> cutIndexes, int journalId) {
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

  /** Returns a store that has {@code file} with its digest. */
  Optional<ListableSource> findIntactCopy(StoredFile file) throws IOException {
    for (ListableSource store : stores) {
      if (store.hasIntactFile(file)) {
        return Optional.of(store);
      }
    }
    return Optional.empty();
  }

  private boolean hasFile(String path) throws IOException {
    for (ListableSource store : stores) {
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
  Optional<SealManifest> findManifest(long sealNumber, Consumer<IOException> damageListener)
      throws IOException {
    IOException firstError = null;
    for (ListableSource store : stores) {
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
    private final ListableSource store;
    private final int journalId;
    private long sealNumber = -1;
    private StoredRange range = StoredRange.EMPTY;

    SealedRanges(ListableSource store, int journalId) {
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
        range = openCheckedRange(store, number, journalId);
      }
      return range.readEntry(index);
    }
  }
}
