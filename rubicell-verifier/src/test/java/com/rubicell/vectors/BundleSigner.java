package com.rubicell.vectors;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.LogCheckpoint;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SignedCheckpoint.NoteSignature;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.crypto.prng.FixedSecureRandom;

/** Signs bundles with the two published example keys of docs/spec/attestation.md. */
public final class BundleSigner {
  public static final String CLUSTER_ID = "example";

  private static final List<SigningKey> KEYS = List.of(createKey(1), createKey(2));

  private BundleSigner() {}

  /** Writes {@code trusted-keys.pem} in {@code directory} and returns its path. */
  public static Path writeTrustFile(Path directory) throws IOException {
    var trustFile =
        new TrustFile(CLUSTER_ID, KEYS.size(), KEYS.stream().map(BundleSigner::trustKey).toList());
    return Files.writeString(
        Files.createDirectories(directory).resolve(TrustFile.FILE_NAME), trustFile.format());
  }

  /**
   * Writes a bundle's attestation, checkpoint and frontier.
   *
   * @param startTree the dispatch journal up to the previous seal's cut
   * @param endTree the dispatch journal up to the cut of the claim's seal
   */
  public static void signBundle(
      Path bundleDirectory, StatementClaim claim, MerkleFrontier startTree, MerkleFrontier endTree)
      throws IOException {
    byte[] message = Attestation.encodeSignedMessage(claim);
    var attestation =
        new Attestation(claim, KEYS.stream().map(key -> key.signMessage(message)).toList());
    var checkpoint =
        new Checkpoint(
            CLUSTER_ID, endTree.treeSize(), endTree.computeRootHash(), claim.sealNumber());
    List<NoteSignature> signatures =
        KEYS.stream()
            .map(
                key ->
                    NoteSignature.create(
                        trustKey(key), key.signMessage(checkpoint.encodeSignedMessage())))
            .toList();
    Files.write(bundleDirectory.resolve(Attestation.FILE_NAME), attestation.encodeEnvelope());
    Files.writeString(
        bundleDirectory.resolve(SignedCheckpoint.FILE_NAME),
        new SignedCheckpoint(checkpoint, signatures).format());
    Files.writeString(bundleDirectory.resolve(MerkleFrontier.FILE_NAME), startTree.format());
  }

  /** Returns the note with which the settler of {@code origin} answers. */
  public static String signLogCheckpoint(Checkpoint checkpoint, String origin) {
    SigningKey key =
        KEYS.stream()
            .filter(
                own -> LogCheckpoint.createLogKey(own.getVerificationKey()).name().equals(origin))
            .findFirst()
            .orElseThrow();
    return new LogCheckpoint(checkpoint, key.getVerificationKey()).signNote(key);
  }

  private static SigningKey createKey(int seedByte) {
    byte[] seed = new byte[32];
    Arrays.fill(seed, (byte) seedByte);
    return SigningKey.generate(new FixedSecureRandom(seed));
  }

  private static TrustedKey trustKey(SigningKey key) {
    return TrustedKey.createUnbounded(
        new NodeId(NodeRole.SETTLER, 0, KEYS.indexOf(key)), key.getVerificationKey());
  }
}
