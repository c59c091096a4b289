package com.rubicell.attestation;

import java.util.Arrays;
import java.util.HexFormat;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** An Ed25519 public key. Instances are immutable and compare by their encoding. */
public final class VerificationKey {
  private final Ed25519PublicKeyParameters publicKey;

  private VerificationKey(Ed25519PublicKeyParameters publicKey) {
    this.publicKey = publicKey;
  }

  /** Decodes the 32-byte encoding of RFC 8032. */
  public static VerificationKey fromBytes(byte[] keyBytes) {
    try {
      return new VerificationKey(new Ed25519PublicKeyParameters(keyBytes));
    } catch (IllegalArgumentException e) {
      throw new AttestationException(
          "public key " + HexFormat.of().formatHex(keyBytes) + " is not a valid Ed25519 point", e);
    }
  }

  public static VerificationKey parsePem(String pem) {
    return fromBytes(KeyPemFormat.PUBLIC.decodeKey(pem));
  }

  public byte[] toBytes() {
    return publicKey.getEncoded();
  }

  public String toPem() {
    return KeyPemFormat.PUBLIC.encodeKey(toBytes());
  }

  public boolean verifySignature(byte[] message, byte[] signature) {
    return signature.length == Ed25519.SIGNATURE_SIZE
        && publicKey.verify(
            Ed25519.Algorithm.Ed25519, null, message, 0, message.length, signature, 0);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VerificationKey key && Arrays.equals(toBytes(), key.toBytes());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(toBytes());
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes());
  }
}
