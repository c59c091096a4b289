package com.rubicell.node.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import com.rubicell.security.TrustedAuthorities;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RemainingClientsTest {
  @Test
  void judgesADeviceByItsRenewalWhenOnlyTheRenewalAuthorityIsReplaced() {
    assertEquals(
        List.of("battery:left"),
        AuthorityRotation.selectRemainingClients(
            List.of(
                createCertificate("left", 1, "root"),
                createCertificate("renewed", 1, "root"),
                createCertificate("reissued", 2, "root"),
                createCertificate("unrenewed", 1, "root")),
            List.of(
                createCertificate("left", 1, "old"),
                createCertificate("renewed", 1, "new"),
                createCertificate("renewed", 1, "old"),
                createCertificate("reissued", 1, "old")),
            new TrustedAuthorities(Set.of("root", "old", "new"), Set.of("old")),
            _ -> true));
  }

  @Test
  void ignoresInvalidCertificatesAndThoseOfRetiredAuthorities() {
    CertificateSummary revoked = createCertificate("left", 2, "new");
    assertEquals(
        List.of("battery:left"),
        AuthorityRotation.selectRemainingClients(
            List.of(
                createCertificate("left", 1, "old"),
                revoked,
                createCertificate("gone", 1, "first")),
            List.of(),
            new TrustedAuthorities(Set.of("old", "new"), Set.of("old")),
            certificate -> !certificate.equals(revoked)));
  }

  private static CertificateSummary createCertificate(
      String name, long issueSecond, String issuer) {
    return new CertificateSummary(
        Identity.parse("battery:" + name), BigInteger.ONE, issueSecond, 9, List.of(), issuer);
  }
}
