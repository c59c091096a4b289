package com.rubicell.settler.query;

import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;
import java.util.List;

/** A settler's response to a {@link SettlerQuery}. */
@MessageId(401)
public record SettlerAnswer(long requestId, Body body) implements Message {
  /** The kinds of response. */
  public sealed interface Body
      permits Page, Bundle, Chunk, Proof, NotFound, Unavailable, InProgress {}

  /**
   * Answers {@link SettlerQuery.ListStatements}.
   *
   * @param missingStatements those that the dispatch journal records, and this settler lacks
   * @param mayLackDigests whether it has yet to read the dispatch entries from before its start, so
   *     that {@code missingStatements} may be incomplete
   * @param mayHaveLostStatements whether it may have published one of those before it restarted
   */
  public record Page(
      StatementPage page,
      @Since(3) List<StatementDigest> missingStatements,
      @Since(4) boolean mayLackDigests,
      @Since(7) boolean mayHaveLostStatements)
      implements Body {}

  /** Answers {@link SettlerQuery.GetBundle}. */
  public record Bundle(BundleListing listing) implements Body {}

  /** Answers {@link SettlerQuery.ReadChunk}. */
  public record Chunk(long fileSizeBytes, byte[] bytes) implements Body {}

  /** Answers {@link SettlerQuery.GetProof} and {@link SettlerQuery.GetLogCheckpoint}. */
  public record Proof(String text) implements Body {}

  /** This settler has not published what the query names. */
  public record NotFound() implements Body {}

  /** This settler cannot answer now; another may. */
  public record Unavailable(String reason) implements Body {}

  /** An earlier copy of the query is still being served, for example from the archive. */
  public record InProgress() implements Body {}

  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
