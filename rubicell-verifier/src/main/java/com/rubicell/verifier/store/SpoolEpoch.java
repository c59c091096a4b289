package com.rubicell.verifier.store;

import java.nio.charset.StandardCharsets;

/**
 * The content of the file that names the cluster epoch in which a spool was written. After a
 * restore, spools of different epochs may hold different committed entries at one index.
 */
public final class SpoolEpoch {
  /** Precedes every epoch. Format versions 1 to 4 wrote no such file. */
  public static final int UNKNOWN = 0;

  private SpoolEpoch() {}

  static byte[] encodeEpoch(int epoch) {
    return (epoch + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  /** Returns {@link #UNKNOWN} for a file that a power loss has left incomplete. */
  public static int decodeEpoch(byte[] content) {
    String text = new String(content, StandardCharsets.US_ASCII);
    return text.matches("[0-9]{1,9}\n") ? Integer.parseInt(text.strip()) : UNKNOWN;
  }
}
