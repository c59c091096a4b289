package com.rubicell.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.util.List;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Certificate;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Issues many client certificates for one key. It prepares everything but the serial number, the
 * subject and the signature once. Thread-safe.
 */
public final class BulkCertificateIssuer {
  private final Certificate template;
  private final ContentSigner signer;
  private BigInteger serialNumber;

  public BulkCertificateIssuer(Path authorityDirectory, PublicKey publicKey) throws IOException {
    try {
      template =
          Certificate.getInstance(
              CertificateAuthority.load(authorityDirectory)
                  .issueCertificate(
                      new Identity(AccessRole.BATTERY, "template"), publicKey, List.of())
                  .getEncoded());
      signer =
          new JcaContentSignerBuilder(CertificateAuthority.SIGNATURE_ALGORITHM)
              .build(Pem.readPrivateKey(authorityDirectory.resolve(Credentials.KEY_FILE)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue certificates with " + authorityDirectory, e);
    }
    serialNumber = template.getSerialNumber().getValue();
  }

  /** Returns a new certificate in PEM. */
  public synchronized String issueCertificate(Identity identity) {
    serialNumber = serialNumber.add(BigInteger.ONE);
    var builder =
        new X509v3CertificateBuilder(
            template.getIssuer(),
            serialNumber,
            template.getStartDate(),
            template.getEndDate(),
            X500Name.getInstance(identity.toSubject().getEncoded()),
            template.getSubjectPublicKeyInfo());
    Extensions extensions = template.getTBSCertificate().getExtensions();
    try {
      for (ASN1ObjectIdentifier identifier : extensions.getExtensionOIDs()) {
        builder.addExtension(extensions.getExtension(identifier));
      }
      return Pem.format("CERTIFICATE", builder.build(signer).getEncoded());
    } catch (IOException e) {
      throw new IllegalStateException("cannot issue a certificate for " + identity, e);
    }
  }
}
