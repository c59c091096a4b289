package com.rubicell.settler.archive;

import static com.rubicell.settler.archive.TestStore.NO_PEERS;
import static com.rubicell.settler.archive.TestStore.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterArchiveTest {
  @TempDir private Path directory;
  private DirectoryArchive storage;

  @BeforeEach
  void createStorage() {
    storage = new DirectoryArchive(directory.resolve("archive"));
  }

  @Test
  void keepsTheSealsOfAnAbandonedRestoreFromTheOldMachines() throws IOException {
    ArchiveMarker.claimArchive(storage, OWNER);
    TestStore oldStore = createStore("old", EpochLayout.ROOT);
    oldStore.completeNextSeal(10);
    oldStore.archiveAllSeals();
    EpochLayout restoredLayout = EpochLayout.ROOT.addEpoch(2, 2);
    TestStore restoredStore = createStore("restored", restoredLayout);
    restoredStore.catchUp();
    StoredFile restoredFile = restoredStore.completeNextSeal(20);
    restoredStore.completeNextSeal(20);
    restoredStore.archiveAllSeals();

    oldStore.catchUp();
    assertEquals(1, oldStore.catalog.getLastCompleteSeal());
    StoredFile oldFile = oldStore.completeNextSeal(30);
    oldStore.archiveAllSeals();

    assertEquals(restoredFile.path(), oldFile.path());
    assertTrue(storage.hasIntactFile(oldFile));
    assertTrue(restoredLayout.createView(storage).hasIntactFile(restoredFile));
    assertEquals(
        List.of(restoredLayout), ArchiveMarker.readMarker(storage).orElseThrow().layouts());
  }

  @Test
  void marksAnArchiveOfAnEarlierReleaseByItsSignedSeal() throws IOException {
    var earlierStore = new TestStore(directory.resolve("store"), storage, NO_PEERS);
    earlierStore.completeNextSeal(10);
    earlierStore.archiveAllSeals();

    TestStore store = createStore("store", EpochLayout.ROOT);
    store.completeNextSeal(10);
    store.archiveAllSeals();

    assertEquals(2, ManifestFiles.findLastSealNumber(storage));
    assertEquals(OWNER, ArchiveMarker.readMarker(storage).orElseThrow().owner());
  }

  @Test
  void repairsADamagedMarker() throws IOException {
    ArchiveMarker.claimArchive(storage, OWNER);
    TestStore store = createStore("store", EpochLayout.ROOT);
    store.completeNextSeal(10);
    store.archiveAllSeals();
    Files.writeString(storage.resolvePath(ArchiveMarker.PATH), "{\"own");

    store.completeNextSeal(10);
    store.archiveAllSeals();

    assertEquals(OWNER, ArchiveMarker.readMarker(storage).orElseThrow().owner());
  }

  @Test
  void writesNothingToAnotherClustersArchive() throws IOException {
    ArchiveMarker.claimArchive(storage, new ArchiveMarker.Owner("test", "other"));
    TestStore store = createStore("store", EpochLayout.ROOT);
    store.completeNextSeal(10);

    var error = assertThrows(IOException.class, store::archiveAllSeals);

    assertTrue(error.getMessage().contains("with the authority other"), error.getMessage());
    assertEquals(List.of(ArchiveMarker.PATH), List.of(storage.rootDirectory().toFile().list()));
  }

  @Test
  void mapsEachSealToTheEpochThatSignedIt() {
    EpochLayout layout = EpochLayout.ROOT.addEpoch(2, 5).addEpoch(3, 20).addEpoch(7, 10);

    assertEquals(List.of("2:5", "7:10"), layout.formatStarts());
    assertEquals(
        List.of(
            "seals/4/seal",
            "epochs/2/manifests/0000000005.json",
            "epochs/2/manifests/0000000009-period-77.json",
            "epochs/7/seals/20/period-3/statement.json",
            "epochs/7/snapshots/0000000010-journal-1.json",
            "snapshots/state-1234",
            "restrictions/7-12-1.entry"),
        List.of(
                "seals/4/seal",
                "manifests/0000000005.json",
                "manifests/0000000009-period-77.json",
                "seals/20/period-3/statement.json",
                "snapshots/0000000010-journal-1.json",
                "snapshots/state-1234",
                "restrictions/7-12-1.entry")
            .stream()
            .map(layout::mapPath)
            .toList());
  }

  private TestStore createStore(String name, EpochLayout layout) throws IOException {
    return new TestStore(
        directory.resolve(name),
        new ClusterArchive(storage, OWNER, layout, () -> TestStore.TRUST_FILE),
        NO_PEERS);
  }
}
