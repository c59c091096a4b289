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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The trust file and the {@code signing-key*.pem} files in a settler's node directory. */
public record KeyDirectory(NodeId settler, Path nodeDirectory) {
  public KeyRing loadKeys() throws IOException {
    try {
      return new KeyRing(
          settler,
          TrustInputs.readTrustFile(nodeDirectory.resolve(TrustFile.FILE_NAME)),
          List.copyOf(readSigningKeys(nodeDirectory).values()));
    } catch (AttestationException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Returns the private keys in {@code directory}, which need not exist, by file name. */
  public static Map<String, SigningKey> readSigningKeys(Path directory) throws IOException {
    var keys = new TreeMap<String, SigningKey>();
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "signing-key*.pem")) {
        for (Path file : files) {
          keys.put(
              file.getFileName().toString(), TrustInputs.parseFile(file, SigningKey::parsePem));
        }
      } catch (AttestationException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    return keys;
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
