package com.rubicell.attestation;

import com.rubicell.protocol.Digest;
import java.util.ArrayList;
import java.util.List;

/** An RFC 6962 proof that the tree of {@code oldSize} leaves is a prefix of a larger tree. */
public record ConsistencyProof(long oldSize, List<Digest> hashes) {
  /** The name, in a bundle, of the proof between a stored checkpoint and the bundle's own. */
  public static final String FILE_NAME = "consistency-proof.txt";

  public ConsistencyProof {
    hashes = List.copyOf(hashes);
    if (oldSize < 1) {
      throw new AttestationException("old tree size must be at least 1, but was " + oldSize);
    }
  }

  /** A tree node that covers leaves {@code [start, end)}, numbered from 0. */
  public record TreeNode(long start, long end) {}

  /** Returns the nodes whose hashes form the proof between two sizes, in proof order. */
  public static List<TreeNode> listNodes(long oldSize, long newSize) {
    if (oldSize < 1 || oldSize > newSize) {
      throw new AttestationException(
          "old tree size must be in [1, " + newSize + "], but was " + oldSize);
    }
    var nodes = new ArrayList<TreeNode>();
    long start = 0;
    long end = newSize;
    while (end != oldSize) {
      long split = start + Long.highestOneBit(end - start - 1);
      if (oldSize <= split) {
        nodes.add(new TreeNode(split, end));
        end = split;
      } else {
        nodes.add(new TreeNode(start, split));
        start = split;
      }
    }
    // A node that starts at 0 is the old root, which the verifier already has.
    if (start != 0) {
      nodes.add(new TreeNode(start, end));
    }
    return nodes.reversed();
  }

  public static ConsistencyProof parse(String text) {
    return new ConsistencyProof(
        TextEncodings.parseDecimal("old tree size", MerkleHashes.parseFirstLine(text)),
        MerkleHashes.parseHashLines(text));
  }

  public String format() {
    return MerkleHashes.formatLines(Long.toString(oldSize), hashes);
  }

  /** Returns whether this proof shows that {@code newer} extends {@code older}. */
  public boolean verifyConsistency(Checkpoint older, Checkpoint newer) {
    if (older.treeSize() != oldSize || oldSize > newer.treeSize()) {
      return false;
    }
    List<TreeNode> nodes = listNodes(oldSize, newer.treeSize());
    if (nodes.size() != hashes.size()) {
      return false;
    }
    Digest oldHash = older.rootHash();
    Digest newHash = oldHash;
    for (int index = 0; index < nodes.size(); index++) {
      long nodeEnd = nodes.get(index).end();
      Digest nodeHash = hashes.get(index);
      if (nodeEnd == oldSize) {
        oldHash = nodeHash;
        newHash = nodeHash;
      } else if (nodeEnd < oldSize) {
        oldHash = MerkleHashes.hashChildren(nodeHash, oldHash);
        newHash = MerkleHashes.hashChildren(nodeHash, newHash);
      } else {
        newHash = MerkleHashes.hashChildren(newHash, nodeHash);
      }
    }
    return oldHash.equals(older.rootHash()) && newHash.equals(newer.rootHash());
  }
}
