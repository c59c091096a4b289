package com.rubicell.attestation;

import static com.rubicell.attestation.TestKeys.createLeaves;
import static com.rubicell.attestation.TestKeys.hashText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.erdtman.jcs.JsonCanonicalizer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the encoders to the code blocks of the specification. */
class SpecificationVectorsTest {
  static List<String> createVectors() {
    StatementClaim claim = TestKeys.createClaim("example", 2);
    Attestation attestation = TestKeys.signClaim(claim, TestKeys.SETTLER_0, TestKeys.SETTLER_1);
    Checkpoint checkpoint = TestKeys.createCheckpoint(createLeaves(7));
    var log = new LogCheckpoint(checkpoint, TestKeys.SETTLER_0.getVerificationKey());
    SigningKey witness = TestKeys.createKey(4);
    var witnessKey =
        new NoteKey("witness.example", NoteKey.Type.COSIGNATURE, witness.getVerificationKey());
    return List.of(
        LogCheckpoint.createLogKey(log.settlerKey()) + "\n" + witnessKey + "\n",
        log.signNote(TestKeys.SETTLER_0)
            + witnessKey.signText(witness, log.formatBody(), 1_800_000_000).format(),
        TestKeys.TRUST_FILE.format(),
        new String(claim.encodePayload(), UTF_8) + "\n",
        new String(attestation.encodeEnvelope(), UTF_8) + "\n",
        MerkleFrontier.EMPTY.appendLeaves(createLeaves(3)).format(),
        TestKeys.signCheckpoint(checkpoint).format(),
        TestKeys.createProof(3, createLeaves(7)).format(),
        Receipt.sign("example", "peak-1", 5, hashText("5"), hashText("request"), TestKeys.API_0)
                .toJson()
            + "\n");
  }

  @Test
  void encodesThePayloadAsCanonicalJson() throws IOException {
    byte[] payload = TestKeys.createClaim("example", 2).encodePayload();
    assertArrayEquals(new JsonCanonicalizer(payload).getEncodedUTF8(), payload);
  }

  @ParameterizedTest(name = "vector {index}")
  @MethodSource("createVectors")
  void matchesTheSpecification(String vector) throws IOException {
    String specification =
        Files.readString(Path.of(System.getProperty("rubicell.root"), "docs/spec/attestation.md"));
    assertTrue(specification.contains("```\n" + vector + "```\n"), vector);
  }
}
