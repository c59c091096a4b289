package com.rubicell.attestation;

import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;

/**
 * A public key of {@code signer}. A settler's key is trusted for the statements and checkpoints of
 * seals {@code firstSeal} to {@code lastSeal}, both inclusive. An api node's key is trusted for
 * receipts only.
 */
public record TrustedKey(NodeId signer, VerificationKey key, long firstSeal, long lastSeal) {
  /** The {@code lastSeal} of a key that has not been retired. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  public TrustedKey {
    if (signer.role() != NodeRole.SETTLER && signer.role() != NodeRole.API) {
      throw new AttestationException("signer must be a settler or an api node, but was " + signer);
    }
    if (lastSeal < firstSeal) {
      throw new AttestationException(
          "last-seal " + lastSeal + " of " + signer + " is less than first-seal " + firstSeal);
    }
  }

  public static TrustedKey createUnbounded(NodeId signer, VerificationKey key) {
    return new TrustedKey(signer, key, 0, UNBOUNDED);
  }

  public boolean isTrustedForSeal(long sealNumber) {
    return signer.role() == NodeRole.SETTLER && firstSeal <= sealNumber && sealNumber <= lastSeal;
  }
}
