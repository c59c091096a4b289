package com.rubicell.settler.signing;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.PrivateFiles;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The trust file and the {@code signing-key*.pem} files in a settler's node directory. */
public record KeyDirectory(NodeId settler, Path nodeDirectory) {
  private static final String RETAINED_DIRECTORY = "retained-keys";

  public KeyRing loadKeys() throws IOException {
    try {
      return loadKeys(TrustInputs.readTrustFile(nodeDirectory.resolve(TrustFile.FILE_NAME)));
    } catch (AttestationException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Uses {@code trustFile} in place of the directory's own. */
  public KeyRing loadKeys(TrustFile trustFile) throws IOException {
    return new KeyRing(
        settler,
        trustFile,
        Stream.concat(
                readSigningKeys(nodeDirectory).values().stream(),
                readSigningKeys(nodeDirectory.resolve(RETAINED_DIRECTORY)).values().stream())
            .toList());
  }

  /**
   * Keeps a copy of each retired key that is trusted for {@code firstUnfinishedSeal} or a later
   * one, and deletes the other copies. A correction needs the key of the seal that made it due,
   * however late it is computed.
   */
  public void retainKeys(KeyRing keyRing, long firstUnfinishedSeal) throws IOException {
    var requiredKeys = new TreeMap<String, SigningKey>();
    for (TrustedKey trusted : keyRing.trustFile().keys()) {
      if (trusted.signer().equals(settler)
          && trusted.lastSeal() >= firstUnfinishedSeal
          && trusted.lastSeal() != TrustedKey.UNBOUNDED) {
        keyRing
            .findSigningKey(trusted.lastSeal())
            .ifPresent(
                key ->
                    requiredKeys.put(
                        "signing-key-"
                            + HexFormat.of().formatHex(key.getVerificationKey().toBytes())
                            + ".pem",
                        key));
      }
    }
    Path directory = nodeDirectory.resolve(RETAINED_DIRECTORY);
    for (String name : readSigningKeys(directory).keySet()) {
      if (requiredKeys.remove(name) == null) {
        Files.delete(directory.resolve(name));
      }
    }
    for (Map.Entry<String, SigningKey> file : requiredKeys.entrySet()) {
      PrivateFiles.write(directory.resolve(file.getKey()), file.getValue().toPem());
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
