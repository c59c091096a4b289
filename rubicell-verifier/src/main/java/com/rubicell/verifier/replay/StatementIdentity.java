package com.rubicell.verifier.replay;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.CanonicalJson;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.SealReference;
import com.rubicell.verifier.bundle.SealedFileReader;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a replay takes from the published statement. The final comparison covers all its bytes. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record StatementIdentity(String format, long period, SealReference seal) {
  private static final int WINDOW_BYTES = 1 << 16;
  private static final String PERIOD_PREFIX = "\"format\":\"";
  private static final Pattern PERIOD =
      Pattern.compile(
          "("
              + String.join("|", Statement.FORMATS)
              + ")\",\"net_pence\":\"-?[0-9]+\",\"period\":\"([0-9]{1,18})\"");
  private static final String SEAL_PREFIX = "\"seal\":{";
  private static final Pattern SEAL =
      Pattern.compile("\"hash\":\"([0-9a-f]{64})\",\"number\":\"([1-9][0-9]{0,17})\"}");

  /** Matches the two ends of a canonical statement, and parses any other as a whole. */
  public static StatementIdentity readIdentity(SealedFileReader reader) {
    int sizeBytes = reader.readSize(Statement.FILE_NAME);
    Matcher period = createMatcher(reader, 0, PERIOD_PREFIX, PERIOD);
    Matcher seal = createMatcher(reader, Math.max(0, sizeBytes - WINDOW_BYTES), SEAL_PREFIX, SEAL);
    if (period.lookingAt() && seal.lookingAt()) {
      return new StatementIdentity(
          period.group(1),
          Long.parseLong(period.group(2)),
          new SealReference(Long.parseLong(seal.group(2)), Digest.parseHex(seal.group(1))));
    }
    return reader.decodeFile(Statement.FILE_NAME, StatementIdentity::parse);
  }

  private static StatementIdentity parse(byte[] json) {
    StatementIdentity identity = CanonicalJson.decodeValue(json, StatementIdentity.class);
    Statement.checkFormat(identity == null ? null : identity.format);
    if (Objects.requireNonNull(identity).seal == null || identity.seal.number() < 1) {
      throw new IllegalArgumentException(
          "seal must have a positive number, but was " + identity.seal);
    }
    return identity;
  }

  /** Returns a matcher of the text after {@code prefix} in the window at {@code offset}. */
  private static Matcher createMatcher(
      SealedFileReader reader, int offset, String prefix, Pattern pattern) {
    String window =
        new String(
            reader.readRange(Statement.FILE_NAME, offset, WINDOW_BYTES),
            StandardCharsets.ISO_8859_1);
    int index = window.indexOf(prefix);
    return pattern.matcher(index < 0 ? "" : window.substring(index + prefix.length()));
  }
}
