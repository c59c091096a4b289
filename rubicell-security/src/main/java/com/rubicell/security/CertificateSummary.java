package com.rubicell.security;

import com.rubicell.protocol.RevocationList;
import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

/**
 * The fields that decide whether a validated certificate is still accepted. It is small enough to
 * keep for the life of each connection.
 *
 * @param issueSecond the Unix second in which the authority signed the certificate, or the first of
 *     its predecessors if a device renewed it
 * @param expirySecond the first Unix second in which the certificate is refused
 * @param predecessorSuffixes the low 32 bits of the serial numbers of a renewal's latest
 *     predecessors, newest first
 * @param issuerName as in {@link AuthorityNames}; empty for a caller without a certificate
 */
public record CertificateSummary(
    Identity identity,
    BigInteger serialNumber,
    long issueSecond,
    long expirySecond,
    List<Integer> predecessorSuffixes,
    String issuerName) {
  public static final String CSV_HEADER = "identity,serial_number,issued_at,expires_at,issuer";

  public CertificateSummary(
      Identity identity, BigInteger serialNumber, long issueSecond, long expirySecond) {
    this(identity, serialNumber, issueSecond, expirySecond, List.of(), "");
  }

  public boolean isRevoked(RevocationList revocations) {
    return revocations.isRevoked(
        identity.toString(), serialNumber, issueSecond, predecessorSuffixes);
  }

  /** Returns the values of {@link #CSV_HEADER}, none of which needs quoting. */
  public List<String> formatFields() {
    return List.of(
        identity.toString(),
        serialNumber.toString(16),
        Instant.ofEpochSecond(issueSecond).toString(),
        Instant.ofEpochSecond(expirySecond).toString(),
        issuerName);
  }

  public static CertificateSummary fromCertificate(X509Certificate certificate) {
    return new CertificateSummary(
        Identity.fromCertificate(certificate),
        certificate.getSerialNumber(),
        CertificateAuthority.getIssueTime(certificate).getEpochSecond(),
        certificate.getNotAfter().toInstant().getEpochSecond(),
        PredecessorExtension.readSuffixes(certificate),
        AuthorityNames.getIssuerName(certificate));
  }
}
