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
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  /** The names {@code Aa} and {@code BB} have one hash code, and so share a file. */
  @Test
  void recordsEachDevicesLatestRenewalBesideThoseOfEarlierReleases(@TempDir Path directory)
      throws IOException {
    String times = ",1970-01-01T00:00:00Z,1970-01-01T00:00:00Z";
    for (String identity : List.of("battery:Aa", "battery:old")) {
      Files.writeString(directory.resolve(identity + ".csv"), identity + ",9" + times + "\n");
    }
    var records = new RenewalRecords(directory);
    int serialNumber = 0;
    for (String identity : List.of("battery:Aa", "battery:BB", "battery:Aa")) {
      records.addCertificate(
          new CertificateSummary(
              Identity.parse(identity),
              BigInteger.valueOf(++serialNumber),
              0,
              0,
              List.of(1, -2),
              "next"));
    }

    assertEquals(
        List.of(
            "battery:Aa,3" + times + ",next,00000001 fffffffe",
            "battery:BB,2" + times + ",next,00000001 fffffffe",
            "battery:old,9" + times + ",devices"),
        new String(records.readCsv(), StandardCharsets.UTF_8).lines().skip(1).sorted().toList());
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
