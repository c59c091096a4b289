package com.rubicell.settler;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.LogCheckpoint;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SignedCheckpoint.NoteSignature;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.ManifestId;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.SealManifest.PublishedStatement;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.settler.signing.KeyRing;
import com.rubicell.settler.signing.Proposal;
import com.rubicell.settler.signing.SignatureExchange;
import com.rubicell.settler.signing.SignatureExchange.VerifiedSignature;
import com.rubicell.settler.signing.SubjectId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds each result to the catalog once a quorum has signed it. Those of the replay thread become
 * visible in the order of submission, so a visible statement's bundle is complete.
 */
final class Publisher implements SignatureExchange.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Publisher.class);

  /** A disagreeing settler resends twice a second, so the alarm lasts until that one is stopped. */
  private static final long ALARM_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final Environment environment;
  private final String clusterId;
  private final StatementStore store;
  private final Catalog catalog;
  private final Supplier<KeyRing> keyRing;
  private final SignatureExchange exchange;
  private final Map<NodeId, Long> disagreementNanosByPeer = new ConcurrentHashMap<>();
  private CompletableFuture<Void> lastPublication = CompletableFuture.allOf();

  /** Completes once every result that is published in order has a quorum of signatures. */
  private CompletableFuture<Void> lastSignedResult = CompletableFuture.allOf();

  Publisher(
      Environment environment,
      String clusterId,
      List<NodeId> peers,
      Supplier<KeyRing> keyRing,
      StatementStore store) {
    this.environment = environment;
    this.clusterId = clusterId;
    this.store = store;
    this.catalog = store.getCatalog();
    this.keyRing = keyRing;
    this.exchange = new SignatureExchange(environment, peers, keyRing, this);
  }

  /**
   * Discards the checkpoints and first revisions without a quorum, before the replay repeats or
   * skips them.
   */
  void cancelPublications() {
    lastPublication = CompletableFuture.allOf();
    lastSignedResult = CompletableFuture.allOf();
    environment.execute(
        () -> {
          Set<ManifestId> corrections = Set.copyOf(catalog.listPendingCorrections());
          exchange.cancelProposals(
              subject ->
                  !corrections.contains(new ManifestId(subject.sealNumber(), subject.period())));
        });
  }

  CompletableFuture<Void> publishSeal(
      long sealNumber,
      List<Long> cutIndexes,
      MerkleFrontier start,
      MerkleFrontier end,
      List<StoredFile> files,
      List<Long> closedPeriods,
      List<Long> correctedPeriods) {
    catalog.registerClosedPeriods(sealNumber, closedPeriods);
    var checkpoint = new Checkpoint(clusterId, end.treeSize(), end.computeRootHash(), sealNumber);
    var signed = new CompletableFuture<Void>();
    lastSignedResult = CompletableFuture.allOf(lastSignedResult, signed);
    return publishInOrder(
        collectQuorum(createProposal(new SignedCheckpoint(checkpoint, List.of()), files), signed),
        signatures -> {
          List<NoteSignature> lines =
              signatures.stream()
                  .map(verified -> NoteSignature.create(verified.key(), verified.signature()))
                  .toList();
          String text = new SignedCheckpoint(checkpoint, lines).format();
          catalog.openSeal(
              new SealManifest(
                  sealNumber,
                  cutIndexes,
                  start.format(),
                  end.format(),
                  text,
                  files,
                  List.of(),
                  correctedPeriods));
        });
  }

  CompletableFuture<Void> publishStatement(
      StatementClaim claim, List<StoredFile> files, StatementSummary summary) {
    var digest =
        new StatementDigest(
            claim.period(), claim.revision(), claim.sealNumber(), claim.statementDigest());
    var signed = new CompletableFuture<Void>();
    CompletableFuture<Void> publishable = signed;
    if (claim.revision() == 0) {
      // No peer can publish it before its checkpoint and the earlier statements.
      publishable = lastSignedResult = CompletableFuture.allOf(lastSignedResult, signed);
    }
    var _ = publishable.thenRun(() -> store.recordSignedStatement(digest));
    var quorum = collectQuorum(createProposal(new Attestation(claim, List.of()), files), signed);
    Consumer<List<VerifiedSignature>> catalogWriter =
        signatures -> {
          List<String> signers =
              signatures.stream().map(verified -> verified.key().signer().toString()).toList();
          var attestation =
              new Attestation(
                  claim, signatures.stream().map(VerifiedSignature::signature).toList());
          String envelope = new String(attestation.encodeEnvelope(), StandardCharsets.UTF_8);
          if (catalog.addStatement(
              new PublishedStatement(summary.withSigners(signers), envelope, files))) {
            LOGGER.info(
                "published period={} revision={} seal={} sha256={} signers={}",
                claim.period(),
                claim.revision(),
                claim.sealNumber(),
                claim.statementDigest(),
                signers);
          }
        };
    // A correction is computed only after its checkpoint and previous revision are published.
    return claim.revision() > 0
        ? quorum.thenAccept(catalogWriter)
        : publishInOrder(quorum, catalogWriter);
  }

  /** Signs only a checkpoint that has a quorum, so that the log never forks. Thread-safe. */
  Optional<String> signLogCheckpoint(long sealNumber, String origin) throws IOException {
    Optional<SigningKey> key =
        keyRing
            .get()
            .findSigningKey(sealNumber)
            .filter(
                own -> LogCheckpoint.createLogKey(own.getVerificationKey()).name().equals(origin));
    if (key.isEmpty()) {
      return Optional.empty();
    }
    return catalog
        .findManifest(sealNumber)
        .map(seal -> SignedCheckpoint.parse(seal.checkpoint()).checkpoint())
        .map(
            checkpoint ->
                new LogCheckpoint(checkpoint, key.get().getVerificationKey()).signNote(key.get()));
  }

  /**
   * Returns the peers that recently offered a result different from this settler's. Thread-safe.
   */
  List<String> listDisagreeingPeers() {
    disagreementNanosByPeer
        .values()
        .removeIf(nanos -> System.nanoTime() - nanos > ALARM_TIMEOUT_NANOS);
    return disagreementNanosByPeer.keySet().stream().sorted().map(NodeId::toString).toList();
  }

  /** See {@link SignatureExchange#findFailure}. */
  Optional<String> findSignatureFailure() {
    return exchange.findFailure();
  }

  @Override
  public void handleDisagreement(NodeId peer, SubjectId subject, String description) {
    if (disagreementNanosByPeer.put(peer, System.nanoTime()) == null) {
      LOGGER.error("settlers disagree on {}: {}", subject, description);
    }
  }

  @Override
  public Optional<Proposal> findCompletedProposal(SubjectId subject) {
    try {
      return subject.isCheckpoint()
          ? catalog
              .findManifest(subject.sealNumber())
              .map(seal -> createProposal(SignedCheckpoint.parse(seal.checkpoint()), seal.files()))
          : catalog
              .findStatement(subject.sealNumber(), subject.period())
              .map(statement -> createProposal(statement.parseAttestation(), statement.files()));
    } catch (IOException e) {
      LOGGER.warn("cannot send the signatures of {}: {}", subject, e.getMessage());
      return Optional.empty();
    }
  }

  private CompletableFuture<List<VerifiedSignature>> collectQuorum(
      Proposal proposal, CompletableFuture<Void> signed) {
    var quorum = new CompletableFuture<List<VerifiedSignature>>();
    environment.execute(
        () -> exchange.submitProposal(proposal, () -> signed.complete(null), quorum::complete));
    return quorum;
  }

  private CompletableFuture<Void> publishInOrder(
      CompletableFuture<List<VerifiedSignature>> quorum,
      Consumer<List<VerifiedSignature>> catalogWriter) {
    lastPublication = lastPublication.thenCompose(_ -> quorum).thenAccept(catalogWriter);
    return lastPublication;
  }

  private static Proposal createProposal(SignedCheckpoint signed, List<StoredFile> files) {
    return new Proposal(
        SubjectId.forCheckpoint(signed.checkpoint().sealNumber()),
        signed.checkpoint().encodeSignedMessage(),
        computeFilesDigest(files),
        signed.signatures().stream().map(NoteSignature::decodeSignature).toList());
  }

  private static Proposal createProposal(Attestation attestation, List<StoredFile> files) {
    StatementClaim claim = attestation.claim();
    return new Proposal(
        new SubjectId(claim.sealNumber(), claim.period()),
        Attestation.encodeSignedMessage(claim),
        computeFilesDigest(files),
        attestation.signatures());
  }

  private static Digest computeFilesDigest(List<StoredFile> files) {
    MessageDigest hasher = Digest.createHasher();
    files.forEach(file -> hasher.update(RecordCodec.of(StoredFile.class).encode(file)));
    return Digest.fromBytes(hasher.digest());
  }
}
