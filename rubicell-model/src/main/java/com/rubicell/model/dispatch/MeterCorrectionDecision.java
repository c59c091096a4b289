package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import java.util.Optional;

/**
 * Approves or rejects a {@link MeterCorrectionProposal}. After an approval, whichever replica leads
 * journals a {@link MeterCorrection} for each of its periods.
 *
 * @param approvedDigest that of the proposal; empty for a rejection
 */
@Since(6)
public record MeterCorrectionDecision(
    String caller, String correctionId, Optional<Digest> approvedDigest) implements DispatchEntry {
  public MeterCorrectionDecision {
    Fields.requireIdentifier("correction_id", correctionId);
    if (approvedDigest.isPresent()) {
      MeterCorrection.requireOperator(caller);
    }
  }
}
