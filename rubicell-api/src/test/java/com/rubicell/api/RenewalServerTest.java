package com.rubicell.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import com.rubicell.security.Revocations;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RenewalServerTest {
  private final CertificateAuthority authority = CertificateAuthority.createForRenewal();
  private final Revocations revocations = new Revocations();

  @Test
  void refusesARenewalThatWouldAlreadyBeRevoked() {
    var original =
        CertificateSummary.fromCertificate(
            CertificateAuthority.createInMemory("test")
                .issueCredentials(new Identity(AccessRole.BATTERY, "home"), List.of())
                .certificate());
    CertificateSummary revoked = renewCertificate(original);
    CertificateSummary successorOfRevoked = renewCertificate(revoked);
    CertificateSummary sibling = renewCertificate(original);
    revocations.revoke(revoked.serialNumber().toString(16));
    // Each of these still names the sibling among its 16 predecessors.
    CertificateSummary installed =
        Stream.iterate(sibling, this::renewCertificate).skip(16).findFirst().orElseThrow();

    assertEquals(
        403, assertThrows(ApiException.class, () -> renewCertificate(installed)).getStatus());
    assertFalse(isRefused(installed));
    assertTrue(isRefused(successorOfRevoked));
  }

  private CertificateSummary renewCertificate(CertificateSummary previous) {
    return CertificateSummary.fromCertificate(
        RenewalServer.issueRenewal(
            authority, revocations, previous, CertificateAuthority.generateKeyPair().getPublic()));
  }

  private boolean isRefused(CertificateSummary certificate) {
    return revocations.findRefusal(certificate, System.currentTimeMillis()).isPresent();
  }
}
