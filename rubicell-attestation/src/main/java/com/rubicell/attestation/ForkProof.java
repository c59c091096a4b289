package com.rubicell.attestation;

/** Two signed checkpoints of one seal, one after the other in a file. */
public record ForkProof(SignedCheckpoint first, SignedCheckpoint second) {
  /** Parses a proof without verifying it. */
  public static ForkProof parse(String text) {
    int secondOffset = text.indexOf("\n" + Checkpoint.ORIGIN_PREFIX) + 1;
    if (secondOffset == 0) {
      throw new AttestationException("expected two checkpoints, but found fewer");
    }
    return new ForkProof(
        SignedCheckpoint.parse(text.substring(0, secondOffset)),
        SignedCheckpoint.parse(text.substring(secondOffset)));
  }

  public String format() {
    return first.format() + second.format();
  }
}
