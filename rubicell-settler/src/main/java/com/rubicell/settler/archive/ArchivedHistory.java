package com.rubicell.settler.archive;

import com.rubicell.attestation.TrustFile;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.store.RangeReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The journals as an archive holds them, up to its last seal. A quorum signed that seal's hash, and
 * every entry is checked against the hash chain that ends in it.
 */
public final class ArchivedHistory {
  /** How far beyond a missing manifest to look for evidence that it was lost, not unwritten. */
  private static final int GAP_SEARCH_COUNT = 64;

  private final FileSource archive;
  private final SealManifest lastManifest;
  private final List<Entry> entriesAfterCut = new ArrayList<>();
  private final List<Cut> journalEnds;

  public ArchivedHistory(FileSource archive, TrustFile trustFile) throws IOException {
    this.archive = archive;
    long sealNumber = ManifestFiles.findLastSealNumber(archive);
    for (long later = sealNumber + 2; later <= sealNumber + GAP_SEARCH_COUNT; later++) {
      if (ManifestFiles.hasManifest(archive, later)) {
        throw createMissingFileError(ManifestFiles.formatPath(sealNumber + 1));
      }
    }
    lastManifest =
        ManifestFiles.readSignedManifest(archive, sealNumber, trustFile)
            .orElseThrow(() -> new IOException(archive + " holds no complete seal"));
    String path = SealFiles.getSealPath(sealNumber);
    try (InputStream file = openFile(path)) {
      var input = new ByteArrayInputStream(file.readAllBytes());
      do {
        EntryHeader header = EntryHeader.decode(input.readNBytes(EntryHeader.BYTES), 0);
        entriesAfterCut.add(new Entry(header, input.readNBytes(header.payloadLength())));
      } while (input.available() > 0);
    } catch (FormatException e) {
      throw new IOException(path + " in " + archive + " is damaged: " + e.getMessage(), e);
    }
    Entry sealEntry = entriesAfterCut.getLast();
    Digest signedHash = lastManifest.statements().getFirst().parseAttestation().claim().sealHash();
    if (!sealEntry.header().computeHash().equals(signedHash) || !sealEntry.isPayloadIntact()) {
      throw new IOException(path + " in " + archive + " does not end with the signed seal");
    }
    journalEnds = new ArrayList<>(RecordCodec.of(Seal.class).decode(sealEntry.payload()).cuts());
    journalEnds.set(
        JournalIds.DISPATCH, new Cut(JournalIds.DISPATCH, sealEntry.header().index(), signedHash));
  }

  public SealManifest getLastManifest() {
    return lastManifest;
  }

  public int getJournalCount() {
    return journalEnds.size();
  }

  /**
   * Returns a journal's entries from index 1; none for a journal added after the last seal. The
   * iterator throws {@link UncheckedIOException} at missing or altered data, at the latest instead
   * of returning the last entry.
   */
  public Iterator<Entry> readEntries(int journalId) {
    return new EntryIterator(
        journalId < journalEnds.size()
            ? journalEnds.get(journalId)
            : new Cut(journalId, 0, Digest.ZERO));
  }

  private InputStream openFile(String path) throws IOException {
    return archive.openFile(path).orElseThrow(() -> createMissingFileError(path));
  }

  private IOException createMissingFileError(String path) {
    return new IOException(path + " is missing from " + archive);
  }

  private final class EntryIterator implements Iterator<Entry> {
    private final Cut end;
    private long sealNumber;
    private long cutIndex;
    private long lastIndex;
    private Digest lastHash = Digest.ZERO;
    private @Nullable RangeReader range;

    EntryIterator(Cut end) {
      this.end = end;
    }

    @Override
    public boolean hasNext() {
      return lastIndex < end.index();
    }

    @Override
    public Entry next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      try {
        Entry entry = readEntry();
        boolean isLinked = entry.header().previousHash().equals(lastHash);
        lastHash = entry.header().computeHash();
        lastIndex++;
        if (!isLinked || !entry.isPayloadIntact() || (!hasNext() && !lastHash.equals(end.hash()))) {
          throw new FormatException("entry " + lastIndex + " does not match its hash chain");
        }
        return entry;
      } catch (FormatException e) {
        throw new UncheckedIOException(
            new IOException(
                "journal "
                    + end.journalId()
                    + " of seal "
                    + sealNumber
                    + " in "
                    + archive
                    + " is damaged: "
                    + e.getMessage(),
                e));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private Entry readEntry() throws IOException {
      while (lastIndex == cutIndex && sealNumber < lastManifest.sealNumber()) {
        openNextRange();
      }
      if (lastIndex >= cutIndex) {
        return entriesAfterCut.get((int) (lastIndex - cutIndex));
      }
      Entry entry = Objects.requireNonNull(range).readEntry();
      if (lastIndex + 1 == cutIndex) {
        range.close();
      }
      return entry;
    }

    private void openNextRange() throws IOException {
      sealNumber++;
      int journalId = end.journalId();
      List<Long> cutIndexes =
          ManifestFiles.readManifest(archive, sealNumber)
              .orElseThrow(() -> createMissingFileError(ManifestFiles.formatPath(sealNumber)))
              .cutIndexes();
      cutIndex = journalId < cutIndexes.size() ? cutIndexes.get(journalId) : 0;
      if (cutIndex > lastIndex) {
        range =
            new RangeReader(
                openFile(SealFiles.getHeadersPath(sealNumber, journalId)),
                period -> openFile(SealFiles.getPayloadsPath(sealNumber, journalId, period)));
      }
    }
  }
}
