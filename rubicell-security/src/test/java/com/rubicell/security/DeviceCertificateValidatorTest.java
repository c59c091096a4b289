package com.rubicell.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.CertPathValidatorException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERNull;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;

/** Each verdict is also compared with that of the JDK's path validation. */
class DeviceCertificateValidatorTest {
  private static final ASN1ObjectIdentifier UNKNOWN_ID = new ASN1ObjectIdentifier("2.999.1");

  private final CertificateAuthority.Signer first =
      CertificateAuthority.createSuccessor(
          CertificateAuthority.createInMemory("test").getCertificate());
  private final CertificateAuthority.Signer second =
      CertificateAuthority.createSuccessor(first.certificate());
  private final List<X509Certificate> authorities =
      List.of(first.certificate(), second.certificate());
  private final DeviceCertificateValidator validator = new DeviceCertificateValidator(authorities);
  private final KeyPair keyPair = CertificateAuthority.generateKeyPair();
  private final Instant now = Instant.now();

  @Test
  void acceptsACertificateOfEachAuthority() throws Exception {
    assertAccepted(createCertificate(first, -60, 60));
    assertAccepted(
        createCertificate(
            second,
            -60,
            60,
            Extension.create(UNKNOWN_ID, false, DERNull.INSTANCE),
            Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature)),
            createPurpose(KeyPurposeId.id_kp_clientAuth)));
  }

  @Test
  void refusesTheNameOrTheKeyOfAnAuthorityAlone() throws Exception {
    var untrusted = CertificateAuthority.createSuccessor(second.certificate());
    for (var signer :
        List.of(
            untrusted,
            new CertificateAuthority.Signer(first.certificate(), untrusted.key()),
            new CertificateAuthority.Signer(first.certificate(), second.key()),
            new CertificateAuthority.Signer(untrusted.certificate(), first.key()))) {
      assertRefused("signed directly by a trusted authority", createCertificate(signer, -60, 60));
    }
  }

  @Test
  void refusesACertificateOutsideItsValidity() throws Exception {
    assertRefused("expired at", createCertificate(first, -120, -60));
    assertRefused("not valid before", createCertificate(first, 600, 1200));
  }

  @Test
  void refusesACertificateForAnotherUse() throws Exception {
    assertRefused(
        "clientAuth",
        createCertificate(first, -60, 60, createPurpose(KeyPurposeId.id_kp_serverAuth)));
    var keyUsage = Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    assertRefused("digitalSignature", createCertificate(first, -60, 60, keyUsage));
    assertRefused(
        "unknown critical extension",
        createCertificate(first, -60, 60, Extension.create(UNKNOWN_ID, true, DERNull.INSTANCE)));
  }

  @Test
  void refusesEveryCertificateWithAChangedByte() throws Exception {
    byte[] encoded = createCertificate(first, -60, 60).getEncoded();
    for (int index = 0; index < encoded.length; index++) {
      byte[] changed = encoded.clone();
      changed[index] ^= 0x10;
      assertThrows(
          CertPathValidatorException.class,
          () -> validator.validateCertificate(changed, now),
          "index=" + index);
    }
  }

  private void assertAccepted(X509Certificate certificate) throws Exception {
    assertEquals(certificate, validator.validateCertificate(certificate.getEncoded(), now));
    validateWithJdk(certificate);
  }

  private void assertRefused(String expectedText, X509Certificate certificate) {
    String message =
        assertThrows(
                CertPathValidatorException.class,
                () -> validator.validateCertificate(certificate.getEncoded(), now))
            .getMessage();
    assertTrue(message.contains("CN=b1,OU=battery") && message.contains(expectedText), message);
    assertThrows(GeneralSecurityException.class, () -> validateWithJdk(certificate));
  }

  private void validateWithJdk(X509Certificate certificate) throws Exception {
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(Credentials.createTrustStore(authorities));
    ((X509TrustManager) factory.getTrustManagers()[0])
        .checkClientTrusted(new X509Certificate[] {certificate}, "EC");
  }

  private static Extension createPurpose(KeyPurposeId purpose) throws Exception {
    return Extension.create(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose));
  }

  private X509Certificate createCertificate(
      CertificateAuthority.Signer signer, int startSeconds, int endSeconds, Extension... extensions)
      throws Exception {
    var builder =
        new JcaX509v3CertificateBuilder(
            signer.certificate(),
            BigInteger.TEN,
            Date.from(now.plusSeconds(startSeconds)),
            Date.from(now.plusSeconds(endSeconds)),
            new X500Principal("CN=b1,OU=battery"),
            keyPair.getPublic());
    for (Extension extension : extensions) {
      builder.addExtension(extension);
    }
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.key())));
  }
}
