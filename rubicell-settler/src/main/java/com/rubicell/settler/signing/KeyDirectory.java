package com.rubicell.settler.signing;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.PrivateFiles;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;

/** The trust file and the {@code signing-key*.pem} files in a settler's node directory. */
public record KeyDirectory(NodeId settler, Path nodeDirectory) {
  public KeyRing loadKeys() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(nodeDirectory, "signing-key*.pem")) {
      var signingKeys = new ArrayList<SigningKey>();
      for (Path file : files) {
        signingKeys.add(TrustInputs.parseFile(file, SigningKey::parsePem));
      }
      return new KeyRing(
          settler,
          TrustInputs.readTrustFile(nodeDirectory.resolve(TrustFile.FILE_NAME)),
          signingKeys);
    } catch (AttestationException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * Writes a new private key, and returns {@code trustFile} with it in use from {@code firstSeal}.
   */
  public TrustFile addKey(TrustFile trustFile, long firstSeal) throws IOException {
    SigningKey signingKey = SigningKey.generate(new SecureRandom());
    TrustFile rotated = trustFile.rotateKey(settler, signingKey.getVerificationKey(), firstSeal);
    PrivateFiles.write(
        nodeDirectory.resolve("signing-key-" + firstSeal + ".pem"), signingKey.toPem());
    return rotated;
  }
}
