package com.rubicell.settler.query;

import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementPage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** What one settler has published. Methods may block, and are called from several threads. */
public interface PublishedContent {
  StatementPage listStatements(long fromPeriod, long toPeriod) throws IOException;

  /**
   * Returns the statements of those periods that are journaled or have a quorum of signatures, and
   * that this settler has not yet published.
   */
  List<StatementDigest> listMissingStatements(long fromPeriod, long toPeriod);

  /**
   * Returns whether a missing statement was signed or journaled before this process started. An
   * earlier process may then have published it, without making it durable.
   */
  boolean isFromBeforeStart(StatementDigest digest);

  /** Returns true until it has read the dispatch entries that were committed before its start. */
  boolean mayLackDigests();

  Optional<BundleListing> findBundle(long period, int revision, boolean includesJournals)
      throws IOException;

  Optional<String> findConsistencyProof(long oldSize, long newSize) throws IOException;

  /**
   * Returns up to {@code maxLength} intact bytes of a published file, which is fetched or computed
   * first if necessary.
   *
   * @param mayQueryPeers false when serving another settler, so that requests cannot form a cycle
   */
  Optional<SettlerAnswer.Chunk> readChunk(
      String path, long offset, int maxLength, boolean mayQueryPeers) throws IOException;
}
