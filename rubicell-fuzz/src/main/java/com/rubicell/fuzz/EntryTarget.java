package com.rubicell.fuzz;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A header and a dispatch payload. Whatever decodes must encode to the same bytes. */
final class EntryTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    var entries = new ArrayList<>(Inputs.createEntries(1));
    entries.removeIf(entry -> entry.header().journalId() != JournalIds.DISPATCH);
    for (DispatchEntryType type : DispatchEntryType.values()) {
      entries.add(
          Entry.create(
              0, 1, 1, 0, type.getNumber(), EntryHeader.NO_PERIOD, new byte[128], Digest.ZERO));
    }
    return entries.stream().map(entry -> encodeEntry(entry.header(), entry.payload())).toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    try {
      EntryHeader header = EntryHeader.decode(input, 0);
      byte[] bytes = Arrays.copyOfRange(input, EntryHeader.BYTES, input.length);
      Optional<DispatchEntry> payload = DispatchEntry.decode(new Entry(header, bytes));
      Inputs.assertEqual(
          "entry", input, encodeEntry(header, payload.map(DispatchEntry::encode).orElse(bytes)));
      return true;
    } catch (FormatException _) {
      return false;
    }
  }

  private static byte[] encodeEntry(EntryHeader header, byte[] payload) {
    return ByteBuffer.allocate(EntryHeader.BYTES + payload.length)
        .put(header.encode())
        .put(payload)
        .array();
  }
}
