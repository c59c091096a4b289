package com.rubicell.security;

import java.math.BigInteger;
import java.security.cert.X509Certificate;

/**
 * The fields that decide whether a validated certificate is still accepted. It is small enough to
 * keep for the life of each connection.
 *
 * @param issueSecond the Unix second in which the authority signed the certificate
 * @param expirySecond the first Unix second in which the certificate is refused
 */
public record CertificateSummary(
    Identity identity, BigInteger serialNumber, long issueSecond, long expirySecond) {
  public static CertificateSummary fromCertificate(X509Certificate certificate) {
    return new CertificateSummary(
        Identity.fromCertificate(certificate),
        certificate.getSerialNumber(),
        CertificateAuthority.getIssueTime(certificate).getEpochSecond(),
        certificate.getNotAfter().toInstant().getEpochSecond());
  }
}
