package com.rubicell.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.TrustFile;
import com.rubicell.audit.Alarm.Kind;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.BaselineAudit;
import com.rubicell.verifier.BundleVerifier;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.command.Verification;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.ReplayedBundle;
import com.rubicell.verifier.trust.ReceiptAudit;
import com.rubicell.verifier.trust.TrustInputs;
import com.rubicell.verifier.trust.TrustVerifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;

/** Downloads and verifies what a cluster has published since the last call. Not thread-safe. */
final class Auditor {
  /** Bounds the work that a crash repeats, without a rewrite of the state for each bundle. */
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_PERIOD_SECONDS = 1800;

  /**
   * The options of an audit.
   *
   * @param from the first period of a new audit, in any form that the API accepts
   * @param acceptedEntries the indexes of entries that need no receipt
   * @param acceptedBaselinePeriods the periods whose baselines raise no alarm
   * @param acceptedCorrections the digests of the meter corrections that the operator has confirmed
   */
  record Settings(
      Path trustFile,
      List<Digest> pinnedRulesets,
      List<Path> receiptsFiles,
      Set<Long> acceptedEntries,
      Set<Long> acceptedBaselinePeriods,
      Set<Digest> acceptedCorrections,
      String from,
      int overdueSeconds) {}

  /** The auditor's own files, as read for one listing. */
  private record Evidence(TrustFile trustFile, ReceiptIndex receipts) {}

  private final Settings settings;
  private final StateDirectory directory;
  private final CheckpointStore checkpoints;
  private final PrintWriter output;
  private final AuditHistory history;
  private final NavigableMap<Long, AuditHistory.Period> periods;
  private final BaselineAudit baselineAudit = new BaselineAudit();
  private final Instant startTime;

  private List<Alarm> listingAlarms = List.of();
  private Optional<Alarm> bundleFailure = Optional.empty();
  private boolean needsListing = true;
  private long lastSaveNanos = System.nanoTime();

  Auditor(Settings settings, StateDirectory directory, PrintWriter output) throws IOException {
    this.settings = settings;
    this.directory = directory;
    this.output = output;
    startTime = directory.readStartTime();
    checkpoints = directory.openCheckpointStore();
    history = directory.readHistory();
    periods = history.getPeriods();
    // Once an audit may have open alarms, a file that cannot be read must not hide them.
    if (periods.isEmpty()) {
      var _ = TrustInputs.readTrustFile(settings.trustFile());
      for (Path file : settings.receiptsFiles()) {
        if (!Files.exists(file)) {
          throw new NoSuchFileException(file.toString());
        }
      }
    }
  }

  /** Returns whether a bundle failed. Nothing after it can be trusted. */
  boolean hasFailedBundle() {
    return bundleFailure.isPresent();
  }

  /** Returns a minute for periods of 30 minutes. */
  Duration getPollInterval() {
    return Duration.ofSeconds(Math.max(1, history.getPeriodSeconds() / 30));
  }

  /** An exception loses no progress, and the next call continues. */
  void auditNewStatements(StatementClient client) throws IOException {
    // The whole listing grows with the audit's age, so it is normally read once in a period.
    if (!needsListing
        && listAlarms(Instant.now()).isEmpty()
        && client.listStatements(periods.lastKey() + 1, Long.MAX_VALUE).isEmpty()) {
      return;
    }
    needsListing = true;
    String from = periods.isEmpty() ? settings.from() : periods.firstKey().toString();
    List<StatementSummary> listing = client.listStatements(from, Long.toString(Long.MAX_VALUE));
    // These are read second, so that they include the receipts of every listed statement.
    var evidence =
        new Evidence(
            TrustInputs.readTrustFile(settings.trustFile()),
            new ReceiptIndex(settings.receiptsFiles()));
    try {
      periods.replaceAll(
          (_, verified) ->
              verified.withReceipts(
                  verified
                      .receipts()
                      .applyEarlierReceipts(evidence.receipts(), evidence.trustFile())));
      auditListing(client, listing, evidence);
      if (!settings.pinnedRulesets().isEmpty()) {
        fetchUnknownRulesets(client);
      }
    } finally {
      listingAlarms = history.compareListing(listing);
      saveHistory();
    }
    if (periods.isEmpty() && !hasFailedBundle()) {
      throw new IOException("no statement is published from period " + from);
    }
    needsListing = history.hasDueRevision();
  }

