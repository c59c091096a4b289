package com.rubicell.settler;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.ManifestId;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.TestStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CorrectionSchedulerTest {
  private static final long FAILING_PERIOD = 7;

  private final List<ManifestId> attempts = new ArrayList<>();
  @TempDir private Path directory;
  private TestStore store;

  @BeforeEach
  void openStore() throws IOException {
    store =
        new TestStore(
            directory.resolve("store"),
            new DirectoryArchive(directory.resolve("archive")),
            TestStore.NO_PEERS);
  }

  @Test
  void delaysOnlyTheLaterRevisionsOfAFailingPeriod() throws IOException {
    store.completeNextSeal(1, FAILING_PERIOD, 8L);
    store.completeNextSeal(1, FAILING_PERIOD, 8L);
    var scheduler = new CorrectionScheduler(store.storage, this::publishRevision);

    scheduler.publishCorrections();
    scheduler.publishCorrections();
    store.archiveAllSeals();

    assertFalse(attempts.contains(new ManifestId(2, FAILING_PERIOD)));
    assertTrue(scheduler.findFailure().orElseThrow().contains("period 7 at seal 1"));
    assertEquals(2, store.storage.archiver().getLastArchivedSeal());
    assertTrue(Files.exists(directory.resolve("archive/manifests/0000000002-period-8.json")));
    openStore();
    assertEquals(
        List.of(new ManifestId(1, FAILING_PERIOD), new ManifestId(2, FAILING_PERIOD)),
        store.storage.catalog().listPendingCorrections());
    assertEquals(2, store.storage.catalog().listStatements(8, 8).statements().size());
    assertEquals(List.of(), store.storage.catalog().listStatements(8, 8).pendingCorrections());
    assertEquals(2, store.storage.catalog().listStatements(0, 8).pendingCorrections().size());
  }

  @Test
  void listsTheRestOfAPartlyPublishedSealAsPending() throws IOException {
    Catalog catalog = store.storage.catalog();
    catalog.registerClosedPeriods(1, List.of(8L, 9L));
    catalog.openSeal(new SealManifest(1, List.of(0L), "", "", "", List.of(), List.of(), List.of()));
    assertEquals(List.of(), catalog.listStatements(0, 9).pendingCorrections());

    var summary = new StatementSummary(8, 0, 1, "", "", "", 1, "0", 0, 0, List.of());
    catalog.addStatement(new SealManifest.PublishedStatement(summary, "", List.of()));

    assertEquals(
        List.of(new StatementPage.PendingCorrection(9, 1)),
        catalog.listStatements(0, 9).pendingCorrections());
  }

  @Test
  void leavesTheLastFreeSpaceToNewPeriods() throws IOException {
    store.completeNextSeal(1000, 8L);
    var scheduler = new CorrectionScheduler(store.storage, this::publishRevision);

    store.usableBytes = 2000;
    assertThrows(IOException.class, scheduler::publishCorrections);
    assertEquals(List.of(), attempts);

    store.usableBytes = 1 << 20;
    scheduler.publishCorrections();
    assertEquals(List.of(), store.storage.catalog().listPendingCorrections());
  }

  private CompletableFuture<?> publishRevision(long sealNumber, long period) throws IOException {
    attempts.add(new ManifestId(sealNumber, period));
    if (period == FAILING_PERIOD) {
      throw new IOException("an input is lost");
    }
    var summary =
        new StatementSummary(
            period, (int) sealNumber, sealNumber, "", "", "", 1, "0", 0, 0, List.of());
    return CompletableFuture.completedFuture(
        store
            .storage
            .catalog()
            .addStatement(new SealManifest.PublishedStatement(summary, "", List.of())));
  }
}
