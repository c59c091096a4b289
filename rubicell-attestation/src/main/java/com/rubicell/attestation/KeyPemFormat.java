package com.rubicell.attestation;

import java.io.IOException;
import java.io.StringReader;
import java.util.HexFormat;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/** The RFC 8410 encodings of Ed25519 keys: a constant DER prefix followed by 32 key bytes. */
enum KeyPemFormat {
  PUBLIC("PUBLIC KEY", "302a300506032b6570032100"),
  PRIVATE("PRIVATE KEY", "302e020100300506032b657004220420");

  private static final int KEY_BYTES = 32;

  private final String label;
  private final String prefixHex;

  KeyPemFormat(String label, String prefixHex) {
    this.label = label;
    this.prefixHex = prefixHex;
  }

  String encodeKey(byte[] keyBytes) {
    byte[] der = Arrays.concatenate(HexFormat.of().parseHex(prefixHex), keyBytes);
    return "-----BEGIN "
        + label
        + "-----\n"
        + TextEncodings.encodeBase64(der)
        + "\n-----END "
        + label
        + "-----\n";
  }

  /** Errors never quote {@code pem}, because it may contain a private key. */
  byte[] decodeKey(String pem) {
    PemObject block;
    try (var reader = new PemReader(new StringReader(pem))) {
      block = reader.readPemObject();
    } catch (IOException | IllegalStateException e) {
      throw new AttestationException("the " + label + " block is not valid PEM", e);
    }
    if (block == null || !block.getType().equals(label)) {
      throw new AttestationException("expected a PEM block with the label " + label);
    }
    byte[] prefix = HexFormat.of().parseHex(prefixHex);
    byte[] der = block.getContent();
    if (der.length != prefix.length + KEY_BYTES
        || !Arrays.areEqual(Arrays.copyOf(der, prefix.length), prefix)) {
      throw new AttestationException("the " + label + " block does not contain an Ed25519 key");
    }
    return Arrays.copyOfRange(der, prefix.length, der.length);
  }
}
