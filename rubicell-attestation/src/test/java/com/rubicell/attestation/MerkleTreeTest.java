package com.rubicell.attestation;

import static com.rubicell.attestation.TestKeys.createCheckpoint;
import static com.rubicell.attestation.TestKeys.createLeaves;
import static com.rubicell.attestation.TestKeys.createProof;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.ConsistencyProof.TreeNode;
import com.rubicell.protocol.Digest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
  private static final int MAX_TREE_SIZE = 34;

  @Test
  void computesTheRootOfTheRecursiveDefinition() {
    for (int treeSize = 1; treeSize <= MAX_TREE_SIZE; treeSize++) {
      List<Digest> leaves = createLeaves(treeSize);
      String frontierText =
          MerkleFrontier.EMPTY.appendLeaves(leaves.subList(0, treeSize / 3)).format();
      MerkleFrontier tree =
          MerkleFrontier.parse(frontierText).appendLeaves(leaves.subList(treeSize / 3, treeSize));
      assertEquals(computeRootRecursively(leaves), tree.computeRootHash());
    }
  }

  @Test
  void listsTheProofNodesOfTheRfcExamples() {
    assertEquals(
        List.of(new TreeNode(2, 3), new TreeNode(3, 4), new TreeNode(0, 2), new TreeNode(4, 7)),
        ConsistencyProof.listNodes(3, 7));
    assertEquals(List.of(new TreeNode(4, 7)), ConsistencyProof.listNodes(4, 7));
    assertEquals(
        List.of(new TreeNode(4, 6), new TreeNode(6, 7), new TreeNode(0, 4)),
        ConsistencyProof.listNodes(6, 7));
  }

  @Test
  void acceptsEveryPrefixAndRejectsEveryAlteredLeaf() {
    for (int newSize = 1; newSize <= MAX_TREE_SIZE; newSize++) {
      List<Digest> leaves = createLeaves(newSize);
      for (int oldSize = 1; oldSize <= newSize; oldSize++) {
        Checkpoint older = createCheckpoint(leaves.subList(0, oldSize));
        ConsistencyProof proof = ConsistencyProof.parse(createProof(oldSize, leaves).format());
        assertTrue(proof.verifyConsistency(older, createCheckpoint(leaves)));
        for (int alteredIndex = 0; alteredIndex < oldSize; alteredIndex++) {
          var forkedLeaves = new ArrayList<>(leaves);
          forkedLeaves.set(alteredIndex, Digest.ZERO);
          Checkpoint fork = createCheckpoint(forkedLeaves);
          assertFalse(proof.verifyConsistency(older, fork));
          assertFalse(createProof(oldSize, forkedLeaves).verifyConsistency(older, fork));
        }
      }
    }
  }

  @Test
  void rejectsAFrontierWithTheWrongHashCount() {
    var error = assertThrows(AttestationException.class, () -> MerkleFrontier.parse("3\n"));
    assertEquals("a tree of size 3 has 2 subtree hashes, but found 0", error.getMessage());
  }

  private static Digest computeRootRecursively(List<Digest> leaves) {
    if (leaves.size() == 1) {
      return MerkleHashes.hashLeaf(leaves.getFirst().toBytes());
    }
    int split = Integer.highestOneBit(leaves.size() - 1);
    return MerkleHashes.hashChildren(
        computeRootRecursively(leaves.subList(0, split)),
        computeRootRecursively(leaves.subList(split, leaves.size())));
  }
}
