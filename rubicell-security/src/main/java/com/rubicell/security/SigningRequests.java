package com.rubicell.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Provider;
import java.security.PublicKey;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.pkcs.PKCSObjectIdentifiers;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x9.ECNamedCurveTable;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.operator.DefaultAlgorithmNameFinder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.RuntimeOperatorException;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.pkcs.PKCS10CertificationRequest;
import org.bouncycastle.pkcs.PKCSException;

/** Reads PKCS #10 certificate signing requests. Thread-safe. */
public final class SigningRequests {
  private static final int MIN_RSA_BITS = 2048;

  /** It knows RSA-PSS signatures by the name that the request's verifier asks for. */
  private static final Provider RSA_PROVIDER = new BouncyCastleProvider();

  private SigningRequests() {}

  /**
   * Returns the key of a request whose signature proves possession. The requested subject and
   * extensions are ignored.
   *
   * @throws IOException also for a key with which no node would complete a handshake
   */
  public static PublicKey readPublicKey(Path file) throws IOException {
    return decodePublicKey(
        file.toString(), Pem.readBlock(file, "CERTIFICATE REQUEST"), Optional.empty());
  }

  /** As {@link #readPublicKey}, for a DER request whose subject must be that of {@code holder}. */
  public static PublicKey decodeRenewalKey(byte[] content, Identity holder) throws IOException {
    return decodePublicKey("the body", content, Optional.of(holder.toSubject()));
  }

  private static PublicKey decodePublicKey(
      String sourceName, byte[] content, Optional<X500Principal> expectedSubject)
      throws IOException {
    try {
      var request = new PKCS10CertificationRequest(content);
      if (expectedSubject.isPresent()) {
        var subject = new X500Principal(request.getSubject().getEncoded());
        if (!subject.equals(expectedSubject.get())) {
          throw new IOException(
              "the subject must be '"
                  + expectedSubject.get().getName()
                  + "', but was '"
                  + subject.getName()
                  + "'");
        }
      }
      PublicKey publicKey = decodeSupportedKey(request.getSubjectPublicKeyInfo());
      var verifier = new JcaContentVerifierProviderBuilder();
      if (publicKey instanceof RSAPublicKey) {
        verifier.setProvider(RSA_PROVIDER);
      }
      if (!request.isSignatureValid(verifier.build(publicKey))) {
        throw new IOException("it is not signed by the key that it contains");
      }
      return publicKey;
    } catch (IOException
        | GeneralSecurityException
        | OperatorCreationException
        | RuntimeOperatorException
        | PKCSException e) {
      throw new IOException(sourceName + " is not a usable signing request: " + e.getMessage(), e);
    }
  }

  private static PublicKey decodeSupportedKey(SubjectPublicKeyInfo keyInfo)
      throws IOException, GeneralSecurityException {
    AlgorithmIdentifier algorithm = keyInfo.getAlgorithm();
    var encoding = new X509EncodedKeySpec(keyInfo.getEncoded());
    String description = new DefaultAlgorithmNameFinder().getAlgorithmName(algorithm);
    if (algorithm.getAlgorithm().equals(PKCSObjectIdentifiers.rsaEncryption)) {
      var key = (RSAPublicKey) KeyFactory.getInstance("RSA").generatePublic(encoding);
      if (key.getModulus().bitLength() >= MIN_RSA_BITS) {
        return key;
      }
      description = "RSA of " + key.getModulus().bitLength() + " bits";
    } else if (algorithm.getParameters() instanceof ASN1ObjectIdentifier curve) {
      if (curve.equals(SECObjectIdentifiers.secp256r1)
          || curve.equals(SECObjectIdentifiers.secp384r1)) {
        return KeyFactory.getInstance("EC").generatePublic(encoding);
      }
      description = ECNamedCurveTable.getName(curve);
    }
    throw new IOException(
        "the key must be on the named curve P-256 or P-384, or RSA of at least "
            + MIN_RSA_BITS
            + " bits, but was "
            + description);
  }
}
