package com.rubicell.verifier.bundle;

import com.rubicell.journal.EntryHeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Consecutive payloads of one file: the unit of parallel replay. {@code headers} is not empty. */
public record PayloadChunk(String path, long fileOffset, List<EntryHeader> headers) {
  /** Returns a chunk for each entry, by ascending time. Entries of one time keep their order. */
  public static List<PayloadChunk> sortByTime(List<PayloadChunk> chunks) {
    return chunks.stream()
        .flatMap(chunk -> chunk.split(1).stream())
        .sorted(Comparator.comparingLong(chunk -> chunk.headers().getFirst().timeMillis()))
        .toList();
  }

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
