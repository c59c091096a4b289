package com.rubicell.settler;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.FileCache;
import com.rubicell.settler.archive.TestStore;
import com.rubicell.settler.signing.KeyRing;
import com.rubicell.testkit.KnownIssue;
import com.rubicell.testkit.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A settler on a new host, whose empty archive has confirmed that no seal exists. */
class StatementStoreTest {
  private StatementStore store;

  @BeforeEach
  void createEmptyStore(@TempDir Path directory) throws IOException {
    var catalog = new Catalog(directory);
    var archive = new DirectoryArchive(directory.resolve("archive"));
    store =
        new StatementStore(
            directory,
            catalog,
            new FileCache(directory, archive, TestStore.NO_PEERS, (_, _) -> {}, () -> 0),
            1);
    catalog.loadLocalManifests();
    store.markCaughtUp();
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

  /** A peer that has received this signature may publish, and fail before its digest commits. */
  @Test
  void namesAStatementThatItHasSignedAsMissing() {
    store.setCommitIndexAtStart(0);
    NodeId settler = NodeId.parse("settler-0");
    SigningKey key = SigningKey.generate(new SecureRandom());
    var trustFile =
        new TrustFile(
            "test", 2, List.of(TrustedKey.createUnbounded(settler, key.getVerificationKey())));
    var simulation = new Simulation(1);
    var publisher =
        new Publisher(
            simulation.startNode(settler),
            "test",
            List.of(NodeId.parse("settler-1")),
            () -> new KeyRing(settler, trustFile, List.of(key)),
            store.getCatalog());

    var publication =
        publisher.publishStatement(
            new StatementClaim("test", 5, 0, 1, Digest.ZERO, Digest.ZERO, Digest.ZERO, Digest.ZERO),
            List.of(),
            new StatementSummary(5, 0, 1, Digest.ZERO.toHex(), "", "", 1, "0", 0, 0, List.of()));
    simulation.runFor(Duration.ofSeconds(1));

    assertFalse(publication.isDone());
    KnownIssue.expectFailure(
        "a listing omits a statement that only a failed settler has published, and not journaled",
        () -> assertEquals(1, store.listMissingStatements(5, 5).size()));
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
