package com.rubicell.verifier.replay;

import com.rubicell.attestation.StatementClaim;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.statement.Statement;
import java.util.List;
import java.util.Optional;

/**
 * A bundle whose statement the replay reproduced. Its signatures are a separate check.
 *
 * @param claims by revision, from 0 to that of {@code statement}
 * @param regionTotals by revision, likewise
 * @param seals every seal from the first with inputs to the one that yielded the statement
 * @param dispatchHeaders the dispatch range of the last seal
 * @param journaledDigests the statement digests in the dispatch range that closed the period
 */
public record ReplayedBundle(
    Statement statement,
    PeriodInputs inputs,
    List<StatementClaim> claims,
    List<List<Statement.RegionTotals>> regionTotals,
    List<SealedRanges> seals,
    List<EntryHeader> dispatchHeaders,
    List<StatementDigest> journaledDigests,
    Optional<RulesetChange> rulesetChange) {}
