package com.rubicell.audit;

import com.rubicell.audit.Alarm.Kind;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.verifier.BaselineAudit;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.ReplayedBundle;
import com.rubicell.verifier.replay.SealedRanges;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What an audit retains of the bundles that it has verified and deleted. Not thread-safe. */
final class AuditHistory {
  static final int FORMAT_VERSION = 1;
  private static final long NOT_DUE = 0;

  /**
   * The latest verified revision of a period.
   *
   * @param digests the SHA-256 of each revision up to it
   * @param rulesetDigest empty if an earlier release verified the period
   */
  record Period(
      long seal,
      List<String> digests,
      String netPence,
      String rulesetDigest,
      ReceiptCheck receipts) {
    Period withReceipts(ReceiptCheck newReceipts) {
      return new Period(seal, digests, netPence, rulesetDigest, newReceipts);
    }

    Period withRulesetDigest(Digest digest) {
      return new Period(seal, digests, netPence, digest.toHex(), receipts);
    }
  }

  /**
   * A correction that a seal's late inputs require.
   *
   * @param dueSecond the end of the last period of the seal that yields it, or {@link #NOT_DUE}
   */
  record ExpectedRevision(long period, long inputSeal, long dueSecond) {}

  /**
   * A meter correction that some of its periods do not have yet.
   *
   * @param dueSecond the end of the period after the seal that first showed it
   */
  record PartialCorrection(String correctionId, List<Long> missingPeriods, long dueSecond) {}

  /**
   * An alarm that lasts until the auditor accepts it.
   *
   * @param key what the auditor names to accept it
   */
  record Finding(Alarm alarm, String key) {}

  /** The content of the state file. */
  record Snapshot(
      int formatVersion,
      int periodSeconds,
      Map<Long, Period> periods,
      Map<Long, String> sealHashes,
      List<ExpectedRevision> expectedRevisions,
      List<BaselineAudit.Claim> mismatchedBaselines,
      List<BaselineAudit.Claim> openBaselines,
      List<Finding> findings,
      Map<String, PartialCorrection> partialCorrections) {
    static final Snapshot EMPTY =
        new Snapshot(
            FORMAT_VERSION,
            0,
            Map.of(),
            Map.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of());
  }

  private final NavigableMap<Long, Period> periods;
  private final Map<Long, String> sealHashes;
  private final List<ExpectedRevision> expectedRevisions;
  private final Set<BaselineAudit.Claim> mismatchedBaselines;
  private final Set<BaselineAudit.Claim> openBaselines;
  private final Set<Finding> findings;

  /** By the SHA-256 of the proposal. */
  private final Map<String, PartialCorrection> partialCorrections;

  private int periodSeconds;

