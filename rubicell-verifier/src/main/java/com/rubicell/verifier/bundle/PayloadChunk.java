package com.rubicell.verifier.bundle;

import com.rubicell.journal.EntryHeader;
import java.util.ArrayList;
import java.util.List;

/** Consecutive payloads of one file: the unit of parallel replay. {@code headers} is not empty. */
public record PayloadChunk(String path, long fileOffset, List<EntryHeader> headers) {
  /** Divides this chunk into chunks of at most {@code entryCount} entries. */
  public List<PayloadChunk> split(int entryCount) {
    var chunks = new ArrayList<PayloadChunk>();
    long offset = fileOffset;
    for (int start = 0; start < headers.size(); start += entryCount) {
      List<EntryHeader> part = headers.subList(start, Math.min(headers.size(), start + entryCount));
      chunks.add(new PayloadChunk(path, offset, part));
      offset += part.stream().mapToLong(EntryHeader::payloadLength).sum();
    }
    return chunks;
  }
}
