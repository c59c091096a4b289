package com.rubicell.attestation;

import java.security.SecureRandom;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 private key. Signatures are deterministic. Instances are thread-safe. */
public final class SigningKey {
  /** The name of the initial key file in the directory of a settler or api node. */
  public static final String FILE_NAME = "signing-key.pem";

  private final Ed25519PrivateKeyParameters privateKey;
  private final VerificationKey verificationKey;

  private SigningKey(Ed25519PrivateKeyParameters privateKey) {
    this.privateKey = privateKey;
    this.verificationKey = VerificationKey.fromBytes(privateKey.generatePublicKey().getEncoded());
  }

  public static SigningKey generate(SecureRandom random) {
    return new SigningKey(new Ed25519PrivateKeyParameters(random));
  }

  /** Parses unencrypted PKCS #8, as {@code openssl genpkey -algorithm ed25519} writes it. */
  public static SigningKey parsePem(String pem) {
    return new SigningKey(new Ed25519PrivateKeyParameters(KeyPemFormat.PRIVATE.decodeKey(pem)));
  }

  public String toPem() {
    return KeyPemFormat.PRIVATE.encodeKey(privateKey.getEncoded());
  }

  public VerificationKey getVerificationKey() {
    return verificationKey;
  }

  /** Returns the 64-byte signature of {@code message}. */
  public byte[] signMessage(byte[] message) {
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    privateKey.sign(Ed25519.Algorithm.Ed25519, null, message, 0, message.length, signature, 0);
    return signature;
  }

  /** Names the public key only, so that logging an instance discloses nothing. */
  @Override
  public String toString() {
    return "SigningKey[" + verificationKey + "]";
  }
}
