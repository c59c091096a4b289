package com.rubicell.settler.signing;

import com.rubicell.protocol.Digest;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * One settler's result for a subject, with the signatures that it holds.
 *
 * @param message the signed bytes
 * @param filesDigest covers the result's files. It is compared but not signed, so that a settler
 *     with a damaged file neither serves nor archives it.
 */
public record Proposal(
    SubjectId subject, byte[] message, Digest filesDigest, List<byte[]> signatures) {
  boolean hasSameResult(Proposal other) {
    return Arrays.equals(message, other.message) && filesDigest.equals(other.filesDigest);
  }

  String describeResult() {
    return new String(message, StandardCharsets.UTF_8).replace('\n', ' ')
        + " with files digest "
        + filesDigest;
  }
}
