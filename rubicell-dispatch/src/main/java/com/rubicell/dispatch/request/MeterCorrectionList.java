package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.protocol.Digest;
import java.util.List;

/** The retained meter corrections that a query selects, oldest first. */
public record MeterCorrectionList(List<Item> corrections) implements DispatchReply {
  /** How far a correction has come. */
  public enum State {
    PENDING,
    /** Approved, and not yet journaled for each of its periods. */
    APPROVED,
    APPLIED,
    REJECTED
  }

  /**
   * One correction.
   *
   * @param decidedBy empty while it is pending
   * @param rows empty unless the query named the correction
   */
  public record Item(
      String correctionId,
      Digest digest,
      State state,
      String proposedBy,
      String decidedBy,
      String reason,
      int rowCount,
      List<MeterCorrectionProposal.Row> rows) {}
}
