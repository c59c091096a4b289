package com.rubicell.settler;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.FileCache;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.TestStore;
import com.rubicell.settler.signing.KeyRing;
import com.rubicell.settler.signing.SignatureOffer;
import com.rubicell.testkit.Simulation;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A settler on a new host, whose empty archive has confirmed that no seal exists. */
class StatementStoreTest {
  private static final List<NodeId> SETTLERS =
      Stream.of(0, 1, 2).map(index -> NodeId.of(NodeRole.SETTLER, index)).toList();
  private static final List<SigningKey> KEYS =
      SETTLERS.stream().map(_ -> SigningKey.generate(new SecureRandom())).toList();

  private final Simulation simulation = new Simulation(1);
  private StatementStore store;
  private StatementStore peerStore;

  @BeforeEach
  void createEmptyStores(@TempDir Path directory, @TempDir Path peerDirectory) throws IOException {
    store = createEmptyStore(directory);
    peerStore = createEmptyStore(peerDirectory);
  }

  private static StatementStore createEmptyStore(Path directory) throws IOException {
    var catalog = new Catalog(directory);
    var archive = new DirectoryArchive(directory.resolve("archive"));
    var emptyStore =
        new StatementStore(
            directory,
            catalog,
            new FileCache(directory, archive, TestStore.NO_PEERS, (_, _) -> {}, () -> 0),
            1);
    catalog.loadLocalManifests();
    emptyStore.markCaughtUp();
    return emptyStore;
  }

  @Test
  void confirmsNoAbsenceUntilItHasReadTheJournalUpToItsStart() throws IOException {
    recordDigest(1, /* period= */ 5);
    assertTrue(store.mayLackDigests());
    store.setCommitIndexAtStart(2);
    assertTrue(store.mayLackDigests());
    assertThrows(IOException.class, () -> store.findBundle(7, 0, false));

    recordDigest(2, /* period= */ 6);
    recordDigest(1, /* period= */ 5);

    assertFalse(store.mayLackDigests());
    assertEquals(Optional.empty(), store.findBundle(7, 0, false));
  }

  @Test
  void doesNotReportAJournaledStatementOrItsCheckpointAsAbsent() throws IOException {
    store.setCommitIndexAtStart(1);
    recordDigest(1, /* period= */ 5);

    assertThrows(IOException.class, () -> store.findBundle(5, 0, false));
    assertThrows(IOException.class, () -> store.findConsistencyProof(1, 2));
    assertEquals(Optional.empty(), store.findBundle(5, 1, false));
  }

  /** The peer publishes, and fails before its confirmation or the digest reaches this settler. */
  @Test
  void namesAStatementAsMissingOnceAPeerMayHavePublishedIt() throws IOException {
    store.setCommitIndexAtStart(0);
    simulation
        .getNetwork()
        .addFilter(
            (source, _, message) -> source.index() == 0 || !((SignatureOffer) message).isReply());

    var publication = publishSealAndStatement(0, store, MerkleFrontier.EMPTY);
    simulation.runFor(Duration.ofSeconds(1));
    // Its own signature alone must not fail listings while one peer is down and the other is slow.
    assertEquals(List.of(), store.listMissingStatements(5, 5));
    assertEquals(Optional.empty(), store.findBundle(5, 0, false));

    var peerPublication = publishSealAndStatement(1, peerStore, MerkleFrontier.EMPTY);
    simulation.runUntil(peerPublication::isDone, Duration.ofSeconds(1));

    assertFalse(publication.isDone());
    assertEquals(
        List.of(new StatementDigest(5, 0, 1, Digest.ZERO)), store.listMissingStatements(5, 5));
    assertEquals(List.of(), store.listMissingStatements(0, 4));
    assertThrows(IOException.class, () -> store.findBundle(5, 0, false));

    StatementStore restartedStore = createEmptyStore(store.getDirectory());
    restartedStore.setCommitIndexAtStart(0);
    assertEquals(
        List.of(new StatementDigest(5, 0, 1, Digest.ZERO)),
        restartedStore.listMissingStatements(5, 5));
    assertFalse(store.isFromBeforeStart(new StatementDigest(5, 0, 1, Digest.ZERO)));
    assertTrue(restartedStore.isFromBeforeStart(new StatementDigest(5, 0, 1, Digest.ZERO)));
  }

  @Test
  void doesNotNameAStatementWhoseCheckpointHasNoQuorum() {
    var publication = publishSealAndStatement(0, store, MerkleFrontier.EMPTY);
    var _ =
        publishSealAndStatement(
            1, peerStore, MerkleFrontier.EMPTY.appendLeaves(List.of(Digest.ZERO, Digest.ZERO)));
    simulation.runFor(Duration.ofSeconds(1));

    assertFalse(publication.isDone());
    assertEquals(List.of(), store.listMissingStatements(5, 5));
  }

