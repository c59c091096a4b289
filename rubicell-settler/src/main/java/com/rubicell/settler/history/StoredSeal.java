package com.rubicell.settler.history;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settler.archive.FileSource;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The content of a seal's file: the dispatch entries after its cut, the last of which is the seal.
 */
public record StoredSeal(Seal seal, List<Entry> entries) {
  /** Returns empty if the file is absent or not a hash chain from the seal's cut. */
  static Optional<StoredSeal> readSeal(FileSource store, long sealNumber) {
    try (InputStream file =
        store.openFile(SealFiles.getSealPath(sealNumber)).orElseGet(InputStream::nullInputStream)) {
      var input = new ByteArrayInputStream(file.readAllBytes());
      var entries = new ArrayList<Entry>();
      do {
        EntryHeader header = EntryHeader.decode(input.readNBytes(EntryHeader.BYTES), 0);
        entries.add(new Entry(header, input.readNBytes(header.payloadLength())));
      } while (input.available() > 0);
      Seal seal = RecordCodec.of(Seal.class).decode(entries.getLast().payload());
      return Optional.of(new StoredSeal(seal, entries))
          .filter(stored -> seal.number() == sealNumber && stored.isIntact());
    } catch (FormatException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public EntryHeader getHeader() {
    return entries.getLast().header();
  }

  /** Returns the seal's cut, which is at index 0 for a journal that was added later. */
  public Cut getCut(int journalId) {
    return journalId < seal.cuts().size()
        ? seal.cuts().get(journalId)
        : new Cut(journalId, 0, Digest.ZERO);
  }

  /** Returns the last entry of a journal that the seal's hash covers. */
  public Cut getEnd(int journalId) {
    return journalId == JournalIds.DISPATCH
        ? new Cut(journalId, getHeader().index(), getHeader().computeHash())
        : getCut(journalId);
  }

  Optional<Entry> findEntry(long index) {
    long position = index - entries.getFirst().header().index();
    return position < 0 || position >= entries.size()
        ? Optional.empty()
        : Optional.of(entries.get((int) position));
  }

  private boolean isIntact() {
    if (!entries.stream().allMatch(Entry::isPayloadIntact)) {
      return false;
    }
    Digest previousHash = getCut(JournalIds.DISPATCH).hash();
    for (Entry entry : entries) {
      if (!entry.header().previousHash().equals(previousHash)) {
        return false;
      }
      previousHash = entry.header().computeHash();
    }
    return true;
  }
}
