package com.rubicell.settler.archive;

import static com.rubicell.settler.archive.TestStore.NO_PEERS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive of three seals whose reads fail or block. */
class ArchiveErrorTest {
  private static final String FIRST_MANIFEST = ManifestId.forSeal(1).formatPath();
  private static final FileSource PARTLY_UNREACHABLE_PEERS =
      path -> {
        throw new IOException("one peer lacks " + path + ", and the other does not answer");
      };

  private final FaultyArchive archive = new FaultyArchive();
  @TempDir private Path directory;
  private DirectoryArchive objects;
  private TestStore store;
  private StoredFile firstFile;
  private StoredFile secondFile;

  @BeforeEach
  void archiveThreeSeals() throws IOException {
    objects = new DirectoryArchive(directory.resolve("archive"));
    store = new TestStore(directory.resolve("store"), archive, NO_PEERS);
    firstFile = store.completeNextSeal(10);
    secondFile = store.completeNextSeal(10);
    store.completeNextSeal(10);
    while (store.archiver.archiveNextSeal()) {
      store.archiver.archiveCorrections();
    }
  }

  @Test
  void repairsAnUnreadableFileAndManifest() throws IOException {
    archive.unreadablePaths.addAll(List.of(FIRST_MANIFEST, secondFile.path()));

    store.checkWholeArchive();

    assertEquals(Set.of(), archive.unreadablePaths);
    assertEquals(2, store.storage.writer().getRepairCount());
  }

  @Test
  void namesAnUnreadableFileThatWasEvicted() throws IOException {
    store.evictAfterIdleTimeout();
    archive.unreadablePaths.add(firstFile.path());

    store.checkWholeArchive();

    assertEquals(List.of(firstFile.path()), store.storage.writer().listLostPaths());
  }

  @Test
  void namesAndKeepsAFileWhoseRepairFailsAndEvictsTheOthers() throws IOException {
    archive.unreadablePaths.add(firstFile.path());
    archive.isReadOnly = true;
    assertThrows(IOException.class, store::evictAfterIdleTimeout);

    store.evictAfterIdleTimeout();

    assertEquals(List.of(firstFile.path()), store.storage.writer().listLostPaths());
    assertTrue(store.hasIntactCopy(firstFile));
    assertFalse(store.hasIntactCopy(secondFile));
  }

  @Test
  void archivesAfterARestartDespiteAnUnreadableManifest() throws IOException {
    archive.unreadablePaths.add(FIRST_MANIFEST);
    var restarted = new TestStore(store.directory, archive, NO_PEERS);
    restarted.completeNextSeal(10);

    restarted.archiveAllSeals();

    assertEquals(4, restarted.archiver.getLastArchivedSeal());
  }

  @Test
  void doesNotTakeAnOutageForDamage() throws IOException {
    store.evictAfterIdleTimeout();
    archive.isUnavailable = true;

    assertThrows(IOException.class, store::checkWholeArchive);

    var error = assertThrows(IOException.class, () -> store.cache.fetchFile(firstFile));
    assertFalse(error instanceof LostFileException);
    assertEquals(List.of(), store.storage.writer().listLostPaths());
    assertEquals(0, store.storage.writer().getRepairCount());
  }

  @Test
  void namesAManifestOfAnUnknownVersion() throws IOException {
    Path file = objects.resolvePath(FIRST_MANIFEST);
    Files.writeString(
        file,
        Files.readString(file).replace("\"format_version\":2", "\"format_version\":3,\"added\":1"));

    assertThrows(IOException.class, store::checkWholeArchive);

    assertEquals(List.of(FIRST_MANIFEST), store.storage.writer().listLostPaths());
  }

