package com.rubicell.verifier;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Invoice;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.AuditReport.Range;
import com.rubicell.verifier.AuditReport.VerifiedRevision;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.RegistryCache;
import com.rubicell.verifier.replay.ReplayedBundle;
import com.rubicell.verifier.replay.RevisionCache;
import com.rubicell.verifier.replay.RulesetChange;
import com.rubicell.verifier.replay.SealedRanges;
import com.rubicell.verifier.replay.WorkerPool;
import com.rubicell.verifier.trust.ReceiptAudit;
import com.rubicell.verifier.trust.TrustInputs;
import com.rubicell.verifier.trust.TrustVerifier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies bundles one by one, then against each other. Call {@link #verifyBundle} in any order,
 * fastest by ascending period and revision, then {@link #finish} or {@link #createReport}. A
 * failure is a {@link VerificationException} or an {@link AttestationException}.
 */
public final class BundleVerifier {
  public static final String MISSING_RECEIPTS_PREFIX = "instructions without a receipt: ";

  private final Supplier<TrustVerifier> trustVerifierSupplier;
  private final List<Digest> pinnedRulesets;
  private final int threadCount;
  private final NavigableMap<Long, SealedRanges> sealByNumber = new TreeMap<>();
  private final Map<Long, Digest> sealHashByNumber = new HashMap<>();
  private final NavigableMap<Long, VerifiedPeriod> latestByPeriod = new TreeMap<>();
  private final List<StatementDigest> journaledDigests = new ArrayList<>();
  private final NavigableMap<Long, RulesetChange> rulesetChangeByPeriod = new TreeMap<>();
  private final RegistryCache registryCache = new RegistryCache();
  private final RevisionCache revisionCache = new RevisionCache();
  private final BaselineAudit baselineAudit = new BaselineAudit();
  private final boolean checksBaselines;
  private final NavigableMap<Long, List<BaselineAudit.Judgement>> baselinesByPeriod =
      new TreeMap<>();
  private final Map<Long, Path> directoryByPeriod = new HashMap<>();

  /** A baseline is usually measured in the previous period, which then needs no second replay. */
  private final Map<Long, BaselineAudit.Source> recentSourceByPeriod = new HashMap<>();

  private int periodSeconds;
  private final Coverage coverage;
  private final NavigableSet<Long> periodsWithRevisionZero = new TreeSet<>();
  private @Nullable ReceiptAudit receiptAudit;

  /**
   * Whether the bundles are meant to be a whole span, and the receipts those of all of its
   * instructions.
   */
  public record Coverage(boolean hasEveryPeriod, boolean hasEveryReceipt) {}

  /**
   * The latest verified revision of a period, with the claims and totals of all revisions up to it.
   */
  private record VerifiedPeriod(
      VerifiedRevision latest,
      String settlementDate,
      List<StatementClaim> claims,
      List<List<Statement.RegionTotals>> regionTotals) {
    Invoice.Period compareWithSeal(long sealNumber) {
      return new Invoice.Period(
          settlementDate,
          regionTotals.getLast(),
          claims.reversed().stream()
              .filter(claim -> claim.sealNumber() <= sealNumber)
              .findFirst()
              .map(claim -> regionTotals.get(claim.revision())));
    }
  }

  /**
   * Creates a verifier for any selection of periods and receipts.
   *
   * @param pinnedRulesets the digests of the agreed rulesets; if empty, any journaled one passes
   */
  public BundleVerifier(TrustVerifier trustVerifier, List<Digest> pinnedRulesets, int threadCount) {
    this(() -> trustVerifier, pinnedRulesets, threadCount, new Coverage(false, false));
  }

  /**
   * The replay does not wait for {@code trustVerifierSupplier}, which always returns one instance.
   */
  public BundleVerifier(
      Supplier<TrustVerifier> trustVerifierSupplier,
      List<Digest> pinnedRulesets,
      int threadCount,
      Coverage coverage) {
    this(trustVerifierSupplier, pinnedRulesets, threadCount, coverage, /* checksBaselines= */ true);
  }

  /** With {@code checksBaselines}, the bundles should come in order of period and revision. */
  public BundleVerifier(
      Supplier<TrustVerifier> trustVerifierSupplier,
      List<Digest> pinnedRulesets,
      int threadCount,
      Coverage coverage,
      boolean checksBaselines) {
    this.checksBaselines = checksBaselines;
    this.coverage = coverage;
    this.trustVerifierSupplier = trustVerifierSupplier;
    this.pinnedRulesets = List.copyOf(pinnedRulesets);
    this.threadCount = threadCount;
  }

  /** Creates a verifier that needs only a trust file. */
  public static BundleVerifier forTrustFile(Path trustFile, int threadCount) {
    return new BundleVerifier(
        new TrustVerifier(TrustInputs.readTrustFile(trustFile), Optional.empty(), List.of()),
        List.of(),
        threadCount);
  }

  public ReplayedBundle verifyBundle(Path directory) {
    var replay = new BundleReplay(directory, threadCount, registryCache, revisionCache);
    var signedContent = new CompletableFuture<Supplier<TrustVerifier.SignedContent>>();
    ReplayedBundle bundle =
        replay.replayStatement(
            headers ->
                signedContent.complete(
                    new WorkerPool(threadCount)
                        .startTask(
                            () ->
                                trustVerifierSupplier
                                    .get()
                                    .readSignedContent(directory, headers))));
    TrustVerifier trustVerifier = trustVerifierSupplier.get();
    Statement statement = bundle.statement();
    trustVerifier.verifyBundle(
        directory, bundle.claims().getLast(), bundle.dispatchHeaders(), signedContent.join().get());
    if (coverage.hasEveryReceipt() || !trustVerifier.getReceipts().isEmpty()) {
      if (receiptAudit == null) {
        receiptAudit = new ReceiptAudit(trustVerifier.getReceipts());
      }
      receiptAudit.examineBundle(replay, bundle);
    }
    Digest rulesetDigest = statement.ruleset().digest();
    if (!pinnedRulesets.isEmpty() && !pinnedRulesets.contains(rulesetDigest)) {
      throw new VerificationException(
          Statement.FILE_NAME,
          "ruleset " + rulesetDigest + " is not among the pinned " + pinnedRulesets);
    }
    bundle.seals().forEach(this::recordSeal);
    journaledDigests.addAll(bundle.journaledDigests());
    bundle.rulesetChange().ifPresent(change -> rulesetChangeByPeriod.put(change.period(), change));
    periodSeconds = statement.periodSeconds();
    if (checksBaselines) {
      checkBaselines(directory, new BaselineAudit.Source(replay, bundle));
    }
    if (statement.revision() == 0) {
      periodsWithRevisionZero.add(statement.period());
    }
    var revision =
        new VerifiedRevision(
            statement.period(),
            statement.revision(),
            bundle.claims().getLast().statementDigest(),
            statement.netPence(),
            statement.readings().counted(),
            statement.readings().expected());
    latestByPeriod.merge(
        statement.period(),
        new VerifiedPeriod(
            revision, statement.settlementDate(), bundle.claims(), bundle.regionTotals()),
        (first, second) -> first.claims().size() >= second.claims().size() ? first : second);
    return bundle;
  }

  private void checkBaselines(Path directory, BaselineAudit.Source source) {
    long period = source.bundle().statement().period();
    directoryByPeriod.put(period, directory);
    recentSourceByPeriod.keySet().removeIf(other -> other != period - 1);
    recentSourceByPeriod.put(period, source);
    baselinesByPeriod.put(period, baselineAudit.judgeClaims(source, this::findSource));
  }

  private Optional<BaselineAudit.Source> findSource(long period) {
    return Optional.ofNullable(recentSourceByPeriod.get(period))
        .or(
            () ->
                Optional.ofNullable(directoryByPeriod.get(period))
                    .map(directory -> new BundleReplay(directory, threadCount))
                    .map(replay -> new BaselineAudit.Source(replay, replay.replayStatement())));
  }

  /** Like {@link #createReport}, but throws if the report has a failure. */
  public AuditReport finish() {
    AuditReport report = createReport();
    if (!report.failures().isEmpty()) {
      throw new AttestationException(String.join("; ", report.failures()));
    }
    return report;
  }

  /** Checks the bundles against each other. At least one must have been verified. */
  public AuditReport createReport() {
    return createReport(_ -> true);
  }

  /** {@code isInvoicedPeriod} accepts the periods of the stored checkpoint's invoice. */
  public AuditReport createReport(LongPredicate isInvoicedPeriod) {
    TrustVerifier trustVerifier = trustVerifierSupplier.get();
    var failures = new LinkedHashSet<String>();
    SortedSet<Long> periodsAwaitingRevision = checkSealsForWithheldRevisions(failures);
    journaledDigests.forEach(journaled -> findDigestFailure(journaled).ifPresent(failures::add));
    for (Range chain : Range.listRuns(collectSeals().navigableKeySet())) {
      trustVerifier.findCheckpointFailure(chain.first(), chain.last()).ifPresent(failures::add);
    }

    rulesetChangeByPeriod.values().stream()
        .filter(RulesetChange::isForbidden)
        .forEach(change -> failures.add(change.describeChange()));
    List<Range> gaps = Range.listGaps(latestByPeriod.navigableKeySet());
    // A correction of a period outside the span does not extend the span.
    List<Range> missingPeriods =
        gaps.stream()
            .filter(
                gap ->
                    periodsWithRevisionZero.lower(gap.first()) != null
                        && periodsWithRevisionZero.higher(gap.last()) != null)
            .toList();
    if (coverage.hasEveryPeriod() && !missingPeriods.isEmpty()) {
      failures.add(
          "the span has no bundle of period "
              + Range.formatRanges(missingPeriods)
              + "; pass --sample to verify selected periods");
    }
    ReceiptAudit.Result receipts = receiptAudit == null ? null : receiptAudit.createResult();
    if (receipts != null) {
      failures.addAll(receipts.mismatches());
      if (coverage.hasEveryReceipt() && !receipts.withoutReceipt().isEmpty()) {
        failures.add(
            MISSING_RECEIPTS_PREFIX
                + receipts.withoutReceipt().size()
                + "; give every caller's receipts, or pass --partial-receipts");
      }
    }

    long checkpointSeal =
        trustVerifier.getStoredCheckpoint().map(Checkpoint::sealNumber).orElse(0L);
    return new AuditReport(
        List.copyOf(failures),
        latestByPeriod.values().stream().map(VerifiedPeriod::latest).toList(),
        gaps,
        sealByNumber.lastKey(),
        listUnexaminedSeals(checkpointSeal),
        periodsAwaitingRevision.stream().map(period -> new Range(period, period)).toList(),
        rulesetChangeByPeriod.keySet().stream().map(period -> new Range(period, period)).toList(),
        selectClaims(BaselineAudit.Verdict.MISMATCH),
        selectClaims(BaselineAudit.Verdict.UNCHECKED),
        receipts,
        Invoice.sumPeriods(
            latestByPeriod.entrySet().stream()
                .map(
                    entry ->
                        entry
                            .getValue()
                            .compareWithSeal(
                                isInvoicedPeriod.test(entry.getKey()) ? checkpointSeal : 0))
                .toList()));
  }

  private List<BaselineAudit.Claim> selectClaims(BaselineAudit.Verdict verdict) {
    return baselinesByPeriod.values().stream()
        .flatMap(List::stream)
        .filter(judgement -> judgement.verdict() == verdict)
        .map(BaselineAudit.Judgement::claim)
        .toList();
  }

  /** Includes the predecessor of each bundle's first seal. */
  private NavigableMap<Long, Seal> collectSeals() {
    var seals = new TreeMap<Long, Seal>();
    sealByNumber.forEach(
        (number, sealedRanges) -> {
          sealedRanges.previousSeal().ifPresent(previous -> seals.put(number - 1, previous));
          seals.put(number, sealedRanges.seal());
        });
    return seals;
  }

  private List<Range> listUnexaminedSeals(long checkpointSeal) {
    var numbers = new TreeSet<>(collectSeals().keySet());
    numbers.add(Math.max(checkpointSeal, numbers.last()) + 1);
    return Range.listGaps(numbers);
  }

  private void recordSeal(SealedRanges sealedRanges) {
    long number = sealedRanges.seal().number();
    sealByNumber.putIfAbsent(number, sealedRanges);
    if (!recordSealHash(number, sealedRanges.header().computeHash())
        || !recordSealHash(number - 1, sealedRanges.seal().previousSealHash())
        || !sealedRanges
            .previousSeal()
            .map(previous -> recordSealHash(number - 2, previous.previousSealHash()))
            .orElse(true)) {
      throw new VerificationException(
          SealFiles.getSealPath(number),
          "forked history: another bundle has a different chain of seals");
    }
  }

  /** Returns false if another bundle gave that seal a different hash. */
  private boolean recordSealHash(long sealNumber, Digest hash) {
    return sealHashByNumber.computeIfAbsent(sealNumber, _ -> hash).equals(hash);
  }

  /** Returns the periods with later inputs for which no revision is due yet. */
  private SortedSet<Long> checkSealsForWithheldRevisions(Set<String> failures) {
    var periodsWithNewInputs = new TreeSet<Long>();
    for (Seal seal : collectSeals().values()) {
      long number = seal.number();
      for (long period : seal.periods()) {
        VerifiedPeriod verified = latestByPeriod.get(period);
        if (verified != null && verified.claims().getLast().sealNumber() < number) {
          periodsWithNewInputs.add(period);
        }
      }
      while (!periodsWithNewInputs.isEmpty()
          && SealedRanges.revisesPeriod(seal, periodsWithNewInputs.last(), periodSeconds)) {
        failures.add(describeWithheldRevision(number, periodsWithNewInputs.removeLast()));
      }
    }
    return periodsWithNewInputs;
  }

  private Optional<String> findDigestFailure(StatementDigest journaled) {
    VerifiedPeriod verified = latestByPeriod.get(journaled.period());
    if (verified == null || journaled.revision() < 0) {
      return Optional.empty();
    }
    if (journaled.revision() >= verified.claims().size()) {
      return Optional.of(describeWithheldRevision(journaled.sealNumber(), journaled.period()));
    }
    Digest digest = verified.claims().get(journaled.revision()).statementDigest();
    return digest.equals(journaled.digest())
        ? Optional.empty()
        : Optional.of(
            "replaced revision: revision %s of period %s has digest %s, but the journal records %s"
                .formatted(journaled.revision(), journaled.period(), digest, journaled.digest()));
  }

  private static String describeWithheldRevision(long sealNumber, long period) {
    return "withheld revision: by seal "
        + sealNumber
        + ", period "
        + period
        + " has a later revision than those given";
  }
}
