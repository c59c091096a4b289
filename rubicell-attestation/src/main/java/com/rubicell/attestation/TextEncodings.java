package com.rubicell.attestation;

import com.rubicell.protocol.Digest;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Base64 and decimal conversions whose errors name the field. */
final class TextEncodings {
  private static final Pattern DECIMAL = Pattern.compile("0|[1-9][0-9]{0,17}");
  private static final int DIGEST_BYTES = 32;
  private static final int MAX_QUOTED_CHARACTERS = 80;

  private TextEncodings() {}

  static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** Decodes the standard or the URL-safe alphabet; DSSE requires both. */
  static byte[] decodeBase64(String fieldName, String text) {
    try {
      return Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
    } catch (IllegalArgumentException e) {
      throw new AttestationException(fieldName + " must be base64, but was " + quoteText(text), e);
    }
  }

  static Digest decodeDigest(String fieldName, String text) {
    byte[] bytes = decodeBase64(fieldName, text);
    if (bytes.length != DIGEST_BYTES) {
      throw new AttestationException(
          fieldName + " must have " + DIGEST_BYTES + " bytes, but has " + bytes.length);
    }
    return Digest.fromBytes(bytes);
  }

  static long parseDecimal(String fieldName, String text) {
    if (!DECIMAL.matcher(text).matches()) {
      throw new AttestationException(
          fieldName + " must be a non-negative decimal integer, but was " + quoteText(text));
    }
    return Long.parseLong(text);
  }

  /** Quotes untrusted text for an error message, truncated and without control characters. */
  static String quoteText(String text) {
    String truncated =
        text.length() > MAX_QUOTED_CHARACTERS
            ? text.substring(0, MAX_QUOTED_CHARACTERS) + "..."
            : text;
    return '"' + truncated.replaceAll("\\p{Cntrl}", "?") + '"';
  }

  static List<String> splitLines(String text) {
    if ((!text.isEmpty() && !text.endsWith("\n")) || text.contains("\r")) {
      throw new AttestationException(
          "each line must end with a line feed, without a carriage return");
    }
    return text.lines().toList();
  }
}
