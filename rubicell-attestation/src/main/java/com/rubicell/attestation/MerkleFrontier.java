package com.rubicell.attestation;

import com.rubicell.protocol.Digest;
import java.util.ArrayList;
import java.util.List;

/**
 * The roots of the perfect subtrees of an RFC 6962 tree, largest first: one for each set bit of
 * {@code treeSize}. They suffice to compute the root and to append leaves. The leaves of the
 * dispatch journal's tree are its entry hashes.
 */
public record MerkleFrontier(long treeSize, List<Digest> subtreeHashes) {
  /** The name, in a bundle, of the frontier that precedes the dispatch range of its seal. */
  public static final String FILE_NAME = "merkle-frontier.txt";

  public static final MerkleFrontier EMPTY = new MerkleFrontier(0, List.of());

  public MerkleFrontier {
    subtreeHashes = List.copyOf(subtreeHashes);
    if (subtreeHashes.size() != Long.bitCount(treeSize)) {
      throw new AttestationException(
          "a tree of size "
              + treeSize
              + " has "
              + Long.bitCount(treeSize)
              + " subtree hashes, but found "
              + subtreeHashes.size());
    }
  }

  public static MerkleFrontier parse(String text) {
    return new MerkleFrontier(
        TextEncodings.parseDecimal("tree size", MerkleHashes.parseFirstLine(text)),
        MerkleHashes.parseHashLines(text));
  }

  public String format() {
    return MerkleHashes.formatLines(Long.toString(treeSize), subtreeHashes);
  }

  /** Returns the frontier of this tree extended by {@code entryHashes}. */
  public MerkleFrontier appendLeaves(List<Digest> entryHashes) {
    var hashes = new ArrayList<>(subtreeHashes);
    long size = treeSize;
    for (Digest entryHash : entryHashes) {
      Digest hash = MerkleHashes.hashLeaf(entryHash.toBytes());
      for (long bits = size; (bits & 1) == 1; bits >>>= 1) {
        hash = MerkleHashes.hashChildren(hashes.removeLast(), hash);
      }
      hashes.add(hash);
      size++;
    }
    return new MerkleFrontier(size, hashes);
  }

  public Digest computeRootHash() {
    if (subtreeHashes.isEmpty()) {
      return Digest.compute(new byte[0]);
    }
    return foldSubtrees(subtreeHashes.getLast(), subtreeHashes.size() - 1, 0);
  }

  /**
   * Returns the hash of leaves {@code [start, treeSize]}, the last of which is {@code entryHash}.
   * The range must be a node of an RFC 6962 tree.
   */
  public Digest computeNodeHash(long start, Digest entryHash) {
    return foldSubtrees(MerkleHashes.hashLeaf(entryHash.toBytes()), subtreeHashes.size(), start);
  }

  private Digest foldSubtrees(Digest rightmostHash, int endIndex, long start) {
    Digest hash = rightmostHash;
    // One subtree precedes leaf number `start` for each of its set bits.
    for (int index = endIndex - 1; index >= Long.bitCount(start); index--) {
      hash = MerkleHashes.hashChildren(subtreeHashes.get(index), hash);
    }
    return hash;
  }
}
