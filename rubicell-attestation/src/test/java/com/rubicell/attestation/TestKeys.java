package com.rubicell.attestation;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The keys and digests of the test vectors in docs/spec/attestation.md. */
final class TestKeys {
  static final SigningKey SETTLER_0 = createKey(1);
  static final SigningKey SETTLER_1 = createKey(2);
  static final SigningKey API_0 = createKey(3);
  static final TrustFile TRUST_FILE =
      new TrustFile(
          "example",
          2,
          List.of(
              createTrustedKey("settler-0", SETTLER_0),
              createTrustedKey("settler-1", SETTLER_1),
              createTrustedKey("api-0", API_0)));

  private TestKeys() {}

  static SigningKey createKey(int seedByte) {
    byte[] seed = new byte[32];
    Arrays.fill(seed, (byte) seedByte);
    return SigningKey.parsePem(KeyPemFormat.PRIVATE.encodeKey(seed));
  }

  static TrustedKey createTrustedKey(String signer, SigningKey key) {
    return TrustedKey.createUnbounded(NodeId.parse(signer), key.getVerificationKey());
  }

  static Digest hashText(String text) {
    return Digest.compute(text.getBytes(StandardCharsets.UTF_8));
  }

  static List<Digest> createLeaves(int leafCount) {
    return IntStream.rangeClosed(1, leafCount).mapToObj(index -> hashText("" + index)).toList();
  }

  static StatementClaim createClaim(String clusterId, long sealNumber) {
    return new StatementClaim(
        clusterId,
        1_000_000,
        0,
        sealNumber,
        hashText("seal"),
        hashText("statement"),
        hashText("ruleset"),
        hashText("range"));
  }

  static Attestation signClaim(StatementClaim claim, SigningKey... keys) {
    byte[] message = Attestation.encodeSignedMessage(claim);
    return new Attestation(
        claim, Arrays.stream(keys).map(key -> key.signMessage(message)).toList());
  }

  static Checkpoint createCheckpoint(List<Digest> leaves) {
    Digest rootHash = MerkleFrontier.EMPTY.appendLeaves(leaves).computeRootHash();
    return new Checkpoint("example", leaves.size(), rootHash, 2);
  }

  static SignedCheckpoint signCheckpoint(Checkpoint checkpoint) {
    byte[] message = checkpoint.encodeSignedMessage();
    return new SignedCheckpoint(
        checkpoint,
        List.of(
            SignedCheckpoint.NoteSignature.create(
                TRUST_FILE.keys().get(0), SETTLER_0.signMessage(message)),
            SignedCheckpoint.NoteSignature.create(
                TRUST_FILE.keys().get(1), SETTLER_1.signMessage(message))));
  }

  static ConsistencyProof createProof(int oldSize, List<Digest> leaves) {
    return new ConsistencyProof(
        oldSize,
        ConsistencyProof.listNodes(oldSize, leaves.size()).stream()
            .map(
                node ->
                    MerkleFrontier.EMPTY
                        .appendLeaves(leaves.subList(0, (int) node.end() - 1))
                        .computeNodeHash(node.start(), leaves.get((int) node.end() - 1)))
            .toList());
  }
}
