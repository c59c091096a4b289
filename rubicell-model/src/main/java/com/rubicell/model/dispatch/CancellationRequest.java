package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;

/** A request, with an id of its own, to end the instruction {@code targetId} in all its regions. */
public record CancellationRequest(String instructionId, long issuedAtMillis, String targetId)
    implements OperatorRequest {
  public CancellationRequest {
    Fields.requireIdentifier("instruction_id", instructionId);
    Fields.requireRange("issued_at (Unix ms)", issuedAtMillis, 0, Instruction.MAX_TIME_MILLIS);
    Fields.requireIdentifier("cancel", targetId);
    if (targetId.equals(instructionId)) {
      throw new IllegalArgumentException(
          "instruction_id must be a new id for the cancellation itself, but equals cancel: '"
              + targetId
              + "'");
    }
  }

  /** Returns the SHA-256 of this record's {@link RecordCodec} encoding. */
  @Override
  public Digest computeDigest() {
    return Digest.compute(RecordCodec.of(CancellationRequest.class).encode(this));
  }
}
