package com.rubicell.verifier.trust;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.attestation.TrustFile;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Checks replayed bundles against what the auditor holds independently of them: the trust file, a
 * stored checkpoint and the signatures of receipts. Call {@link #verifyBundle} for each bundle, in
 * any order, then {@link #findCheckpointFailure}. Every failure is an {@link AttestationException}.
 * Thread-safe.
 */
public final class TrustVerifier {
  private final TrustFile trustFile;
  private final Optional<Checkpoint> storedCheckpoint;
  private final List<Receipt> receipts;
  private final Map<Long, Digest> rootHashByTreeSize = new TreeMap<>();
  private final NavigableMap<Long, TreeRange> treeRangeBySeal = new TreeMap<>();
  private final Set<Long> connectedSeals = new HashSet<>();

  /** The tree sizes of a bundle's frontier and checkpoint. */
  private record TreeRange(long startSize, long endSize) {}

  /** Verifies the signatures of {@code storedCheckpointText} and of each receipt. */
  public TrustVerifier(
      TrustFile trustFile, Optional<String> storedCheckpointText, List<Receipt> receipts) {
    this.trustFile = trustFile;
    this.storedCheckpoint =
        storedCheckpointText.map(
            text ->
                TrustInputs.prefixErrors(
                    "stored checkpoint", () -> verifyCheckpoint(text, trustFile)));
    this.receipts = receipts;
    Optional<Receipt> untrustedReceipt =
        receipts.parallelStream().filter(receipt -> !receipt.isSignedBy(trustFile)).findFirst();
    if (untrustedReceipt.isPresent()) {
      throw new AttestationException(
          "the receipt for instruction "
              + untrustedReceipt.get().instructionId()
              + " is not signed by an api node in the trust file");
    }
  }

  public List<Receipt> getReceipts() {
    return receipts;
  }

  public Optional<Checkpoint> getStoredCheckpoint() {
    return storedCheckpoint;
  }

  /** What a quorum signed in a bundle, and the tree that the bundle's headers give. */
  public record SignedContent(StatementClaim claim, Checkpoint checkpoint, DispatchTree tree) {}

  /** Checks a bundle's signatures, which needs no replay. */
  public SignedContent readSignedContent(Path bundleDirectory, List<EntryHeader> dispatchHeaders) {
    return new SignedContent(
        TrustInputs.parseFile(
            bundleDirectory.resolve(Attestation.FILE_NAME), this::verifyAttestation),
        TrustInputs.parseFile(
            bundleDirectory.resolve(SignedCheckpoint.FILE_NAME),
            text -> verifyCheckpoint(text, trustFile)),
        DispatchTree.extend(
            TrustInputs.parseFile(
                bundleDirectory.resolve(MerkleFrontier.FILE_NAME), MerkleFrontier::parse),
            dispatchHeaders));
  }

  /**
   * Verifies that a quorum signed {@code expectedClaim} and the history that it was computed from.
   *
   * @param expectedClaim the result of the verifier's own replay
   * @param dispatchHeaders the chain-checked dispatch range of the claim's seal
   */
  public synchronized void verifyBundle(
      Path bundleDirectory,
      StatementClaim expectedClaim,
      List<EntryHeader> dispatchHeaders,
      SignedContent signed) {
    compareClaims(expectedClaim, signed.claim());

    List<Digest> entryHashes = signed.tree().entryHashes();
    MerkleFrontier frontier = signed.tree().start();
    long precedingEntryCount = dispatchHeaders.getFirst().index() - 1;
    requireEqual(MerkleFrontier.FILE_NAME, "tree size", precedingEntryCount, frontier.treeSize());
    MerkleFrontier tree = signed.tree().end();

    String fileName = SignedCheckpoint.FILE_NAME;
    Checkpoint checkpoint = signed.checkpoint();
    requireEqual(fileName, "seal", expectedClaim.sealNumber(), checkpoint.sealNumber());
    requireEqual(fileName, "tree size", tree.treeSize(), checkpoint.treeSize());
    requireEqual(fileName, "root hash", tree.computeRootHash(), checkpoint.rootHash());

    recordRootHash(frontier);
    recordRootHash(tree);
    treeRangeBySeal.put(
        checkpoint.sealNumber(), new TreeRange(frontier.treeSize(), tree.treeSize()));
    storedCheckpoint.ifPresent(
        stored ->
            verifyStoredCheckpoint(stored, bundleDirectory, checkpoint, frontier, entryHashes));
  }

  /**
   * Returns a message unless the bundles of the seals from {@code firstSeal} to {@code lastSeal},
   * which the caller has checked to be one hash chain, share their history with the stored
   * checkpoint. The nearest bundle on each side of the checkpoint must be connected with it,
   * because the history could fork after a more distant one.
   */
  public synchronized Optional<String> findCheckpointFailure(long firstSeal, long lastSeal) {
    if (storedCheckpoint.isEmpty()) {
      return Optional.empty();
    }
    long storedSize = storedCheckpoint.get().treeSize();
    var ranges = List.copyOf(treeRangeBySeal.subMap(firstSeal, true, lastSeal, true).entrySet());
    return Stream.concat(
            ranges.reversed().stream()
                .filter(range -> range.getValue().startSize() < storedSize)
                .limit(1),
            ranges.stream().filter(range -> range.getValue().endSize() >= storedSize).limit(1))
        .map(Map.Entry::getKey)
        .filter(sealNumber -> !connectedSeals.contains(sealNumber))
        .findFirst()
        .map(
            sealNumber ->
                "no bundle covers the stored checkpoint of tree size %s, or no %s connects it with the bundle of seal %s; export with --checkpoint"
                    .formatted(storedSize, ConsistencyProof.FILE_NAME, sealNumber));
  }

  private StatementClaim verifyAttestation(String text) {
    Attestation attestation = Attestation.decodeEnvelope(text.getBytes(StandardCharsets.UTF_8));
    attestation.verifyQuorum(trustFile);
    return attestation.claim();
  }

  private static Checkpoint verifyCheckpoint(String text, TrustFile trustFile) {
    SignedCheckpoint signedCheckpoint = SignedCheckpoint.parse(text);
    signedCheckpoint.verifyQuorum(trustFile);
    return signedCheckpoint.checkpoint();
  }

  private static void compareClaims(StatementClaim expected, StatementClaim signed) {
    String fileName = Attestation.FILE_NAME;
    requireEqual(fileName, "cluster_id", expected.clusterId(), signed.clusterId());
    requireEqual(fileName, "period", expected.period(), signed.period());
    requireEqual(fileName, "revision", expected.revision(), signed.revision());
    requireEqual(fileName, "seal_number", expected.sealNumber(), signed.sealNumber());
    requireEqual(fileName, "seal_hash", expected.sealHash(), signed.sealHash());
    requireEqual(fileName, "ruleset_digest", expected.rulesetDigest(), signed.rulesetDigest());
    requireEqual(fileName, "range_hash", expected.rangeHash(), signed.rangeHash());
    requireEqual(fileName, "subject digest", expected.statementDigest(), signed.statementDigest());
  }

  private static <T> void requireEqual(String fileName, String fieldName, T expected, T actual) {
    if (!expected.equals(actual)) {
      throw new AttestationException(
          fileName + ": " + fieldName + " is " + actual + ", but the bundle gives " + expected);
    }
  }

  private void recordRootHash(MerkleFrontier tree) {
    Digest rootHash = tree.computeRootHash();
    Digest otherRootHash = rootHashByTreeSize.putIfAbsent(tree.treeSize(), rootHash);
    if (otherRootHash != null && !otherRootHash.equals(rootHash)) {
      throw new AttestationException(
          "forked history: two bundles have different root hashes at tree size " + tree.treeSize());
    }
  }

  private void verifyStoredCheckpoint(
      Checkpoint stored,
      Path bundleDirectory,
      Checkpoint checkpoint,
      MerkleFrontier frontier,
      List<Digest> entryHashes) {
    long offset = stored.treeSize() - frontier.treeSize();
    Path proofFile = bundleDirectory.resolve(ConsistencyProof.FILE_NAME);
    boolean isConsistent;
    if (offset >= 0 && offset <= entryHashes.size()) {
      MerkleFrontier tree = frontier.appendLeaves(entryHashes.subList(0, (int) offset));
      isConsistent = tree.computeRootHash().equals(stored.rootHash());
    } else if (Files.exists(proofFile)) {
      ConsistencyProof proof = TrustInputs.parseFile(proofFile, ConsistencyProof::parse);
      if (proof.oldSize() != Math.min(stored.treeSize(), checkpoint.treeSize())) {
        // The proof is from an export with another checkpoint.
        return;
      }
      isConsistent =
          offset < 0
              ? proof.verifyConsistency(stored, checkpoint)
              : proof.verifyConsistency(checkpoint, stored);
    } else {
      return;
    }
    if (!isConsistent) {
      throw new AttestationException(
          "forked history: the checkpoint of tree size "
              + checkpoint.treeSize()
              + " is not consistent with the stored checkpoint of tree size "
              + stored.treeSize()
              + (stored.treeSize() > checkpoint.treeSize()
                  ? ", unless the bundle was exported with another --checkpoint"
                  : ""));
    }
    connectedSeals.add(checkpoint.sealNumber());
  }
}
