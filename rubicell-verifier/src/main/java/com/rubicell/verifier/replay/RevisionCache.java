package com.rubicell.verifier.replay;

import com.rubicell.attestation.StatementClaim;
import com.rubicell.settlement.statement.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The last revision that was reproduced. A later revision of its period continues from it if that
 * bundle has the same seal and identical input files, so a span replays each reading once. Not
 * thread-safe.
 */
public final class RevisionCache {
  private Optional<Verified> lastVerified = Optional.empty();

  record Verified(Path directory, DispatchReplay.Result dispatch, Progress progress) {}

  /** The revisions of one period that were computed so far. */
  static final class Progress {
    private final List<StatementClaim> claims = new ArrayList<>();
    private final List<List<Statement.RegionTotals>> regionTotals = new ArrayList<>();
    private final List<String> inputPaths = new ArrayList<>();
    private Optional<PeriodReplay.Result> lastResult = Optional.empty();

    void addRevision(PeriodReplay.Result result) {
      StatementClaim claim = SettledStatement.createClaim(result.revision());
      if (claims.isEmpty()) {
        inputPaths.addAll(PeriodReplay.listClosingPaths(claim.sealNumber()));
      }
      claims.add(claim);
      regionTotals.add(result.revision().createSummary().regions());
      inputPaths.addAll(result.additions().inputPaths());
      lastResult = Optional.of(result);
    }

    boolean includesSeal(long sealNumber) {
      return !claims.isEmpty() && sealNumber <= claims.getLast().sealNumber();
    }

    Optional<PeriodReplay.Previous> findPrevious() {
      return lastResult.map(PeriodReplay.Result::toPrevious);
    }

    List<List<Statement.RegionTotals>> copyRegionTotals() {
      return List.copyOf(regionTotals);
    }

    List<StatementClaim> copyClaims() {
      return List.copyOf(claims);
    }
  }

  void putRevision(Verified verified) {
    lastVerified = Optional.of(verified);
  }

  /** Empties the cache, and returns its content if the bundle in {@code directory} continues it. */
  Optional<Verified> takeRevision(Path directory, long period, Collection<SealedRanges> seals) {
    Optional<Verified> verified = lastVerified;
    lastVerified = Optional.empty();
    if (verified.isEmpty()) {
      return verified;
    }
    Progress progress = verified.get().progress();
    StatementClaim claim = progress.claims.getLast();
    boolean isContinued =
        claim.period() == period
            && seals.stream()
                .anyMatch(next -> next.seal().previousSealHash().equals(claim.sealHash()))
            && progress.inputPaths.stream()
                .allMatch(
                    path ->
                        isIdentical(
                            verified.get().directory().resolve(path), directory.resolve(path)));
    return isContinued ? verified : Optional.empty();
  }

  /** Reads nothing if the two are hard links to one file, as in an export. */
  private static boolean isIdentical(Path verifiedFile, Path file) {
    try {
      return Files.isRegularFile(file) && Files.mismatch(verifiedFile, file) < 0;
    } catch (IOException _) {
      return false; // The replay reads the file again and reports the error.
    }
  }
}
