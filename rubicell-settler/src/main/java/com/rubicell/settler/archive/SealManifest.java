package com.rubicell.settler.archive;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.attestation.TrustFile;
import com.rubicell.model.statement.StatementSummary;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Everything that was published for one seal. It is stored after the files that it lists, so its
 * presence in a directory or bucket means that the seal is complete there.
 *
 * @param cutIndexes the seal's cut in each journal, by journal id
 * @param startFrontier the text of the Merkle frontier at the previous seal's dispatch cut
 * @param endFrontier the same at this seal's dispatch cut
 * @param checkpoint the text of the signed checkpoint
 * @param files the entries and carried state of the sealed range
 * @param statements the revisions that the seal yielded, by ascending period
 */
public record SealManifest(
    long sealNumber,
    List<Long> cutIndexes,
    String startFrontier,
    String endFrontier,
    String checkpoint,
    List<StoredFile> files,
    List<PublishedStatement> statements) {

  /** One revision, with the text of its DSSE envelope and its own files. */
  public record PublishedStatement(
      StatementSummary summary, String attestation, List<StoredFile> files) {
    public Attestation parseAttestation() {
      return Attestation.decodeEnvelope(attestation.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Returns a copy that also has {@code statement}. */
  SealManifest addStatement(PublishedStatement statement) {
    return new SealManifest(
        sealNumber,
        cutIndexes,
        startFrontier,
        endFrontier,
        checkpoint,
        files,
        Stream.concat(statements.stream(), Stream.of(statement))
            .sorted(Comparator.comparingLong(published -> published.summary().period()))
            .toList());
  }

  public Optional<StoredFile> findFile(String path) {
    return listAllFiles().stream().filter(file -> file.path().equals(path)).findFirst();
  }

  public Optional<PublishedStatement> findStatement(long period) {
    return statements.stream()
        .filter(statement -> statement.summary().period() == period)
        .findFirst();
  }

  /** Returns the files of the range and of every statement. Settlers that agree list the same. */
  public List<StoredFile> listAllFiles() {
    return Stream.concat(
            files.stream(), statements.stream().flatMap(statement -> statement.files().stream()))
        .toList();
  }

  /**
   * Throws an {@link AttestationException} unless a quorum signed the checkpoint and each
   * statement.
   */
  void verifySignatures(TrustFile trustFile) {
    SignedCheckpoint signedCheckpoint = SignedCheckpoint.parse(checkpoint);
    signedCheckpoint.verifyQuorum(trustFile);
    MerkleFrontier tree = MerkleFrontier.parse(endFrontier);
    var expected =
        new Checkpoint(trustFile.clusterId(), tree.treeSize(), tree.computeRootHash(), sealNumber);
    if (!signedCheckpoint.checkpoint().equals(expected)) {
      throw new AttestationException(
          "expected " + expected + ", but found " + signedCheckpoint.checkpoint());
    }
    for (PublishedStatement statement : statements) {
      Attestation attestation = statement.parseAttestation();
      attestation.verifyQuorum(trustFile);
      StatementClaim claim = attestation.claim();
      if (claim.sealNumber() != sealNumber
          || !claim.statementDigest().toHex().equals(statement.summary().sha256())) {
        throw new AttestationException(claim + " does not match " + statement.summary());
      }
    }
  }
}
