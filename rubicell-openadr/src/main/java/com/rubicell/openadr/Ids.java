package com.rubicell.openadr;

import com.rubicell.protocol.Digest;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/** Derives the identifiers on which all instances agree without communication. */
final class Ids {
  private Ids() {}

  /** Returns 96 bits of the SHA-256 of {@code parts}, in hexadecimal. */
  static String computeHash(Object... parts) {
    byte[] bytes = Arrays.toString(parts).getBytes(StandardCharsets.UTF_8);
    return HexFormat.of().formatHex(Digest.createHasher().digest(bytes), 0, 12);
  }
}