  List<Alarm> listAlarms(Instant now) {
    var alarms = new ArrayList<>(listingAlarms);
    bundleFailure.ifPresent(alarms::add);
    alarms.addAll(history.listUnpinnedRulesets(settings.pinnedRulesets()));
    periods.forEach((period, verified) -> addReceiptAlarms(period, verified.receipts(), alarms));
    history.getMismatchedBaselines().stream()
        .filter(claim -> !settings.acceptedBaselinePeriods().contains(claim.period()))
        .forEach(claim -> alarms.add(new Alarm(Kind.BASELINE, claim.describeMismatch())));
    history.getFindings().stream()
        .filter(finding -> !isAccepted(finding))
        .forEach(finding -> alarms.add(finding.alarm()));
    long cutoffSecond = now.getEpochSecond() - settings.overdueSeconds();
    if (!hasFailedBundle()) {
      alarms.addAll(history.listOverdueStatements(cutoffSecond));
    }
    if (periods.isEmpty() && startTime.getEpochSecond() + MAX_PERIOD_SECONDS < cutoffSecond) {
      alarms.add(new Alarm(Kind.OVERDUE, "no statement has been verified since " + startTime));
    }
    return alarms;
  }

  private boolean isAccepted(AuditHistory.Finding finding) {
    return finding.alarm().kind() == Kind.CORRECTION
        ? settings.acceptedCorrections().contains(Digest.parseHex(finding.key()))
        : settings.acceptedBaselinePeriods().contains(Long.valueOf(finding.key()));
  }

  private void addReceiptAlarms(long period, ReceiptCheck check, List<Alarm> alarms) {
    check.mismatches().forEach(message -> alarms.add(new Alarm(Kind.RECEIPT, message)));
    for (ReceiptAudit.Unconfirmed instruction : check.withoutReceipt()) {
      if (!settings.acceptedEntries().contains(instruction.entryIndex())) {
        alarms.add(
            new Alarm(
                Kind.RECEIPT,
                "instruction %s (entry %s) has no receipt, is billed %s pence in period %s, and was sent %s"
                    .formatted(
                        instruction.instructionId(),
                        instruction.entryIndex(),
                        instruction.amountPence(),
                        period,
                        instruction.entryIndex() <= check.afterIndex()
                            ? "in an earlier period"
                            : "by " + instruction.caller())));
      }
    }
  }

  private void auditListing(
      StatementClient client, List<StatementSummary> listing, Evidence evidence)
      throws IOException {
    for (int index = 0; index < listing.size() && !hasFailedBundle(); index++) {
      StatementSummary listed = listing.get(index);
      boolean isLatest =
          index + 1 == listing.size() || listing.get(index + 1).period() != listed.period();
      if (needsVerification(listed, isLatest, evidence.receipts())) {
        auditBundle(client, listed, evidence);
        if (System.nanoTime() - lastSaveNanos > SAVE_INTERVAL.toNanos()) {
          saveHistory();
        }
      }
    }
  }

  /** A statement with the verified digest names the ruleset, so no bundle is needed. */
  private void fetchUnknownRulesets(StatementClient client) throws IOException {
    for (var entry : periods.entrySet()) {
      AuditHistory.Period verified = entry.getValue();
      if (verified.rulesetDigest().isEmpty()) {
        byte[] statement = client.getStatement(entry.getKey(), 0);
        if (!Digest.compute(statement).toHex().equals(verified.digests().getFirst())) {
          throw new IOException(
              "revision 0 of period "
                  + entry.getKey()
                  + " is not the verified statement, so its ruleset is unknown");
        }
        entry.setValue(verified.withRulesetDigest(Statement.parse(statement).ruleset().digest()));
      }
    }
  }

  /** The replay of a period's latest revision recomputes those between it and revision 0. */
  private boolean needsVerification(
      StatementSummary listed, boolean isLatest, ReceiptIndex receipts) {
    AuditHistory.Period verified = periods.get(listed.period());
    if (verified == null) {
      return listed.revision() == 0
          && (periods.isEmpty() || listed.period() == periods.lastKey() + 1);
    }

    return listed.revision() == 0
        ? !settings.receiptsFiles().isEmpty() && verified.receipts().needsComparison(receipts)
        : isLatest && listed.revision() >= verified.digests().size();
  }

  private void auditBundle(StatementClient client, StatementSummary listed, Evidence evidence)
      throws IOException {
    Path bundleDirectory = directory.getBundleDirectory(listed.formatBundleName());
    client.exportBundle(listed.period(), listed.revision(), bundleDirectory);
    directory.deleteOtherBundles(bundleDirectory);
    Optional<String> storedText = directory.readCheckpoint();
    Optional<Checkpoint> stored = storedText.map(text -> SignedCheckpoint.parse(text).checkpoint());
    if (stored.isPresent()) {
      client.exportConsistencyProof(bundleDirectory, stored.get());
    }
    try {
      long treeSize = verifyBundle(client, bundleDirectory, listed, storedText, evidence);
      if (treeSize > stored.map(Checkpoint::treeSize).orElse(0L)) {
        directory.copyCheckpoint(bundleDirectory);
      }
    } catch (VerificationException | AttestationException e) {
      String failure = String.valueOf(e.getMessage());
      bundleFailure =
          Optional.of(
              new Alarm(
                  failure.contains("forked history") ? Kind.FORK : Kind.DIFFERENCE,
                  directory.preserveBundle(bundleDirectory, failure) + ": " + failure));
    }
  }

