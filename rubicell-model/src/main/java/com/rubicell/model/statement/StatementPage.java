package com.rubicell.model.statement;

import com.rubicell.protocol.Since;
import java.util.List;

/**
 * All revisions of consecutive periods, in ascending order.
 *
 * @param truncated whether later periods in the requested span are on another page
 * @param pendingCorrections those in the requested span whose seal is published before them
 */
public record StatementPage(
    List<StatementSummary> statements,
    boolean truncated,
    @Since(3) List<PendingCorrection> pendingCorrections) {
  /** A revision that a seal yields, and that is not yet published. */
  public record PendingCorrection(long period, long seal) {}
}
