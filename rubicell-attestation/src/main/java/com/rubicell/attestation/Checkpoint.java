package com.rubicell.attestation;

import com.rubicell.protocol.Digest;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The body of a C2SP checkpoint: the Merkle root of the dispatch journal up to a seal's cut.
 *
 * @param treeSize the index of that cut
 */
public record Checkpoint(String clusterId, long treeSize, Digest rootHash, long sealNumber) {
  static final String ORIGIN_PREFIX = "rubicell/";

  private static final Pattern BODY =
      Pattern.compile("rubicell/([^\n]+)/dispatch\n([^\n]+)\n([^\n]+)\nseal ([^\n]+)\n");

  static Checkpoint parseBody(String body) {
    Matcher matcher = BODY.matcher(body);
    if (!matcher.matches()) {
      throw new AttestationException(
          "expected four checkpoint lines (origin, tree size, root hash, seal), but found "
              + TextEncodings.quoteText(body));
    }
    var checkpoint =
        new Checkpoint(
            matcher.group(1),
            TextEncodings.parseDecimal("tree size", matcher.group(2)),
            TextEncodings.decodeDigest("root hash", matcher.group(3)),
            TextEncodings.parseDecimal("seal", matcher.group(4)));
    if (!checkpoint.formatBody().equals(body)) {
      throw new AttestationException("root hash is not canonical base64");
    }
    return checkpoint;
  }

  public static String formatOrigin(String clusterId) {
    return ORIGIN_PREFIX + clusterId + "/dispatch";
  }

  public String formatBody() {
    return formatTreeHead(formatOrigin(clusterId)) + "seal " + sealNumber + "\n";
  }

  String formatTreeHead(String origin) {
    return origin + "\n" + treeSize + "\n" + TextEncodings.encodeBase64(rootHash.toBytes()) + "\n";
  }

  /** Returns the bytes that a settler signs. */
  public byte[] encodeSignedMessage() {
    return formatBody().getBytes(StandardCharsets.UTF_8);
  }
}
