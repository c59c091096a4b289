package com.rubicell.verifier.store;

import com.rubicell.journal.EntryHeader;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.SealedFileReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Reads one journal's unsealed entries from the last cut. It cannot advance after the next seal.
 */
public final class SpoolCursor {
  /** Reads the chunks of any cursor. */
  public static final SealedFileReader CHUNK_READER = new SealedFileReader(Path::of);

  private final JournalSpool spool;
  private final long cutIndex;
  private final List<EntryHeader> passedHeaders = new ArrayList<>();
  private final long period;
  private long payloadOffset;

  SpoolCursor(JournalSpool spool, long period) {
    this.spool = spool;
    this.period = period;
    cutIndex = spool.getCutIndex();
  }

  public long getLastIndex() {
    return cutIndex + passedHeaders.size();
  }

  public List<EntryHeader> getPassedHeaders() {
    return passedHeaders;
  }

  /**
   * Returns whether the passed entries are the first of the chain-checked {@code sealedHeaders}.
   */
  public boolean isPrefixOf(List<EntryHeader> sealedHeaders) {
    return passedHeaders.size() <= sealedHeaders.size()
        && passedHeaders.equals(sealedHeaders.subList(0, passedHeaders.size()));
  }

  /** Passes entries while they meet {@code condition}, and returns those of the cursor's period. */
  public Optional<PayloadChunk> advanceWhile(Predicate<EntryHeader> condition) throws IOException {
    if (getLastIndex() == spool.getLastIndex()) {
      return Optional.empty();
    }
    var headers = new ArrayList<EntryHeader>();
    long chunkOffset = payloadOffset;
    try (InputStream input = spool.openHeaders(getLastIndex())) {
      while (getLastIndex() < spool.getLastIndex()) {
        EntryHeader header = EntryHeader.decode(input.readNBytes(EntryHeader.BYTES), 0);
        if (!condition.test(header)) {
          break;
        }
        passedHeaders.add(header);
        if (header.period() == period) {
          headers.add(header);
          payloadOffset += header.payloadLength();
        }
      }
    }
    return headers.isEmpty()
        ? Optional.empty()
        : Optional.of(spool.getPayloads(period).createChunk(chunkOffset, headers));
  }
}