  /** Adds the bundle to the history, and returns the tree size of its checkpoint. */
  private long verifyBundle(
      StatementClient client,
      Path bundleDirectory,
      StatementSummary listed,
      Optional<String> storedCheckpoint,
      Evidence evidence)
      throws IOException {
    long afterIndex =
        TrustInputs.parseFile(
                bundleDirectory.resolve(MerkleFrontier.FILE_NAME), MerkleFrontier::parse)
            .treeSize();
    SignedCheckpoint signedCheckpoint =
        TrustInputs.parseFile(
            bundleDirectory.resolve(SignedCheckpoint.FILE_NAME), SignedCheckpoint::parse);
    long lastIndex = signedCheckpoint.checkpoint().treeSize();
    // No correction changes what was instructed.
    boolean checksReceipts = listed.revision() == 0 && !settings.receiptsFiles().isEmpty();
    List<Receipt> rangeReceipts =
        checksReceipts ? evidence.receipts().listReceipts(afterIndex, lastIndex) : List.of();
    var trustVerifier = new TrustVerifier(evidence.trustFile(), storedCheckpoint, rangeReceipts);
    var verifier =
        new BundleVerifier(
            () -> trustVerifier,
            settings.pinnedRulesets(),
            Verification.getDefaultThreadCount(),
            new BundleVerifier.Coverage(false, checksReceipts),
            /* checksBaselines= */ false);
    ReplayedBundle bundle = verifier.verifyBundle(bundleDirectory);
    Statement statement = bundle.statement();
    if (statement.period() != listed.period() || statement.revision() != listed.revision()) {
      throw new VerificationException(
          Statement.FILE_NAME,
          "it is revision " + statement.revision() + " of period " + statement.period());
    }
    var report = verifier.createReport();
    ReceiptAudit.Result result =
        Objects.requireNonNullElse(
            report.receipts(), new ReceiptAudit.Result(0, 0, List.of(), List.of(), List.of()));
    for (String failure : report.failures()) {
      if (!result.mismatches().contains(failure)
          && !failure.startsWith(BundleVerifier.MISSING_RECEIPTS_PREFIX)) {
        throw new AttestationException(failure);
      }
    }
    ReceiptCheck check =
        new ReceiptCheck(
                afterIndex,
                lastIndex,
                rangeReceipts.size(),
                checksReceipts
                    ? ReceiptCheck.computeDigest(rangeReceipts)
                    : ReceiptCheck.NOT_COMPARED,
                result.mismatches(),
                result.withoutReceipt())
            .applyEarlierReceipts(evidence.receipts(), evidence.trustFile());
    AuditHistory.Period verified = periods.get(listed.period());
    if (verified != null) {
      check = checksReceipts ? verified.receipts().mergeComparison(check) : verified.receipts();
    }
    List<BaselineAudit.Judgement> judgements = checkBaselines(client, bundleDirectory, bundle);
    List<AuditHistory.Finding> findings =
        verified == null ? checkDerivedBaselines(client, bundle) : List.of();
    checkpoints.addOwnCheckpoint(signedCheckpoint);
    history.addBundle(bundle, check);
    history.getFindings().addAll(findings);
    recordMeterCorrections(bundle);
    recordPriceRestatements(bundle);
    history.recordJudgements(judgements);
    output.println(Verification.formatResult(bundle));
    return lastIndex;
  }

