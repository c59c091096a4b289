package com.rubicell.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationsTest {
  private final CertificateAuthority authority = CertificateAuthority.createInMemory("test");
  private final Revocations revocations = new Revocations();

  @ParameterizedTest
  @ValueSource(strings = {"operator", "node"})
  void revokesTheCertificatesThatAnIdentityWasIssuedUpToASecond(String role) {
    long earlierSecond = Instant.now().getEpochSecond() - 1;
    X509Certificate first = issueCertificate(role, "gateway-0");
    X509Certificate renewed = issueCertificate(role, "gateway-0");
    X509Certificate other = issueCertificate(role, "gateway-1");

    revocations.revoke(role + ":gateway-0@" + earlierSecond);
    assertEquals(Optional.empty(), revocations.findRefusal(first));

    revocations.revoke(role + ":gateway-0@" + Instant.now().getEpochSecond());
    revocations.revoke(role + ":gateway-0@" + earlierSecond);
    assertEquals(
        Optional.of("the certificate of " + role + ":gateway-0 is revoked"),
        revocations.findRefusal(first));
    assertTrue(revocations.findRefusal(renewed).isPresent());
    assertEquals(Optional.empty(), revocations.findRefusal(other));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void revokesTheRenewalsOfARevokedSerialNumber(int revokedIndex) {
    var chain = new ArrayList<>(List.of(issueCertificate("battery", "home")));
    CertificateAuthority renewalAuthority = CertificateAuthority.createForRenewal();
    while (chain.size() < 40) {
      chain.add(
          renewalAuthority.renewCertificate(
              CertificateSummary.fromCertificate(chain.getLast()),
              CertificateAuthority.generateKeyPair().getPublic()));
    }
    revocations.revoke(chain.get(revokedIndex).getSerialNumber().toString(16));
    for (int index = 0; index < chain.size(); index++) {
      assertEquals(32, chain.get(index).getSerialNumber().toString(16).length());
      assertEquals(index >= revokedIndex, revocations.findRefusal(chain.get(index)).isPresent());
    }
    assertEquals(Optional.empty(), revocations.findRefusal(issueCertificate("battery", "home")));
  }

  private static UnaryOperator<X509Certificate> createRenewer() {
    CertificateAuthority renewalAuthority = CertificateAuthority.createForRenewal();
    return previous ->
        renewalAuthority.renewCertificate(
            CertificateSummary.fromCertificate(previous),
            CertificateAuthority.generateKeyPair().getPublic());
  }

  @Test
  void refusesARenewalThatNoLongerListsTheGenerationOfARevokedSibling() {
    UnaryOperator<X509Certificate> renewer = createRenewer();
    X509Certificate original = issueCertificate("battery", "home");
    List<X509Certificate> chain =
        Stream.iterate(renewer.apply(original), renewer).limit(18).toList();
    revocations.revoke(renewer.apply(original).getSerialNumber().toString(16));

    assertEquals(Optional.empty(), revocations.findRefusal(chain.get(16)));
    assertTrue(revocations.findRefusal(chain.get(17)).isPresent());
  }

  @Test
  void keepsTheRenewalsOfASiblingOfARevokedRenewal() {
    UnaryOperator<X509Certificate> renewer = createRenewer();
    X509Certificate original = issueCertificate("battery", "home");
    X509Certificate sibling = renewer.apply(original);
    revocations.revoke(renewer.apply(original).getSerialNumber().toString(16));

    assertEquals(Optional.empty(), revocations.findRefusal(sibling));
    X509Certificate successor = renewer.apply(sibling);
    assertEquals(Optional.empty(), revocations.findRefusal(successor));
    assertEquals(Optional.empty(), revocations.findRefusal(renewer.apply(successor)));

    revocations.revoke(renewer.apply(sibling).getSerialNumber().toString(16));
    assertEquals(Optional.empty(), revocations.findRefusal(renewer.apply(successor)));
    revocations.revoke(sibling.getSerialNumber().toString(16));
    assertTrue(revocations.findRefusal(renewer.apply(successor)).isPresent());
  }

  @Test
  void aDeviceThatBootsIn1970AcceptsTheGatewaysChain() {
    assertEquals(Instant.EPOCH, authority.getCertificate().getNotBefore().toInstant());
    assertEquals(Instant.EPOCH, issueCertificate("node", "gateway-0").getNotBefore().toInstant());
  }

  private X509Certificate issueCertificate(String role, String name) {
    return authority
        .issueCredentials(
            new Identity(AccessRole.parse(role), name),
            role.equals("node") ? List.of("localhost") : List.of())
        .certificate();
  }
}
