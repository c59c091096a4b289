package com.rubicell.attestation;

import com.rubicell.protocol.Digest;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.Arrays;

/** The RFC 6962 hash functions, and the text format that frontiers and proofs share. */
final class MerkleHashes {
  private MerkleHashes() {}

  static Digest hashLeaf(byte[] leaf) {
    return Digest.compute(Arrays.prepend(leaf, (byte) 0x00));
  }

  static Digest hashChildren(Digest left, Digest right) {
    return Digest.compute(Arrays.concatenate(new byte[] {0x01}, left.toBytes(), right.toBytes()));
  }

  /** Returns {@code firstLine}, then one base64 hash per line. */
  static String formatLines(String firstLine, List<Digest> hashes) {
    var text = new StringBuilder(firstLine).append('\n');
    for (Digest hash : hashes) {
      text.append(TextEncodings.encodeBase64(hash.toBytes())).append('\n');
    }
    return text.toString();
  }

  static String parseFirstLine(String text) {
    return text.lines().findFirst().orElse("");
  }

  static List<Digest> parseHashLines(String text) {
    var hashes = new ArrayList<Digest>();
    for (String line : text.lines().skip(1).toList()) {
      hashes.add(TextEncodings.decodeDigest("line " + (hashes.size() + 2), line));
    }
    return hashes;
  }
}