  AuditHistory(Snapshot snapshot) {
    periodSeconds = snapshot.periodSeconds();
    periods = new TreeMap<>(snapshot.periods());
    sealHashes = new TreeMap<>(snapshot.sealHashes());
    expectedRevisions = new ArrayList<>(snapshot.expectedRevisions());
    mismatchedBaselines = new LinkedHashSet<>(snapshot.mismatchedBaselines());
    openBaselines = new LinkedHashSet<>(snapshot.openBaselines());
    findings = new LinkedHashSet<>(snapshot.findings());
    partialCorrections = new TreeMap<>(snapshot.partialCorrections());
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        FORMAT_VERSION,
        periodSeconds,
        periods,
        sealHashes,
        expectedRevisions,
        List.copyOf(mismatchedBaselines),
        List.copyOf(openBaselines),
        List.copyOf(findings),
        partialCorrections);
  }

  /** Returns the modifiable set. */
  Set<Finding> getFindings() {
    return findings;
  }

  /** Returns the measured baselines that the readings contradict. */
  List<BaselineAudit.Claim> getMismatchedBaselines() {
    return List.copyOf(mismatchedBaselines);
  }

  /** Lists the periods with a baseline whose verdict a revision of {@code period} can change. */
  List<Long> listOpenBaselinePeriods(long period) {
    return openBaselines.stream()
        .filter(
            claim -> claim.streamComparedPeriods(periodSeconds).anyMatch(other -> other == period))
        .map(BaselineAudit.Claim::period)
        .distinct()
        .toList();
  }

  /** Replaces the earlier verdicts of the judged periods, whose claims may have been revised. */
  void recordJudgements(List<BaselineAudit.Judgement> judgements) {
    Set<Long> judgedPeriods =
        judgements.stream().map(item -> item.claim().period()).collect(Collectors.toSet());
    mismatchedBaselines.removeIf(claim -> judgedPeriods.contains(claim.period()));
    openBaselines.removeIf(claim -> judgedPeriods.contains(claim.period()));
    for (BaselineAudit.Judgement judgement : judgements) {
      if (judgement.verdict() == BaselineAudit.Verdict.MISMATCH) {
        mismatchedBaselines.add(judgement.claim());
      }
      if (!judgement.isFinal()) {
        openBaselines.add(judgement.claim());
      }
    }
  }

  /**
   * Requires an entry of {@code proposal} in each of its periods from the first verified one on.
   */
  void expectCorrection(MeterCorrectionProposal proposal, Seal firstSeal) {
    var missingPeriods = new ArrayList<Long>();
    for (OptionalLong period = proposal.findNextPeriod(periods.firstKey(), periodSeconds);
        period.isPresent() && period.getAsLong() <= firstSeal.lastClosedPeriod() + 1;
        period = proposal.findNextPeriod(period.getAsLong() + 1, periodSeconds)) {
      missingPeriods.add(period.getAsLong());
    }
    partialCorrections.put(
        proposal.computeDigest().toHex(),
        new PartialCorrection(
            proposal.correctionId(),
            missingPeriods,
            getEndSecond(firstSeal.lastClosedPeriod() + 1)));
  }

  /** Notes that a verified revision of {@code period} has the correction with that SHA-256. */
  void recordCorrection(String digest, long period) {
    partialCorrections.computeIfPresent(
        digest,
        (_, partial) -> {
          List<Long> missingPeriods =
              partial.missingPeriods().stream().filter(other -> other != period).toList();
          return missingPeriods.isEmpty()
              ? null
              : new PartialCorrection(partial.correctionId(), missingPeriods, partial.dueSecond());
        });
  }

  /** Returns the verified periods, which are consecutive. */
  NavigableMap<Long, Period> getPeriods() {
    return periods;
  }

  /** Returns 0 before the first statement. */
  int getPeriodSeconds() {
    return periodSeconds;
  }

  boolean hasDueRevision() {
    return expectedRevisions.stream().anyMatch(expected -> expected.dueSecond() != NOT_DUE);
  }

  /**
   * Adds a verified bundle.
   *
   * @throws VerificationException without a change, if it contradicts an earlier bundle
   */
  void addBundle(ReplayedBundle bundle, ReceiptCheck receipts) {
    // A checkpoint ends before its own seal, so it does not fix that seal's readings.
    for (SealedRanges ranges : bundle.seals()) {
      checkSealHash(ranges.seal().number() - 1, ranges.seal().previousSealHash());
      checkSealHash(ranges.seal().number(), ranges.header().computeHash());
    }
    bundle.journaledDigests().forEach(this::checkJournaledDigest);
    for (SealedRanges ranges : bundle.seals()) {
      sealHashes.put(ranges.seal().number(), ranges.header().computeHash().toHex());
    }
    periodSeconds = bundle.statement().periodSeconds();
    long period = bundle.statement().period();
    Seal seal = bundle.seals().getLast().seal();
    Period previous = periods.get(period);
    if (previous == null && period == seal.firstClosedPeriod()) {
      scheduleRevisions(seal);
    }
    putPeriod(
        period,
        previous != null && previous.seal() > seal.number()
            ? previous.withReceipts(receipts)
            : new Period(
                seal.number(),
                bundle.claims().stream().map(claim -> claim.statementDigest().toHex()).toList(),
                Long.toString(bundle.statement().netPence()),
                bundle.statement().ruleset().digest().toHex(),
                receipts));
  }

  void putPeriod(long period, Period verified) {
    periods.put(period, verified);
    expectedRevisions.removeIf(
        expected -> expected.period() == period && expected.inputSeal() <= verified.seal());
  }

  /** Must be called for each seal in order. */
  void scheduleRevisions(Seal seal) {
    for (long period : seal.periods()) {
      Period verified = periods.get(period);
      if (verified != null && verified.seal() < seal.number()) {
        expectedRevisions.add(new ExpectedRevision(period, seal.number(), NOT_DUE));
      }
    }
    expectedRevisions.replaceAll(
        expected ->
            expected.dueSecond() == NOT_DUE
                    && SealedRanges.revisesPeriod(seal, expected.period(), periodSeconds)
                ? new ExpectedRevision(
                    expected.period(), expected.inputSeal(), getEndSecond(seal.lastClosedPeriod()))
                : expected);
  }

  /** Lists the unverified statements that became due before {@code cutoffSecond}. */
  List<Alarm> listOverdueStatements(long cutoffSecond) {
    var alarms = new ArrayList<Alarm>();
    if (!periods.isEmpty() && getEndSecond(periods.lastKey() + 1) < cutoffSecond) {
      long period = periods.lastKey() + 1;
      alarms.add(
          new Alarm(
              Kind.OVERDUE,
              "period %s ended at %s and has no verified statement"
                  .formatted(period, Instant.ofEpochSecond(getEndSecond(period)))));
    }
    for (PartialCorrection partial : partialCorrections.values()) {
      if (partial.dueSecond() < cutoffSecond) {
        alarms.add(
            new Alarm(
                Kind.OVERDUE,
                "meter correction %s is applied to some of its periods, but not to period %s"
                    .formatted(partial.correctionId(), partial.missingPeriods().getFirst())));
      }
    }
    for (ExpectedRevision expected : expectedRevisions) {
      if (expected.dueSecond() != NOT_DUE && expected.dueSecond() < cutoffSecond) {
        alarms.add(
            new Alarm(
                Kind.OVERDUE,
                "no verified revision of period %s counts the late inputs of seal %s"
                    .formatted(expected.period(), expected.inputSeal())));
      }
    }
    return alarms;
  }

  /** Lists each ruleset of a verified period that is not pinned, unless none is pinned. */
  List<Alarm> listUnpinnedRulesets(List<Digest> pinnedRulesets) {
    var alarms = new ArrayList<Alarm>();
    var knownDigests = new TreeSet<>(pinnedRulesets.stream().map(Digest::toHex).toList());
    periods.forEach(
        (period, verified) -> {
          String digest = verified.rulesetDigest();
          if (!pinnedRulesets.isEmpty() && !digest.isEmpty() && knownDigests.add(digest)) {
            alarms.add(
                new Alarm(
                    Kind.DIFFERENCE,
                    "ruleset %s, first used in period %s, is not among those of --ruleset"
                        .formatted(digest, period)));
          }
        });
    return alarms;
  }

  /** Compares the API's listing of all audited periods with what was verified. */
  List<Alarm> compareListing(List<StatementSummary> listing) {
    var alarms = new ArrayList<Alarm>();
    var unlistedPeriods = new TreeSet<>(periods.keySet());
    for (StatementSummary listed : listing) {
      Period verified = periods.get(listed.period());
      if (verified == null
          || listed.revision() < 0
          || listed.revision() >= verified.digests().size()) {
        continue;
      }
      boolean isLatest = listed.revision() == verified.digests().size() - 1;
      if (isLatest) {
        unlistedPeriods.remove(listed.period());
      }
      String digest = verified.digests().get(listed.revision());
      if (!digest.equals(listed.sha256())
          || (isLatest && !verified.netPence().equals(listed.netPence()))) {
        alarms.add(
            new Alarm(
                Kind.DIFFERENCE,
                "%s is listed with sha256 %s and net_pence %s, unlike the verified statement %s"
                    .formatted(
                        listed.formatBundleName(), listed.sha256(), listed.netPence(), digest)));
      }
    }
    for (long period : unlistedPeriods) {
      alarms.add(
          new Alarm(
              Kind.FORK, "the verified revision of period " + period + " is no longer listed"));
    }
    return alarms;
  }

  private long getEndSecond(long period) {
    return (period + 1) * periodSeconds;
  }

  private void checkSealHash(long sealNumber, Digest hash) {
    String expectedHash = sealHashes.get(sealNumber);
    if (expectedHash != null && !expectedHash.equals(hash.toHex())) {
      throw new VerificationException(
          SealFiles.getSealPath(sealNumber),
          "forked history: its hash is " + hash + ", but an earlier bundle had " + expectedHash);
    }
  }

  private void checkJournaledDigest(StatementDigest journaled) {
    Period verified = periods.get(journaled.period());
    if (verified != null
        && journaled.revision() >= 0
        && journaled.revision() < verified.digests().size()
        && !verified.digests().get(journaled.revision()).equals(journaled.digest().toHex())) {
      throw new VerificationException(
          "revision " + journaled.revision() + " of period " + journaled.period(),
          "the journal records the digest "
              + journaled.digest()
              + ", which is not the verified one");
    }
  }
}