  private CompletableFuture<Void> publishSealAndStatement(
      int settlerIndex, StatementStore settlerStore, MerkleFrontier start) {
    NodeId settler = SETTLERS.get(settlerIndex);
    var trustFile =
        new TrustFile(
            "test",
            2,
            SETTLERS.stream()
                .map(
                    node ->
                        TrustedKey.createUnbounded(
                            node, KEYS.get(node.index()).getVerificationKey()))
                .toList());
    var publisher =
        new Publisher(
            simulation.startNode(settler),
            "test",
            SETTLERS.stream().filter(peer -> !peer.equals(settler)).toList(),
            () -> new KeyRing(settler, trustFile, List.of(KEYS.get(settlerIndex))),
            settlerStore);
    var _ =
        publisher.publishSeal(
            1,
            List.of(1L),
            start,
            start.appendLeaves(List.of(Digest.ZERO)),
            List.of(),
            List.of(5L),
            List.of());
    return publisher.publishStatement(
        new StatementClaim("test", 5, 0, 1, Digest.ZERO, Digest.ZERO, Digest.ZERO, Digest.ZERO),
        List.of(),
        new StatementSummary(5, 0, 1, Digest.ZERO.toHex(), "", "", 1, "0", 0, 0, List.of()));
  }

  /** No seal's headers exist but the last one's. Each seal has three entries. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8, 9, 12})
  void provesConsistencyWithoutTheHeadersOfEarlierSeals(int sealCount) throws IOException {
    MerkleFrontier start = MerkleFrontier.EMPTY;
    MerkleFrontier end = start;
    byte[] headers = new byte[3 * EntryHeader.BYTES];
    for (int number = 1; number <= sealCount; number++) {
      new Random(number).nextBytes(headers);
      start = end;
      end =
          start.appendLeaves(
              Stream.of(0, 1, 2)
                  .map(
                      index ->
                          Digest.compute(headers, index * EntryHeader.BYTES, EntryHeader.BYTES))
                  .toList());
      store
          .getCatalog()
          .openSeal(
              new SealManifest(
                  number,
                  List.of(end.treeSize()),
                  start.format(),
                  end.format(),
                  "",
                  List.of(),
                  List.of(),
                  List.of()));
    }
    Path file =
        store.getDirectory().resolve(SealFiles.getHeadersPath(sealCount, JournalIds.DISPATCH));
    Files.createDirectories(file.getParent());
    Files.write(file, headers);

    String proof = store.findConsistencyProof(start.treeSize(), end.treeSize()).orElseThrow();

    assertTrue(
        ConsistencyProof.parse(proof)
            .verifyConsistency(
                new Checkpoint("test", start.treeSize(), start.computeRootHash(), sealCount - 1),
                new Checkpoint("test", end.treeSize(), end.computeRootHash(), sealCount)));
  }

  @Test
  void confirmsASealOnceTheJournalHasDeliveredItOrALaterOne() throws IOException {
    addManifest(1, createSealEntry(1, /* term= */ 1));
    addManifest(2, createSealEntry(2, /* term= */ 1));
    assertFalse(store.confirmSeal(1));

    store.recordEntry(createSealEntry(2, /* term= */ 1));
    store.recordEntry(createSealEntry(3, /* term= */ 1));

    assertTrue(store.confirmSeal(1));
    assertTrue(store.confirmSeal(2));
  }

  @Test
  void doesNotConfirmTheSealOfAnAbandonedRestore() throws IOException {
    addManifest(1, createSealEntry(1, /* term= */ 2));

    store.recordEntry(createSealEntry(1, /* term= */ 1));

    assertFalse(store.confirmSeal(1));
  }

  private static Entry createSealEntry(long sealNumber, long term) {
    var seal =
        new Seal(
            sealNumber,
            Digest.ZERO,
            sealNumber,
            sealNumber,
            List.of(new Cut(0, 0, Digest.ZERO), new Cut(1, 0, Digest.ZERO)),
            new long[] {sealNumber},
            false,
            Digest.ZERO);
    return Entry.create(
        JournalIds.DISPATCH,
        sealNumber,
        term,
        0,
        seal.getType(),
        seal.getHeaderPeriod(),
        seal.encode(),
        Digest.ZERO);
  }

  private void addManifest(long sealNumber, Entry sealEntry) throws IOException {
    var claim =
        new StatementClaim(
            "test",
            sealNumber,
            0,
            sealNumber,
            sealEntry.header().computeHash(),
            Digest.ZERO,
            Digest.ZERO,
            Digest.ZERO);
    var statement =
        new SealManifest.PublishedStatement(
            new StatementSummary(
                sealNumber, 0, sealNumber, Digest.ZERO.toHex(), "", "", 1, "0", 0, 0, List.of()),
            new String(
                new Attestation(claim, List.of(new byte[64])).encodeEnvelope(),
                StandardCharsets.UTF_8),
            List.of());
    String frontier = MerkleFrontier.EMPTY.format();
    store
        .getCatalog()
        .openSeal(
            new SealManifest(
                sealNumber,
                List.of(0L, 0L),
                frontier,
                frontier,
                "",
                List.of(),
                List.of(statement),
                List.of()));
    store.getCatalog().completeSeal(sealNumber);
  }

  private void recordDigest(long index, long period) {
    var digest = new StatementDigest(period, 0, 1, Digest.ZERO);
    store.recordEntry(
        Entry.create(
            JournalIds.DISPATCH,
            index,
            1,
            0,
            digest.getType(),
            digest.getHeaderPeriod(),
            digest.encode(),
            Digest.ZERO));
  }
}
