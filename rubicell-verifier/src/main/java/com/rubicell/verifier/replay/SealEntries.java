package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.FormatException;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** Reads seal entries, each from its own file or else from a chain file. Thread-safe. */
final class SealEntries {
  /**
   * Each seal is read again as the predecessor of the next, and for each revision that it yields.
   */
  private static final int CACHED_SEAL_COUNT = 8;

  private final SealedFileReader reader;
  private final LongFunction<Optional<Long>> chainLocator;
  private final LinkedHashMap<Long, SealEntry> cachedSeals = new LinkedHashMap<>();
  private final Map<Long, List<Entry>> chainByLastSeal = new HashMap<>();

  record SealEntry(Seal seal, EntryHeader header) {}

  /**
   * {@code chainLocator} returns, for a seal without its own file, the seal whose chain file holds
   * it.
   */
  SealEntries(SealedFileReader reader, LongFunction<Optional<Long>> chainLocator) {
    this.reader = reader;
    this.chainLocator = chainLocator;
  }

  synchronized SealEntry readSeal(long sealNumber) {
    SealEntry entry = cachedSeals.get(sealNumber);
    if (entry == null) {
      Optional<Long> chainSeal = chainLocator.apply(sealNumber);
      entry =
          chainSeal.isPresent()
              ? readFromChain(sealNumber, chainSeal.get())
              : readOwnFile(sealNumber);
    }
    cachedSeals.putLast(sealNumber, entry);
    if (cachedSeals.size() > CACHED_SEAL_COUNT) {
      cachedSeals.pollFirstEntry();
    }
    return entry;
  }

  /** Only a seal's own file shows that its entry follows its dispatch cut. */
  void requireOwnFile(long sealNumber) {
    if (chainLocator.apply(sealNumber).isPresent()) {
      throw new VerificationException(SealFiles.getSealPath(sealNumber), "the file is missing");
    }
  }

  private SealEntry readFromChain(long sealNumber, long chainSeal) {
    String path = SealFiles.getChainPath(chainSeal);
    List<Entry> entries = chainByLastSeal.computeIfAbsent(chainSeal, _ -> reader.readEntries(path));
    long index = entries.size() - 1 - (chainSeal - sealNumber);
    if (index < 0) {
      throw new VerificationException(
          SealFiles.getSealPath(sealNumber),
          "the file is missing, and " + path + " does not hold that seal");
    }
    return decodeSeal(path, entries.get((int) index), sealNumber);
  }

  private SealEntry readOwnFile(long sealNumber) {
    String path = SealFiles.getSealPath(sealNumber);
    var headers = new ArrayList<EntryHeader>();
    SealEntry sealEntry =
        decodeSeal(
            path, reader.visitEntries(path, entry -> headers.add(entry.header())), sealNumber);
    Cut cut = sealEntry.seal().cuts().get(JournalIds.DISPATCH);
    for (EntryHeader next : headers) {
      if (next.journalId() != JournalIds.DISPATCH
          || next.index() != cut.index() + 1
          || !next.previousHash().equals(cut.hash())) {
        throw new VerificationException(
            path, SealedFileReader.describeEntry(next) + " is not chained to entry " + cut.index());
      }
      cut = new Cut(JournalIds.DISPATCH, next.index(), next.computeHash());
    }
    return sealEntry;
  }

  private static SealEntry decodeSeal(String path, Entry entry, long sealNumber) {
    try {
      if (!(DispatchEntry.decode(entry).orElse(null) instanceof Seal seal)) {
        throw new FormatException(
            SealedFileReader.describeEntry(entry.header()) + " is not a seal");
      }
      Fields.requireEqual("the seal's number", seal.number(), sealNumber);
      Fields.requireRange("the number of cuts", seal.cuts().size(), 1, Integer.MAX_VALUE);
      return new SealEntry(seal, entry.header());
    } catch (FormatException | IllegalArgumentException e) {
      throw new VerificationException(path, String.valueOf(e.getMessage()), e);
    }
  }
}
