package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Optional;

/**
 * Ends the spans of one instruction at the entry's time.
 *
 * @param instructionId the id of the cancellation itself
 * @param targetIndex the entry that decided {@code targetId}. It may have no span left.
 * @param stops setpoints of 0 W for {@link InstructionRequest#CEASE_DURATION_MILLIS}, in the
 *     regions where the target was in force. They name the target as their instruction.
 * @param atRisk the bookings whose missing energy this cancellation increases
 * @param clientSequence the request's position among those of its client
 */
public record Cancellation(
    String instructionId,
    String caller,
    Digest requestDigest,
    long issuedAtMillis,
    String targetId,
    long targetIndex,
    List<RegionSplit> stops,
    List<EnergyDeficit> atRisk,
    @Since(6) Optional<ClientSequence> clientSequence)
    implements DispatchEntry {
  public Cancellation {
    Fields.requireIdentifier("instruction_id", instructionId);
    Fields.requireIdentifier("target_id", targetId);
  }

  /**
   * Returns the request that this entry carries out. In an honest entry, its digest is {@link
   * #requestDigest}.
   *
   * @throws IllegalArgumentException if no valid request has these values
   */
  public CancellationRequest reconstructRequest() {
    return new CancellationRequest(instructionId, issuedAtMillis, targetId);
  }
}
