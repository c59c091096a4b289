package com.rubicell.attestation;

import com.rubicell.protocol.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The RFC 6962 hash functions, and the text format that frontiers and proofs share. */
final class MerkleHashes {
  private MerkleHashes() {}

  static Digest hashLeaf(byte[] leaf) {
    return Digest.compute(ByteBuffer.allocate(1 + leaf.length).put((byte) 0x00).put(leaf).array());
  }

  static Digest hashChildren(Digest left, Digest right) {
    ByteBuffer node = ByteBuffer.allocate(1 + 2 * Digest.BYTES).put((byte) 0x01);
    left.writeTo(node);
    right.writeTo(node);
    return Digest.compute(node.array());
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
    for (String line : TextEncodings.splitLines(text).stream().skip(1).toList()) {
      hashes.add(TextEncodings.decodeDigest("line " + (hashes.size() + 2), line));
    }
    return hashes;
  }
}
