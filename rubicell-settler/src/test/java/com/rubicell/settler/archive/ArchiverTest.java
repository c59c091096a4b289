package com.rubicell.settler.archive;

import static com.rubicell.settler.archive.TestStore.NO_PEERS;
import static com.rubicell.settler.archive.TestStore.TRUST_FILE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.TrustFile;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiverTest {
  @TempDir private Path directory;
  private DirectoryArchive archive;
  private TestStore store;
  private StoredFile firstFile;
  private StoredFile secondFile;

  @BeforeEach
  void completeTwoSeals() throws IOException {
    archive = new DirectoryArchive(directory.resolve("archive"));
    store = new TestStore(directory.resolve("store"), archive, NO_PEERS);
    firstFile = store.completeNextSeal(1000);
    secondFile = store.completeNextSeal(1000);
  }

  @Test
  void evictsOnlyArchivedIdleFilesAndFetchesThemAgain() throws IOException {
    store.evictAfterIdleTimeout();
    assertTrue(store.hasIntactCopy(firstFile));

    store.archiveAllSeals();
    store.evictAfterIdleTimeout();
    assertFalse(store.hasIntactCopy(firstFile));
    assertTrue(store.hasIntactCopy(secondFile));

    store.cache.fetchFile(firstFile);
    store.evictAfterDelay(0);
    assertTrue(store.hasIntactCopy(firstFile));
    store.evictAfterIdleTimeout();
    assertFalse(store.hasIntactCopy(firstFile));
  }

  @Test
  void repairsEitherDamagedCopyFromTheOther() throws IOException {
    store.archiveAllSeals();
    Files.write(archive.resolvePath(firstFile.path()), new byte[1000]);
    Files.write(store.directory.resolve(secondFile.path()), new byte[1000]);

    store.evictAfterIdleTimeout();
    store.cache.fetchFile(secondFile);

    assertTrue(archive.hasIntactFile(firstFile));
    assertTrue(store.hasIntactCopy(secondFile));
  }

  @Test
  void scrubberPausesBetweenTheFilesOfASeal() throws IOException {
    List<StoredFile> files = List.of(store.writeFile("a", 1 << 20), store.writeFile("b", 1 << 20));
    store.completeSeal(files);
    store.archiveAllSeals();
    for (StoredFile file : files) {
      Files.delete(archive.resolvePath(file.path()));
    }

    store.storage.scrubber().checkArchive(1 << 20);
    assertTrue(archive.hasIntactFile(files.getFirst()));
    assertFalse(archive.hasIntactFile(files.getLast()));

    store.storage.scrubber().checkArchive(1 << 20);
    assertTrue(archive.hasIntactFile(files.getLast()));
  }

  @Test
  void refusesADamagedArchivedFile() throws IOException {
    store.archiveAllSeals();
    store.evictAfterIdleTimeout();
    Files.write(archive.resolvePath(firstFile.path()), new byte[1000]);
    assertFailure("no intact copy of seals/1/file", () -> store.cache.fetchFile(firstFile));
    assertFalse(Files.exists(store.directory.resolve(firstFile.path())));
  }

  @Test
  void doesNotCountAnUploadThatReadsBackDifferently() throws IOException {
    var truncatingArchive =
        new Archive() {
          @Override
          public Optional<InputStream> openFile(String path) throws IOException {
            return archive.openFile(path);
          }

          @Override
          public boolean createFile(String path, byte[] content) throws IOException {
            return archive.createFile(path, content);
          }

          @Override
          public List<String> listNames(String directory, String afterName) throws IOException {
            return archive.listNames(directory, afterName);
          }

          @Override
          public void uploadFile(String path, Path source) throws IOException {
            archive.writeFile(path, InputStream.nullInputStream(), Optional.empty());
          }
        };
    var restarted = new TestStore(store.directory, truncatingArchive, NO_PEERS);
    assertFailure("differs from what was uploaded", restarted::archiveAllSeals);
    assertEquals(0, restarted.archiver.getLastArchivedSeal());
  }

  @Test
  void neverOverwritesAnotherHistory() throws IOException {
    store.archiveAllSeals();
    var other = new TestStore(directory.resolve("other"), archive, NO_PEERS);
    other.completeNextSeal(999);
    assertFailure("holds a different seal 1", other::archiveAllSeals);
    assertTrue(archive.hasIntactFile(firstFile));
  }

  @Test
  void refillsAnArchiveThatWasReplaced() throws IOException {
    store.archiveAllSeals();
    Files.move(archive.rootDirectory(), directory.resolve("unmounted"));
    store.completeNextSeal(10);
    store.archiveAllSeals();
    assertEquals(3, ManifestFiles.findLastSealNumber(archive));
    assertTrue(archive.hasIntactFile(firstFile));
  }

  @Test
  void fillsTheArchiveOfAReplacedHostFromAPeer() throws IOException {
    var peer = new DirectoryArchive(store.directory);
    var replacement = new TestStore(directory.resolve("replacement"), archive, peer);
    replacement.storage.fetcher().fetchAllManifests();
    replacement.archiveAllSeals();
    assertEquals(2, replacement.archiver.getLastArchivedSeal());
    assertTrue(archive.hasIntactFile(firstFile));
  }

  @Test
  void doesNotListAPeriodWithoutTheRevisionOfALostManifest() throws IOException {
    store.completeSeal(List.of(store.writeFile("period-7/statement.json", 1)));
    store.completeNextSeal(1);
    store.archiveAllSeals();
    Files.delete(resolveManifest(3));
    var replacement = new TestStore(directory.resolve("replacement"), archive, NO_PEERS);

    replacement.storage.fetcher().fetchAllManifests();

    assertFailure("0000000003.json", () -> replacement.catalog.listStatements(0, 7));
    assertEquals(List.of(), replacement.catalog.listStatements(8, 9).statements());
  }

  @Test
  void doesNotListAnEarlierPeriodWhileTheRevisionsOfALostManifestAreUnknown() throws IOException {
    store.completeSeal(List.of(store.writeFile("period-7/statement.json", 1)));
    store.completeNextSeal(1);
    store.archiveAllSeals();
    Files.delete(resolveManifest(3));
    Path sealDirectory = archive.rootDirectory().resolve(SealFiles.getPath(3, ""));
    Path backup = Files.move(sealDirectory, directory.resolve("backup"));
    var replacement = new TestStore(directory.resolve("replacement"), archive, NO_PEERS);

    replacement.storage.fetcher().fetchAllManifests();

    assertFailure("0000000003.json", () -> replacement.catalog.listStatements(0, 6));
    Files.move(backup, sealDirectory);
    replacement.storage.fetcher().fetchUnreadableManifests();
    assertEquals(List.of(), replacement.catalog.listStatements(0, 6).statements());
  }

  @Test
  void findsTheLastSealForEveryCount() throws IOException {
    assertEquals(0, ManifestFiles.findLastSealNumber(archive));
    for (int sealCount = 2; sealCount < 19; sealCount++) {
      assertEquals(
          sealCount, ManifestFiles.findLastSealNumber(new DirectoryArchive(store.directory)));
      store.completeNextSeal(1);
    }
  }

  @Test
  void refusesUntrustedDamagedAndNewerManifests() throws IOException {
    store.archiveAllSeals();
    var otherCluster = new TrustFile("other", 1, TRUST_FILE.keys());
    assertManifestIsRefused("trust file is for cluster other", otherCluster);

    Files.delete(resolveManifest(2));
    String text = Files.readString(resolveManifest(1));
    Files.writeString(
        resolveManifest(1), text.replace("\"size_bytes\":1000", "\"size_bytes\":1001"));
    assertManifestIsRefused("does not match its sha256", TRUST_FILE);
    String newerText = text.replace("\"format_version\":2", "\"format_version\":3,\"added\":1");
    Files.writeString(resolveManifest(1), newerText);
    assertManifestIsRefused("format_version must be from 1 to 2, but was 3", TRUST_FILE);
    assertFailure("but was 3", store::checkWholeArchive);
    assertEquals(newerText, Files.readString(resolveManifest(1)));
  }

  @Test
  void keepsTheManifestOfASettlerThatArchivedFirst() throws IOException {
    var otherSigners =
        new TestStore(
            directory.resolve("other"),
            new Archive() {
              @Override
              public Optional<InputStream> openFile(String path) throws IOException {
                return archive.openFile(path);
              }

              @Override
              public List<String> listNames(String directory, String afterName) throws IOException {
                return archive.listNames(directory, afterName);
              }

              @Override
              public void uploadFile(String path, Path source) throws IOException {
                archive.uploadFile(path, source);
              }

              @Override
              public boolean createFile(String path, byte[] content) throws IOException {
                store.archiveAllSeals();
                return archive.createFile(path, content);
              }
            },
            NO_PEERS);
    otherSigners.signatureCount = 2;
    otherSigners.completeNextSeal(1000);
    String path = ManifestId.forSeal(1).formatPath();
    assertNotEquals(
        -1, Files.mismatch(store.directory.resolve(path), otherSigners.directory.resolve(path)));

    otherSigners.archiveAllSeals();

    assertEquals(-1, Files.mismatch(store.directory.resolve(path), resolveManifest(1)));
    assertEquals(-1, Files.mismatch(otherSigners.directory.resolve(path), resolveManifest(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 65_535, 65_536, 199_999})
  void neverReturnsBytesThatWereDamagedAfterTheirCheck(int damagedOffset) throws IOException {
    StoredFile file = store.completeNextSeal(200_000);
    store.archiveAllSeals();
    byte[] expectedBytes = store.cache.readBytes(file, 0, 500_000, true);
    byte[] damagedBytes = expectedBytes.clone();
    damagedBytes[damagedOffset] ^= 1;
    Files.write(store.directory.resolve(file.path()), damagedBytes);

    assertArrayEquals(
        new byte[] {expectedBytes[damagedOffset]},
        store.cache.readBytes(file, damagedOffset, 1, true));
    assertTrue(store.hasIntactCopy(file));
  }

  @Test
  void repairsDamagedAndDeletedObjectsWithTheirOriginalBytes() throws IOException {
    store.archiveAllSeals();
    String manifest = Files.readString(resolveManifest(1));
    Files.writeString(resolveManifest(1), manifest.substring(1));
    Files.delete(resolveManifest(2));
    Files.write(archive.resolvePath(firstFile.path()), new byte[1000]);
    Files.delete(archive.resolvePath(secondFile.path()));

    store.checkWholeArchive();

    assertEquals(4, store.storage.writer().getRepairCount());
    assertEquals(manifest, Files.readString(resolveManifest(1)));
    assertTrue(archive.hasIntactFile(firstFile) && archive.hasIntactFile(secondFile));
  }

  @Test
  void reportsWhatAnOldBackupLacksAndContinuesArchiving() throws IOException {
    store.completeNextSeal(10);
    store.archiveAllSeals();
    store.evictAfterIdleTimeout();
    byte[] lostBytes = Files.readAllBytes(archive.resolvePath(secondFile.path()));
    for (Path file :
        List.of(resolveManifest(2), resolveManifest(3), archive.resolvePath(secondFile.path()))) {
      Files.delete(file);
    }

    store.completeNextSeal(10);
    store.archiveAllSeals();
    assertEquals(4, store.archiver.getLastArchivedSeal());
    assertEquals(List.of(secondFile.path()), store.storage.writer().listLostPaths());

    Files.write(archive.resolvePath(secondFile.path()), lostBytes);
    store.checkWholeArchive();
    assertEquals(List.of(), store.storage.writer().listLostPaths());
  }

  @Test
  void catchesUpPastALostManifestAndReportsIt() throws IOException {
    store.archiveAllSeals();
    Files.delete(resolveManifest(1));
    var replacement = new TestStore(directory.resolve("replacement"), archive, NO_PEERS);

    replacement.catchUp();
    replacement.completeNextSeal(10);
    replacement.archiveAllSeals();

    assertEquals(3, replacement.archiver.getLastArchivedSeal());
    assertEquals(
        List.of("manifests/0000000001.json"), replacement.storage.writer().listLostPaths());
  }

  @Test
  void copiesEveryUnarchivedFileBeforeItIsReadyWithoutTheArchive() throws IOException {
    store.archiveAllSeals();
    store.evictAfterIdleTimeout();
    List<StoredFile> unarchivedFiles =
        List.of(store.completeNextSeal(10), store.completeNextSeal(10));
    var unreachableArchive = new DirectoryArchive(Files.createFile(directory.resolve("file")));
    var replacement =
        new TestStore(
            directory.resolve("replacement"),
            unreachableArchive,
            new DirectoryArchive(store.directory));
    replacement.storage.fetcher().fetchAllManifests();
    assertFalse(replacement.storage.prefetcher().hasEssentialFiles());

    replacement.catchUp();

    assertTrue(replacement.storage.prefetcher().hasEssentialFiles());
    for (StoredFile file : unarchivedFiles) {
      assertTrue(replacement.hasIntactCopy(file));
    }
  }

  @Test
  void evictsRetainedButNotRequiredFilesFromANearlyFullDisk() throws IOException {
    store.requiredPaths.add(firstFile.path());
    store.archiveAllSeals();
    store.usableBytes = 0;

    store.evictAfterDelay(Evictor.LOW_SPACE_IDLE_TIMEOUT_NANOS);

    assertTrue(store.hasIntactCopy(firstFile));
    assertFalse(store.hasIntactCopy(secondFile));
  }

  private Path resolveManifest(long sealNumber) {
    return archive.resolvePath(ManifestId.forSeal(sealNumber).formatPath());
  }

  private void assertManifestIsRefused(String expectedMessage, TrustFile trustFile)
      throws IOException {
    assertFailure(expectedMessage, () -> ManifestFiles.readSignedManifest(archive, 1, trustFile));
    var catalog = new Catalog(directory.resolve("empty"));
    new ManifestFetcher(catalog, archive, NO_PEERS, () -> trustFile).fetchAllManifests();
    assertEquals(0, catalog.getLastCompleteSeal());
  }

  private static void assertFailure(String expectedMessage, Executable operation) {
    var error = assertThrows(IOException.class, operation);
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
  }
}
