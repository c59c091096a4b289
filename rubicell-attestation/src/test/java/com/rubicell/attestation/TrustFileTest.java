package com.rubicell.attestation;

import static com.rubicell.attestation.TestKeys.SETTLER_0;
import static com.rubicell.attestation.TestKeys.TRUST_FILE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.NodeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrustFileTest {
  @Test
  void parsesAFileSavedByAWindowsEditor() {
    String text = "\uFEFF# received by post\r\n" + TRUST_FILE.format().replace("\n", " \r\n");
    assertEquals(TRUST_FILE, TrustFile.parse(text));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "threshold: 2 | threshold: 0 | threshold must be at least 1",
        "threshold: 2 | threshold: 4 | threshold 4 exceeds",
        "threshold: 2 | threshold: two | threshold must be a non-negative decimal integer",
        "threshold: 2 | quorum: 2 | line 2: expected one of the fields",
        "threshold: 2 | cluster: other | field cluster appears twice",
        "signer: api-0 | signer: gateway-0 | signer must be a settler or an api node",
        "signer: api-0 | '#' | field signer is missing",
        "MCowBQYDK2Vw | MCowBQYDK2Vu | does not contain an Ed25519 key",
        "MCowBQYDK2Vw | !!!! | not valid PEM",
        "-----END PUBLIC KEY----- | A | no complete PUBLIC KEY block"
      })
  void namesTheCauseOfAnError(String original, String replacement, String expectedMessage) {
    assertRejected(TRUST_FILE.format().replace(original, replacement), expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "9:2 | must rise above 2",
        "9:4 | threshold 4 exceeds",
        "9:3 9:3 | ascending seals",
        "9 | SEAL:THRESHOLD pairs",
        "'' | threshold-from must be a non-negative decimal integer"
      })
  void rejectsAnInvalidLaterThreshold(String value, String expectedMessage) {
    assertRejected("threshold-from: " + value + "\n" + TRUST_FILE.format(), expectedMessage);
  }

  @Test
  void appliesALaterThresholdFromItsFirstSeal() {
    TrustFile raised = TrustFile.parse(TRUST_FILE.raiseThreshold(9, 3).format());

    raised.requireQuorum(8, key -> true);
    assertThrows(AttestationException.class, () -> raised.requireQuorum(9, key -> true));
    assertEquals(
        3,
        raised
            .rotateKey(NodeId.parse("settler-0"), SETTLER_0.getVerificationKey(), 12)
            .getThreshold(12));
  }

  @Test
  void rejectsOneKeyForTwoSigners() {
    assertRejected(
        TRUST_FILE.format() + "signer: settler-2\n" + SETTLER_0.getVerificationKey().toPem(),
        "is listed for both settler-0 and settler-2");
  }

  private static void assertRejected(String text, String expectedMessage) {
    var error = assertThrows(AttestationException.class, () -> TrustFile.parse(text));
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
  }
}
