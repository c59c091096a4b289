package com.rubicell.security;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertPathValidatorException.BasicReason;
import java.security.cert.CertPathValidatorException.Reason;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXReason;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.KeyPurposeId;

/**
 * Validates a client certificate that one of a few authorities has signed directly. This is the
 * path validation of RFC 5280 for a path of one certificate, without the search for a path, which
 * costs as much as the signature check. Thread-safe.
 */
final class DeviceCertificateValidator {
  private static final Set<String> SIGNATURE_ALGORITHMS =
      Set.of("SHA256withECDSA", "SHA384withECDSA", "SHA512withECDSA");

  private final List<X509Certificate> authorities;

  /** Filled on first use, which is after a gateway has installed its native provider. */
  private final Map<X509Certificate, PublicKey> keysByAuthority = new ConcurrentHashMap<>();

  DeviceCertificateValidator(List<X509Certificate> authorities) {
    this.authorities = List.copyOf(authorities);
  }

  /** Returns the parsed form of {@code encoded}, if it is valid at {@code now}. */
  X509Certificate validateCertificate(byte[] encoded, Instant now)
      throws CertPathValidatorException {
    try {
      var certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(encoded));
      checkSignature(certificate);
      checkValidity(certificate, now);
      checkExtensions(certificate);
      return certificate;
    } catch (CertificateException e) {
      throw new CertPathValidatorException("the certificate is malformed: " + e.getMessage(), e);
    }
  }

  private void checkSignature(X509Certificate certificate) throws CertPathValidatorException {
    X500Principal issuer = certificate.getIssuerX500Principal();
    for (X509Certificate authority : authorities) {
      if (authority.getSubjectX500Principal().equals(issuer)
          && SIGNATURE_ALGORITHMS.contains(certificate.getSigAlgName())
          && Identity.isSignedBy(
              certificate,
              keysByAuthority.computeIfAbsent(
                  authority, DeviceCertificateValidator::translateKey))) {
        return;
      }
    }
    throw createFailure(
        certificate,
        "must be signed directly by a trusted authority, but has a "
            + certificate.getSigAlgName()
            + " signature of another one, named "
            + issuer.getName(),
        PKIXReason.NO_TRUST_ANCHOR);
  }

  private static void checkValidity(X509Certificate certificate, Instant now)
      throws CertPathValidatorException {
    Instant start = certificate.getNotBefore().toInstant();
    Instant end = certificate.getNotAfter().toInstant();
    if (now.isBefore(start)) {
      throw createFailure(certificate, "is not valid before " + start, BasicReason.NOT_YET_VALID);
    }
    if (now.isAfter(end)) {
      throw createFailure(certificate, "expired at " + end, BasicReason.EXPIRED);
    }
  }

  private static void checkExtensions(X509Certificate certificate)
      throws CertPathValidatorException, CertificateException {
    if (certificate.hasUnsupportedCriticalExtension()) {
      throw createFailure(
          certificate,
          "has an unknown critical extension among " + certificate.getCriticalExtensionOIDs(),
          PKIXReason.UNRECOGNIZED_CRIT_EXT);
    }
    boolean[] keyUsage = certificate.getKeyUsage();
    List<String> purposes = certificate.getExtendedKeyUsage();
    if ((keyUsage != null && !keyUsage[0])
        || (purposes != null
            && !purposes.contains(KeyPurposeId.id_kp_clientAuth.getId())
            && !purposes.contains(KeyPurposeId.anyExtendedKeyUsage.getId()))) {
      throw createFailure(
          certificate,
          "must permit the key usage digitalSignature and the purpose clientAuth",
          PKIXReason.INVALID_KEY_USAGE);
    }
  }

  private static CertPathValidatorException createFailure(
      X509Certificate certificate, String cause, Reason reason) {
    String subject = certificate.getSubjectX500Principal().getName();
    return new CertPathValidatorException(
        "the certificate of " + subject + " " + cause, null, null, -1, reason);
  }

  /** The first provider would otherwise import the key for each signature. */
  private static PublicKey translateKey(X509Certificate authority) {
    PublicKey key = authority.getPublicKey();
    try {
      return (PublicKey) KeyFactory.getInstance(key.getAlgorithm()).translateKey(key);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "the key of the authority " + authority.getSubjectX500Principal() + " is unusable", e);
    }
  }
}