  /**
   * Judges the measured baselines of a new period, and revised ones. After a correction it judges
   * again those that lacked or contradicted that period's readings.
   */
  private List<BaselineAudit.Judgement> checkBaselines(
      StatementClient client, Path bundleDirectory, ReplayedBundle bundle) throws IOException {
    long period = bundle.statement().period();
    var source =
        new BaselineAudit.Source(
            new BundleReplay(bundleDirectory, Verification.getDefaultThreadCount()), bundle);
    LongFunction<Optional<BaselineAudit.Source>> sourceFinder =
        other -> other == period ? Optional.of(source) : downloadLatestRevision(client, other);
    var claimPeriods = new TreeSet<Long>();
    if (periods.containsKey(period) && bundle.statement().revision() > 0) {
      claimPeriods.addAll(history.listOpenBaselinePeriods(period));
    }
    if (!periods.containsKey(period) || bundle.inputs().market().hasMeasurementRevisions()) {
      claimPeriods.add(period);
    }
    var judgements = new ArrayList<BaselineAudit.Judgement>();
    try {
      for (long claimPeriod : claimPeriods) {
        judgements.addAll(
            baselineAudit.judgeClaims(sourceFinder.apply(claimPeriod).orElseThrow(), sourceFinder));
      }
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    for (BaselineAudit.Judgement judgement : judgements) {
      if (judgement.verdict() == BaselineAudit.Verdict.UNCHECKED) {
        output.printf(
            "No verified period has the readings of the baseline of region %s in period %s.%n",
            judgement.claim().regionId(), judgement.claim().period());
      }
    }
    return judgements;
  }

  /** Downloads the latest verified revision of a period again, if it has one. */
  private Optional<BaselineAudit.Source> downloadLatestRevision(
      StatementClient client, long period) {
    AuditHistory.Period verified = periods.get(period);
    if (verified == null) {
      return Optional.empty();
    }
    int revision = verified.digests().size() - 1;
    Path bundleDirectory = directory.getBundleDirectory(period + "-r" + revision);
    try {
      client.exportBundle(period, revision, bundleDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    var replay = new BundleReplay(bundleDirectory, Verification.getDefaultThreadCount());
    ReplayedBundle bundle = replay.replayStatement();
    if (!bundle.claims().getLast().statementDigest().toHex().equals(verified.digests().getLast())) {
      throw new VerificationException(
          Statement.FILE_NAME,
          "forked history: revision " + revision + " of period " + period + " has changed");
    }
    return Optional.of(new BaselineAudit.Source(replay, bundle));
  }

  private List<AuditHistory.Finding> checkDerivedBaselines(
      StatementClient client, ReplayedBundle bundle) throws IOException {
    long period = bundle.statement().period();
    var check = new DerivationCheck(client, periods);
    var findings = new ArrayList<AuditHistory.Finding>();
    List<DerivedBaseline> entries = bundle.inputs().market().listDerivedBaselines();
    if (!entries.stream().allMatch(check::canRecompute)) {
      output.printf("The derived baselines of period %s use unverified periods.%n", period);
    }
    for (DerivedBaseline derived : entries.stream().filter(check::canRecompute).toList()) {
      check
          .findDifference(derived, bundle.inputs().fleet().regionIds())
          .map(text -> "a derived baseline of period " + period + " is wrong: " + text)
          .ifPresent(
              message ->
                  findings.add(
                      new AuditHistory.Finding(
                          new Alarm(Kind.BASELINE, message), Long.toString(period))));
    }
    return findings;
  }

  /** The journal's word that an operator approved a correction is the payee's own. */
  private void recordMeterCorrections(ReplayedBundle bundle) {
    long period = bundle.statement().period();
    var digests = new ArrayList<String>();
    for (MeterCorrection entry : bundle.inputs().meterCorrections().getEntries()) {
      MeterCorrectionProposal proposal = entry.proposal();
      String digest = proposal.computeDigest().toHex();
      if (history.getFindings().stream().noneMatch(finding -> finding.key().equals(digest))) {
        history.expectCorrection(proposal, bundle.seals().getLast().seal());
      }
      history.recordCorrection(digest, period);
      addCorrectionFinding(
          digest,
          "meter correction %s with sha256 %s is journaled as approved by %s, for the reason: %s"
              .formatted(proposal.correctionId(), digest, entry.caller(), proposal.reason()));
      if (digests.contains(digest) && !digests.getLast().equals(digest)) {
        String key = Digest.compute((digest + "/" + period).getBytes(UTF_8)).toHex();
        addCorrectionFinding(
            key,
            "meter correction %s is applied to period %s again after a later one; --accept-correction %s excuses that"
                .formatted(proposal.correctionId(), period, key));
      }
      digests.add(digest);
    }
  }

  /** The journal's word that a restore lost the earlier prices is the payee's own. */
  private void recordPriceRestatements(ReplayedBundle bundle) {
    for (Digest digest : bundle.inputs().market().getRestatements().values()) {
      addCorrectionFinding(
          digest.toHex(),
          "the final bid and offer prices of period %s were restated, as after a restore; --accept-correction %s excuses that"
              .formatted(bundle.statement().period(), digest.toHex()));
    }
  }

  private void addCorrectionFinding(String key, String message) {
    history.getFindings().add(new AuditHistory.Finding(new Alarm(Kind.CORRECTION, message), key));
  }

  private void saveHistory() throws IOException {
    directory.writeHistory(history);
    lastSaveNanos = System.nanoTime();
  }
}
