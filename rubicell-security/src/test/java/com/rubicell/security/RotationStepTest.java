package com.rubicell.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotationStepTest {
  @TempDir private Path directory;

  @Test
  void movesClientsBeforeNodesAndKeepsTheFingerprintThroughTwoRotations() throws IOException {
    X509Certificate first = CertificateAuthority.create(directory, "test").getCertificate();
    for (int round = 0; round < 2; round++) {
      X509Certificate old = CertificateAuthority.load(directory).getCertificate();
      for (RotationStep step : RotationStep.values()) {
        step.applyStep(directory);
        step.applyStep(directory);

        var authority = CertificateAuthority.load(directory);
        assertEquals(step, RotationStep.readLastStep(directory));
        assertEquals(step == RotationStep.RETIRE ? 1 : 2, authority.getCertificates().size());
        assertEquals(
            List.of(step == RotationStep.ADD, step.compareTo(RotationStep.MOVE_NODES) < 0),
            List.of(
                Identity.isSignedByAny(
                    authority
                        .issueCredentials(Identity.parse("operator:a"), List.of())
                        .certificate(),
                    List.of(old)),
                Identity.isSignedByAny(
                    authority
                        .issueCredentials(Identity.parse("node:api-0"), List.of("a"))
                        .certificate(),
                    List.of(old))));
        assertEquals(
            AuthorityNames.getClusterFingerprint(first),
            AuthorityNames.getClusterFingerprint(authority.getCertificates().getLast()));
      }
    }
  }

  @Test
  void theRenewalAuthoritysSuccessorCertifiesOnlyDevices() throws IOException {
    CertificateAuthority.createForRenewal().save(directory);
    RotationStep.ADD.applyStep(directory);
    RotationStep.MOVE_CLIENTS.applyStep(directory);
    Credentials credentials =
        CertificateAuthority.load(directory)
            .issueCredentials(Identity.parse("operator:a"), List.of());

    assertThrows(IllegalArgumentException.class, credentials::getIdentity);
  }
}
