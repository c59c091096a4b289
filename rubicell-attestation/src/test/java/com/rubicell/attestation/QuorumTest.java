package com.rubicell.attestation;

import static com.rubicell.attestation.TestKeys.API_0;
import static com.rubicell.attestation.TestKeys.SETTLER_0;
import static com.rubicell.attestation.TestKeys.SETTLER_1;
import static com.rubicell.attestation.TestKeys.TRUST_FILE;
import static com.rubicell.attestation.TestKeys.createClaim;
import static com.rubicell.attestation.TestKeys.signClaim;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import org.junit.jupiter.api.Test;

class QuorumTest {
  private static final SigningKey ROTATED_KEY = TestKeys.createKey(9);

  @Test
  void acceptsTwoSettlersInEitherBase64Alphabet() {
    StatementClaim claim = createClaim("example", 5);
    String envelope = new String(signClaim(claim, SETTLER_0, SETTLER_1).encodeEnvelope(), UTF_8);
    int signaturesIndex = envelope.indexOf("signatures");
    String urlSafeEnvelope =
        envelope.substring(0, signaturesIndex)
            + envelope.substring(signaturesIndex).replace('+', '-').replace('/', '_');
    for (String text : new String[] {envelope, urlSafeEnvelope}) {
      Attestation attestation = Attestation.decodeEnvelope(text.getBytes(UTF_8));
      attestation.verifyQuorum(TRUST_FILE);
      assertEquals(claim, attestation.claim());
    }
  }

  @Test
  void countsNeitherRepeatedNorUntrustedNorApiSignatures() {
    assertNoQuorum(TRUST_FILE, 5, SETTLER_0, SETTLER_0, ROTATED_KEY, API_0);
  }

  @Test
  void trustsEachRotatedKeyOnlyForItsSeals() {
    TrustFile rotated =
        TrustFile.parse(
            TRUST_FILE
                .rotateKey(NodeId.parse("settler-1"), ROTATED_KEY.getVerificationKey(), 6)
                .format());
    signClaim(createClaim("example", 5), SETTLER_0, SETTLER_1).verifyQuorum(rotated);
    signClaim(createClaim("example", 6), SETTLER_0, ROTATED_KEY).verifyQuorum(rotated);
    assertNoQuorum(rotated, 6, SETTLER_0, SETTLER_1);
    assertNoQuorum(rotated, 5, SETTLER_0, ROTATED_KEY);
  }

  @Test
  void rejectsAnotherCluster() {
    Attestation attestation = signClaim(createClaim("staging", 5), SETTLER_0, SETTLER_1);
    var error =
        assertThrows(AttestationException.class, () -> attestation.verifyQuorum(TRUST_FILE));
    assertEquals(
        "cluster_id is \"staging\", but the trust file is for cluster example", error.getMessage());
  }

  @Test
  void rejectsAnEditedCheckpoint() {
    String text =
        TestKeys.signCheckpoint(TestKeys.createCheckpoint(TestKeys.createLeaves(7))).format();
    SignedCheckpoint.parse(text).verifyQuorum(TRUST_FILE);
    SignedCheckpoint edited = SignedCheckpoint.parse(text.replace("\n7\n", "\n8\n"));
    assertThrows(AttestationException.class, () -> edited.verifyQuorum(TRUST_FILE));
  }

  @Test
  void trustsOnlyUnalteredReceiptsOfApiNodes() {
    Receipt receipt = Receipt.sign("example", "a", 7, Digest.ZERO, Digest.ZERO, API_0);
    assertTrue(Receipt.fromJson(receipt.toJson()).isSignedBy(TRUST_FILE));
    assertFalse(Receipt.fromJson(receipt.toJson().put("index", "8")).isSignedBy(TRUST_FILE));
    assertFalse(
        Receipt.sign("example", "a", 7, Digest.ZERO, Digest.ZERO, SETTLER_0)
            .isSignedBy(TRUST_FILE));
  }

  private static void assertNoQuorum(TrustFile trustFile, long sealNumber, SigningKey... keys) {
    Attestation attestation = signClaim(createClaim("example", sealNumber), keys);
    var error = assertThrows(AttestationException.class, () -> attestation.verifyQuorum(trustFile));
    assertTrue(error.getMessage().endsWith("but found 1 [settler-0]"), error.getMessage());
  }
}