  @Test
  void repairsAWrongLocalFrontierFromTheArchiveAfterARestart() throws IOException {
    SealManifest expected = store.catalog.getManifest(3);
    var falsified =
        new SealManifest(
            expected.sealNumber(),
            expected.cutIndexes(),
            expected.startFrontier(),
            new MerkleFrontier(1, List.of(Digest.ZERO)).format(),
            expected.checkpoint(),
            expected.files(),
            expected.statements(),
            expected.correctedPeriods());
    store.catalog.adoptManifest(ManifestFiles.encodeManifest(falsified));
    var restarted = new TestStore(store.directory, archive, NO_PEERS);
    assertEquals(falsified, restarted.catalog.getManifest(3));

    restarted.archiveAllSeals();

    assertEquals(expected, restarted.catalog.getManifest(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 6})
  void repairsAManifestWhoseVersionIsDamaged(int version) throws IOException {
    Path file = objects.resolvePath(FIRST_MANIFEST);
    String expected = Files.readString(file);
    Files.writeString(
        file, expected.replace("\"format_version\":2", "\"format_version\":" + version));

    store.checkWholeArchive();

    assertEquals(expected, Files.readString(file));
  }

  @Test
  void doesNotArchiveToAMountPointThatWasNeverMounted(@TempDir Path mountPoint) throws IOException {
    TestStore newStore = createEmptyStore(mountPoint, NO_PEERS);
    newStore.completeNextSeal(10);

    assertThrows(IOException.class, newStore::archiveAllSeals);
    assertArrayEquals(new String[0], mountPoint.toFile().list());

    ArchiveMarker.claimArchive(new DirectoryArchive(mountPoint), TestStore.OWNER);
    newStore.archiveAllSeals();
    assertTrue(Files.exists(mountPoint.resolve(FIRST_MANIFEST)));
  }

  /** A settler that reaches a majority answers listings once its last seal is confirmed. */
  @Test
  void doesNotConfirmAnEmptyHistoryFromAnEmptyMountPoint(@TempDir Path mountPoint)
      throws IOException {
    TestStore replacement = createEmptyStore(mountPoint, PARTLY_UNREACHABLE_PEERS);

    boolean isConfirmed = replacement.storage.fetcher().fetchAllManifests();

    assertEquals(0, replacement.catalog.getLastCompleteSeal());
    assertFalse(isConfirmed);
  }

  @Test
  void archivesButFailsWhileTheStorageIgnoresConditionalWrites() throws IOException {
    archive.ignoresConditions = true;
    store.completeNextSeal(10);

    var error = assertThrows(IOException.class, store::archiveAllSeals);
    assertTrue(error.toString().contains("If-None-Match"), error::toString);
    assertEquals(4, store.archiver.getLastArchivedSeal());

    archive.ignoresConditions = false;
    store.archiveAllSeals();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsWithoutFurtherCallsWhileTheArchiveHangs() throws Exception {
    var limited = new TimeoutArchive(archive, Duration.ofMillis(200));
    archive.readPermission = new CompletableFuture<>();

    assertThrows(IOException.class, () -> limited.hasIntactFile(firstFile));
    assertThrows(IOException.class, () -> limited.hasFile("later"));
    assertFalse(archive.requestedPaths.contains("later"));

    archive.readPermission.complete(true);
    while (true) {
      try {
        assertTrue(limited.hasIntactFile(firstFile));
        return;
      } catch (IOException _) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void usesANewMountAfterALongOutageWhoseCallsNeverReturn() throws Exception {
    var limited = new TimeoutArchive(archive, Duration.ofMillis(1));
    var oldMountPermission = new CompletableFuture<Boolean>();
    archive.readPermission = oldMountPermission;
    try {
      for (int callCount = 0; callCount < 1_000; callCount++) {
        assertThrows(IOException.class, () -> limited.hasFile("absent"));
        Thread.sleep(1);
      }

      archive.readPermission = CompletableFuture.completedFuture(true);
      while (true) {
        try {
          assertFalse(limited.hasFile("absent"));
          return;
        } catch (IOException _) {
          Thread.sleep(10);
        }
      }
    } finally {
      oldMountPermission.complete(true);
    }
  }

  private TestStore createEmptyStore(Path mountPoint, FileSource peers) throws IOException {
    Archive unmountedArchive =
        new ArchiveConfiguration(mountPoint.toString(), null, null, null, null, null)
            .createSettlerArchive(
                directory, TestStore.OWNER, EpochLayout.ROOT, () -> TestStore.TRUST_FILE);
    return new TestStore(directory.resolve("empty-store"), unmountedArchive, peers);
  }

  private final class FaultyArchive implements Archive {
    final Set<String> unreadablePaths = new HashSet<>();
    final Set<String> requestedPaths = ConcurrentHashMap.newKeySet();
    volatile CompletableFuture<Boolean> readPermission = CompletableFuture.completedFuture(true);
    boolean isUnavailable;
    boolean isReadOnly;
    boolean ignoresConditions;

    @Override
    public Optional<InputStream> openFile(String path) throws IOException {
      requestedPaths.add(path);
      readPermission.join();
      if (isUnavailable || unreadablePaths.contains(path)) {
        throw new IOException("cannot read " + path);
      }
      return objects.openFile(path);
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
      if (isUnavailable) {
        throw new IOException("cannot list " + directory);
      }
      return objects.listNames(directory, afterName);
    }

    @Override
    public void uploadFile(String path, Path source) throws IOException {
      if (isReadOnly) {
        throw new IOException("cannot write " + path);
      }
      objects.uploadFile(path, source);
      unreadablePaths.remove(path);
    }

    @Override
    public boolean createFile(String path, byte[] content) throws IOException {
      return objects.createFile(path, content) || ignoresConditions;
    }
  }
}
