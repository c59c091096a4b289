package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.SealChains;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;

/**
 * The files of signed seals that new periods need, and that no store has intact, rebuilt from the
 * surviving entries. Settlers derive every other file, but could get these only from replicas.
 */
public final class RebuiltInputs {
  private final ArchivedHistory history;
  private final IntFunction<JournalMerger> mergerOfJournal;
  private final Map<StoredFile, byte[]> contentByFile = new LinkedHashMap<>();

  /** Throws if a file cannot be rebuilt, since no later statement could then be published. */
  public RebuiltInputs(ArchivedHistory history, IntFunction<JournalMerger> mergerOfJournal)
      throws IOException {
    this.history = history;
    this.mergerOfJournal = mergerOfJournal;
    long lastSeal = history.getSignedSealNumber();
    NavigableMap<Long, Set<Long>> openPeriodsBySeal = findEarlyRanges();
    long firstSeal =
        Math.min(
            SealChains.findLastChainSeal(lastSeal),
            openPeriodsBySeal.isEmpty() ? lastSeal : openPeriodsBySeal.firstKey() - 1);
    for (long sealNumber = Math.max(1, firstSeal); sealNumber <= lastSeal; sealNumber++) {
      if (history.findSeal(sealNumber).isEmpty()) {
        rebuildSealFile(sealNumber);
      }
      if (openPeriodsBySeal.containsKey(sealNumber)) {
        rebuildRanges(sealNumber, openPeriodsBySeal.get(sealNumber));
      }
    }
  }

  /** Writes the files to a settler's directory, from which that settler repairs the archive. */
  public void writeFiles(Path dataDirectory) throws IOException {
    for (Map.Entry<StoredFile, byte[]> file : contentByFile.entrySet()) {
      new DirectoryArchive(dataDirectory)
          .writeFile(
              file.getKey().path(),
              new ByteArrayInputStream(file.getValue()),
              Optional.of(file.getKey()));
    }
  }

  /**
   * Returns the open periods of which each seal has entries. The last intact carried state names
   * those of the seals before its own.
   */
  private NavigableMap<Long, Set<Long>> findEarlyRanges() throws IOException {
    long lastClosedPeriod =
        history.findLastSignedSeal().map(stored -> stored.seal().lastClosedPeriod()).orElse(0L);
    var periodsBySeal = new TreeMap<Long, Set<Long>>();
    for (long sealNumber = history.getSignedSealNumber(); sealNumber > 0; sealNumber--) {
      for (long period :
          history.findSeal(sealNumber).map(stored -> stored.seal().periods()).orElse(new long[0])) {
        periodsBySeal.computeIfAbsent(sealNumber, _ -> new TreeSet<>()).add(period);
      }
      Optional<CarriedInputs> carried = readCarriedInputs(sealNumber);
      if (carried.isPresent()) {
        for (CarriedInput input : carried.get().inputs()) {
          if (input.content() instanceof CarriedInput.EarlyRange(long earlySeal)) {
            periodsBySeal.computeIfAbsent(earlySeal, _ -> new TreeSet<>()).add(input.lastPeriod());
          }
        }
        break;
      }
    }
    periodsBySeal
        .values()
        .forEach(periods -> periods.removeIf(period -> period <= lastClosedPeriod));
    periodsBySeal.values().removeIf(Set::isEmpty);
    return periodsBySeal;
  }

  private Optional<CarriedInputs> readCarriedInputs(long sealNumber) throws IOException {
    String path = SealFiles.getCarriedStatePath(sealNumber);
    Optional<StoredFile> file = findManifest(sealNumber).flatMap(seal -> seal.findFile(path));
    Optional<ListableSource> store =
        file.isPresent() ? history.findIntactCopy(file.get()) : Optional.empty();
    return store.isPresent()
        ? store.get().readFile(path).map(CarriedInputs::decode)
        : Optional.empty();
  }

  private void rebuildSealFile(long sealNumber) throws IOException {
    String path = SealFiles.getSealPath(sealNumber);
    SealManifest manifest =
        findManifest(sealNumber).orElseThrow(() -> createError(path, sealNumber));
    JournalMerger merger = mergerOfJournal.apply(JournalIds.DISPATCH);
    var content = new ByteArrayOutputStream();
    long index = manifest.cutIndexes().get(JournalIds.DISPATCH);
    Entry entry;
    do {
      entry = merger.readEntry(++index).orElseThrow(() -> createError(path, sealNumber));
      content.writeBytes(entry.header().encode());
      content.writeBytes(entry.payload());
    } while (!(DispatchEntry.decode(entry).orElse(null) instanceof Seal seal
        && seal.number() == sealNumber));
    addFile(manifest.findFile(path).orElseThrow(), content, sealNumber);
  }

  /** Without a manifest, settlers take the archive's ranges as they are. */
  private void rebuildRanges(long sealNumber, Set<Long> periods) throws IOException {
    SealManifest manifest = findManifest(sealNumber).orElse(null);
    for (int journalId = 0;
        manifest != null && journalId < manifest.cutIndexes().size();
        journalId++) {
      rebuildRangeFile(manifest, journalId, Optional.empty());
      for (long period : periods) {
        rebuildRangeFile(manifest, journalId, Optional.of(period));
      }
    }
  }

  /** Rebuilds the payloads of {@code period}, or without one the headers. */
  private void rebuildRangeFile(SealManifest manifest, int journalId, Optional<Long> period)
      throws IOException {
    long sealNumber = manifest.sealNumber();
    StoredFile file =
        manifest
            .findFile(
                period
                    .map(present -> SealFiles.getPayloadsPath(sealNumber, journalId, present))
                    .orElse(SealFiles.getHeadersPath(sealNumber, journalId)))
            .orElse(null);
    if (file == null || history.findIntactCopy(file).isPresent()) {
      return;
    }
    long previousCutIndex =
        findManifest(sealNumber - 1)
            .map(previous -> ArchivedHistory.getCutIndex(previous.cutIndexes(), journalId))
            .or(() -> history.findSeal(sealNumber - 1).map(seal -> seal.getCut(journalId).index()))
            .orElse(0L);
    JournalMerger merger = mergerOfJournal.apply(journalId);
    var content = new ByteArrayOutputStream();
    for (long index = previousCutIndex + 1;
        index <= manifest.cutIndexes().get(journalId);
        index++) {
      merger
          .readEntry(index)
          .filter(entry -> period.isEmpty() || entry.header().period() == period.get())
          .ifPresent(
              entry ->
                  content.writeBytes(period.isEmpty() ? entry.header().encode() : entry.payload()));
    }
    addFile(file, content, sealNumber);
  }

  private void addFile(StoredFile file, ByteArrayOutputStream content, long sealNumber)
      throws IOException {
    byte[] bytes = content.toByteArray();
    if (!StoredFile.describeStream(file.path(), new ByteArrayInputStream(bytes)).equals(file)) {
      throw createError(file.path(), sealNumber);
    }
    contentByFile.put(file, bytes);
  }

  private Optional<SealManifest> findManifest(long sealNumber) throws IOException {
    return history.findManifest(sealNumber, _ -> {});
  }

  private static IOException createError(String path, long sealNumber) {
    return new IOException(
        "no intact copy of "
            + path
            + " or of its entries exists, and no later period can be settled without it. Supply one, or move the manifests of seal "
            + sealNumber
            + " and later, and those of their corrections, out of the archive and the settlers' data directories. With --accept-gaps the other entries are then kept, and those seals' statements are issued again");
  }
}
