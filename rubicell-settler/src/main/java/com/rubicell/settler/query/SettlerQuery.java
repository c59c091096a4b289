package com.rubicell.settler.query;

import com.rubicell.model.statement.RelativePaths;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;

/** A read request to a settler. The sender repeats it until a {@link SettlerAnswer} arrives. */
@MessageId(400)
public record SettlerQuery(long requestId, Body body) implements Message {
  /** Limits how long one answer occupies the node thread of an api node. */
  static final int MAX_CHUNK_BYTES = 512 << 10;

  /** The kinds of request. */
  public sealed interface Body
      permits ListStatements, GetBundle, ReadChunk, GetProof, GetLogCheckpoint {}

  /**
   * Requests the first page of the periods from {@code fromPeriod} to {@code toPeriod}, inclusive.
   */
  public record ListStatements(long fromPeriod, long toPeriod) implements Body {}

  /**
   * Requests the listing of one published revision's bundle. Without {@code includesJournals}, it
   * has only the revision's own files, among them a correction's changed rows.
   */
  public record GetBundle(long period, int revision, boolean includesJournals) implements Body {}

  /** Requests up to {@link #MAX_CHUNK_BYTES} of a published file. */
  public record ReadChunk(String path, long offset) implements Body {
    public ReadChunk {
      RelativePaths.checkPath(path);
      if (offset < 0) {
        throw new IllegalArgumentException("offset must not be negative, but was " + offset);
      }
    }
  }

  /** Requests the consistency proof between two sizes of the dispatch journal's Merkle tree. */
  public record GetProof(long oldSize, long newSize) implements Body {
    public GetProof {
      if (oldSize < 1 || oldSize > newSize) {
        throw new IllegalArgumentException(
            "old_size must be from 1 to new_size (" + newSize + "), but was " + oldSize);
      }
    }
  }

  /**
   * Requests a published checkpoint as a note of the log {@code origin}, which one settler signs.
   */
  @Since(6)
  public record GetLogCheckpoint(long sealNumber, String origin) implements Body {}

  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
