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
import java.util.stream.Stream;

/**
 * What was published for one seal, apart from its corrections.
 *
 * @param cutIndexes the seal's cut in each journal, by journal id
 * @param startFrontier the text of the Merkle frontier at the previous seal's dispatch cut
 * @param endFrontier the same at this seal's dispatch cut
 * @param checkpoint the text of the signed checkpoint
 * @param files the entries and carried state of the sealed range
 * @param statements revision 0 of each period that the seal closed, ascending. Format version 1
 *     also has the corrections.
 * @param correctedPeriods the periods that get a {@link CorrectionManifest}
 */
public record SealManifest(
    long sealNumber,
    List<Long> cutIndexes,
    String startFrontier,
    String endFrontier,
    String checkpoint,
    List<StoredFile> files,
    List<PublishedStatement> statements,
    List<Long> correctedPeriods)
    implements Manifest {

  /** One revision, with the text of its DSSE envelope and its own files. */
  public record PublishedStatement(
      StatementSummary summary, String attestation, List<StoredFile> files) {
    public Attestation parseAttestation() {
      return Attestation.decodeEnvelope(attestation.getBytes(StandardCharsets.UTF_8));
    }

    void verifySignatures(TrustFile trustFile, long sealNumber) {
      Attestation parsed = parseAttestation();
      parsed.verifyQuorum(trustFile);
      StatementClaim claim = parsed.claim();
      if (claim.sealNumber() != sealNumber
          || claim.period() != summary.period()
          || !claim.statementDigest().toHex().equals(summary.sha256())) {
        throw new AttestationException(claim + " does not match " + summary);
      }
    }
  }

  @Override
  public ManifestId computeId() {
    return ManifestId.forSeal(sealNumber);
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
            .toList(),
        correctedPeriods);
  }

  @Override
  public List<StoredFile> listAllFiles() {
    return Stream.concat(
            files.stream(), statements.stream().flatMap(statement -> statement.files().stream()))
        .toList();
  }

  @Override
  public void verifySignatures(TrustFile trustFile) {
    SignedCheckpoint signedCheckpoint = SignedCheckpoint.parse(checkpoint);
    signedCheckpoint.verifyQuorum(trustFile);
    MerkleFrontier tree = MerkleFrontier.parse(endFrontier);
    var expected =
        new Checkpoint(trustFile.clusterId(), tree.treeSize(), tree.computeRootHash(), sealNumber);
    if (!signedCheckpoint.checkpoint().equals(expected)) {
      throw new AttestationException(
          "expected " + expected + ", but found " + signedCheckpoint.checkpoint());
    }
    statements.forEach(statement -> statement.verifySignatures(trustFile, sealNumber));
  }
}
