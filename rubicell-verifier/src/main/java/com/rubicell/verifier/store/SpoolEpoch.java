package com.rubicell.verifier.store;

import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The content of the file that names the cluster epoch in which a spool was written. After a
 * restore, spools of different epochs may hold different committed entries at one index.
 */
public final class SpoolEpoch {
  /** Precedes every epoch. Format versions 1 to 4 wrote no such file. */
  public static final int UNKNOWN = 0;

  private static final Pattern CONTENT = Pattern.compile("([0-9]{1,9})\n(\\1\n)?");

  private SpoolEpoch() {}

  static byte[] encodeEpoch(int epoch) {
    return (epoch + "\n").repeat(2).getBytes(StandardCharsets.US_ASCII);
  }

  /**
   * Returns {@link #UNKNOWN} for a file that is incomplete, or whose two lines differ. Format
   * versions 5 and 6 wrote one line.
   */
  public static int decodeEpoch(byte[] content) {
    Matcher matcher = CONTENT.matcher(new String(content, StandardCharsets.US_ASCII));
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : UNKNOWN;
  }
}
