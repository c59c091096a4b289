package com.rubicell.verifier;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.RegistryCache;
import com.rubicell.verifier.replay.ReplayedBundle;
import com.rubicell.verifier.replay.RevisionCache;
import com.rubicell.verifier.replay.SealedRanges;
import com.rubicell.verifier.replay.WorkerPool;
import com.rubicell.verifier.trust.TrustInputs;
import com.rubicell.verifier.trust.TrustVerifier;
import com.rubicell.verifier.trust.TrustVerifier.ReceiptCounts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Verifies bundles one by one, then against each other. Call {@link #verifyBundle} in any order,
 * then {@link #finish}. A failure is a {@link VerificationException} or an {@link
 * AttestationException}.
 */
public final class BundleVerifier {
  private final Supplier<TrustVerifier> trustVerifierSupplier;
  private final List<Digest> pinnedRulesets;
  private final int threadCount;
  private final NavigableMap<Long, SealedRanges> sealByNumber = new TreeMap<>();
  private final NavigableMap<Long, VerifiedPeriod> latestByPeriod = new TreeMap<>();
  private final List<StatementDigest> journaledDigests = new ArrayList<>();
  private final RegistryCache registryCache = new RegistryCache();
  private final RevisionCache revisionCache = new RevisionCache();
  private int periodSeconds;

  /** The latest verified revision of a period, with the claims of all revisions up to it. */
  public record VerifiedPeriod(
      List<StatementClaim> claims, Statement.Readings readings, long netPence) {}

  /** The latest revision of each period, ascending, and how many receipts were found. */
  public record Summary(List<VerifiedPeriod> periods, ReceiptCounts receipts) {}

  /**
   * Creates a verifier.
   *
   * @param pinnedRulesets the digests of the agreed rulesets; if empty, any journaled one passes
   */
  public BundleVerifier(TrustVerifier trustVerifier, List<Digest> pinnedRulesets, int threadCount) {
    this(() -> trustVerifier, pinnedRulesets, threadCount);
  }

  /**
   * The replay does not wait for {@code trustVerifierSupplier}, which always returns one instance.
   */
  public BundleVerifier(
      Supplier<TrustVerifier> trustVerifierSupplier, List<Digest> pinnedRulesets, int threadCount) {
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
    if (trustVerifier.hasUncoveredReceipts()) {
      replay.readDispatchEntries(
          bundle, entry -> trustVerifier.verifyReceiptsOfEntry(entry, bundle.inputs().fleet()));
    }
    Digest rulesetDigest = statement.ruleset().digest();
    if (!pinnedRulesets.isEmpty() && !pinnedRulesets.contains(rulesetDigest)) {
      throw new VerificationException(
          Statement.FILE_NAME,
          "ruleset " + rulesetDigest + " is not among the pinned " + pinnedRulesets);
    }
    bundle.seals().forEach(this::recordSeal);
    journaledDigests.addAll(bundle.journaledDigests());
    periodSeconds = statement.periodSeconds();
    latestByPeriod.merge(
        statement.period(),
        new VerifiedPeriod(bundle.claims(), statement.readings(), statement.netPence()),
        (first, second) -> first.claims().size() >= second.claims().size() ? first : second);
    return bundle;
  }

  /** Checks that no verified bundle shows a revision of a verified period that is not at hand. */
  public Summary finish() {
    checkSealsForWithheldRevisions();
    journaledDigests.forEach(this::checkJournaledDigest);
    return new Summary(List.copyOf(latestByPeriod.values()), trustVerifierSupplier.get().finish());
  }

  private void recordSeal(SealedRanges sealedRanges) {
    long number = sealedRanges.seal().number();
    SealedRanges known = sealByNumber.putIfAbsent(number, sealedRanges);
    SealedRanges previous = sealByNumber.get(number - 1);
    SealedRanges next = sealByNumber.get(number + 1);
    if ((known != null && !known.header().equals(sealedRanges.header()))
        || (previous != null && !isChained(previous, sealedRanges))
        || (next != null && !isChained(sealedRanges, next))) {
      throw new VerificationException(
          SealFiles.getSealPath(number),
          "forked history: another bundle has a different chain of seals");
    }
  }

  private static boolean isChained(SealedRanges previous, SealedRanges next) {
    return next.seal().previousSealHash().equals(previous.header().computeHash());
  }

  private void checkSealsForWithheldRevisions() {
    var periodsWithNewInputs = new TreeSet<Long>();
    for (SealedRanges sealedRanges : sealByNumber.values()) {
      long number = sealedRanges.seal().number();
      for (long period : sealedRanges.seal().periods()) {
        VerifiedPeriod verified = latestByPeriod.get(period);
        if (verified != null && verified.claims().getLast().sealNumber() < number) {
          periodsWithNewInputs.add(period);
        }
      }
      if (!periodsWithNewInputs.isEmpty()
          && sealedRanges.revisesPeriod(periodsWithNewInputs.last(), periodSeconds)) {
        throw createWithheldError(number, periodsWithNewInputs.last());
      }
    }
  }

  private void checkJournaledDigest(StatementDigest journaled) {
    VerifiedPeriod verified = latestByPeriod.get(journaled.period());
    if (verified == null || journaled.revision() < 0) {
      return;
    }
    if (journaled.revision() >= verified.claims().size()) {
      throw createWithheldError(journaled.sealNumber(), journaled.period());
    }
    Digest digest = verified.claims().get(journaled.revision()).statementDigest();
    if (!digest.equals(journaled.digest())) {
      throw new VerificationException(
          Statement.FILE_NAME,
          String.format(
              Locale.ROOT,
              "revision %s of period %s has digest %s, but the journal records %s",
              journaled.revision(),
              journaled.period(),
              digest,
              journaled.digest()));
    }
  }

  private static VerificationException createWithheldError(long sealNumber, long period) {
    return new VerificationException(
        SealFiles.getSealPath(sealNumber),
        "withheld revision: by this seal, period "
            + period
            + " has a later revision than any of the bundles");
  }
}
