package com.rubicell.verifier.payout;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.attestation.TrustFile;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.WorkerPool;
import com.rubicell.verifier.trust.TrustInputs;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;

/** A bundle whose files are read only if they have the digests that a quorum of settlers signed. */
public record SignedRevision(Path directory, StatementClaim claim) {
  /** Returns each period's latest revision, ascending. The periods must be consecutive. */
  public static List<SignedRevision> selectLatest(
      List<Path> bundles, TrustFile trustFile, WorkerPool workers) {
    var latestByPeriod = new TreeMap<Long, SignedRevision>();
    for (SignedRevision revision :
        workers.mapInParallel(bundles, directory -> readAttestation(directory, trustFile))) {
      latestByPeriod.merge(revision.claim.period(), revision, SignedRevision::selectLater);
    }
    for (long period : latestByPeriod.headMap(latestByPeriod.lastKey()).keySet()) {
      if (!latestByPeriod.containsKey(period + 1)) {
        throw new IllegalArgumentException("the span has no bundle of period " + (period + 1));
      }
    }
    return List.copyOf(latestByPeriod.values());
  }

  Statement readStatement() {
    return Statement.parse(readFile(Statement.FILE_NAME, claim.statementDigest()));
  }

  byte[] readFile(String name, Digest expectedDigest) {
    String path = directory.resolve(name).toString();
    byte[] content = new SealedFileReader(Path::of).readBytes(path);
    if (!Digest.compute(content).equals(expectedDigest)) {
      throw new VerificationException(path, "it does not have the signed digest " + expectedDigest);
    }
    return content;
  }

  Registry readRegistry() {
    try {
      return new BundleReplay(directory, 1)
          .readSealedRegistry(new Statement.SealReference(claim.sealNumber(), claim.sealHash()));
    } catch (VerificationException e) {
      throw new VerificationException(directory.toString(), String.valueOf(e.getMessage()), e);
    }
  }

  private static SignedRevision readAttestation(Path directory, TrustFile trustFile) {
    return TrustInputs.parseFile(
        directory.resolve(Attestation.FILE_NAME),
        text -> {
          Attestation attestation =
              Attestation.decodeEnvelope(text.getBytes(StandardCharsets.UTF_8));
          attestation.verifyQuorum(trustFile);
          return new SignedRevision(directory, attestation.claim());
        });
  }

  private SignedRevision selectLater(SignedRevision other) {
    if (claim.revision() == other.claim.revision() && !claim.equals(other.claim)) {
      throw new VerificationException(
          other.directory.toString(), "forked history: " + directory + " has the same revision");
    }
    return claim.revision() >= other.claim.revision() ? this : other;
  }
}
