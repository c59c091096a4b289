package com.rubicell.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequest;

/** Reads PKCS #10 certificate signing requests. */
public final class SigningRequests {
  private SigningRequests() {}

  /**
   * Returns the key of a request whose signature proves possession. The requested subject and
   * extensions are ignored.
   */
  public static PublicKey readPublicKey(Path file) throws IOException {
    var provider = new BouncyCastleProvider();
    try {
      var request =
          new JcaPKCS10CertificationRequest(Pem.readBlock(file, "CERTIFICATE REQUEST"))
              .setProvider(provider);
      PublicKey publicKey = request.getPublicKey();
      if (!request.isSignatureValid(
          new JcaContentVerifierProviderBuilder().setProvider(provider).build(publicKey))) {
        throw new IOException(file + " is not signed by the key that it contains");
      }
      return publicKey;
    } catch (GeneralSecurityException | OperatorCreationException | PKCSException e) {
      throw new IOException(file + " is not a valid signing request: " + e.getMessage(), e);
    }
  }
}
