package com.rubicell.verifier.replay;

import com.rubicell.attestation.StatementClaim;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.statement.Statement;
import java.util.List;

/** A revision, what a settler signs for it, and the store paths of its immutable files. */
public record SettledStatement(
    Statement statement, byte[] json, StatementClaim claim, List<String> files) {

  static StatementClaim createClaim(Revision revision) {
    Statement statement = revision.statement();
    return new StatementClaim(
        statement.clusterId(),
        statement.period(),
        statement.revision(),
        statement.seal().number(),
        statement.seal().hash(),
        revision.statementDigest(),
        statement.ruleset().digest(),
        statement.rangeHash());
  }
}
