package com.rubicell.settler.archive;

import static com.rubicell.settler.archive.TestStore.NO_PEERS;
import static com.rubicell.settler.archive.TestStore.TRUST_FILE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.TrustFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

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

    store.cache.fetchFile(firstFile, false);
    store.archiver.evictFiles();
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
    store.cache.fetchFile(secondFile, false);

    assertTrue(FileCache.isIntact(archive, firstFile));
    assertTrue(store.hasIntactCopy(secondFile));
  }

  @Test
  void refusesADamagedArchivedFile() throws IOException {
    store.archiveAllSeals();
    store.evictAfterIdleTimeout();
    Files.write(archive.resolvePath(firstFile.path()), new byte[1000]);
    assertFailure("no intact copy of files/1", () -> store.cache.fetchFile(firstFile, true));
    assertFalse(Files.exists(store.directory.resolve(firstFile.path())));
  }

  @Test
  void doesNotCountAnUploadThatReadsBackDifferently() {
    var truncatingArchive =
        new Archive() {
          @Override
          public Optional<InputStream> openFile(String path) throws IOException {
            return archive.openFile(path);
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
    assertTrue(FileCache.isIntact(archive, firstFile));
  }

  @Test
  void refillsAnArchiveThatWasReplaced() throws IOException {
    store.archiveAllSeals();
    Files.move(archive.rootDirectory(), directory.resolve("unmounted"));
    store.completeNextSeal(10);
    store.archiveAllSeals();
    assertEquals(3, ManifestFiles.findLastSealNumber(archive));
    assertTrue(FileCache.isIntact(archive, firstFile));
  }

  @Test
  void fillsTheArchiveOfAReplacedHostFromAPeer() throws IOException {
    var peer = new DirectoryArchive(store.directory);
    var replacement = new TestStore(directory.resolve("replacement"), archive, peer);
    replacement.catalog.adoptManifests(peer, TRUST_FILE);
    replacement.archiveAllSeals();
    assertEquals(2, replacement.archiver.getLastArchivedSeal());
    assertTrue(FileCache.isIntact(archive, firstFile));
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
    var catalog = new Catalog(directory.resolve("empty"));
    var otherCluster = new TrustFile("other", 1, TRUST_FILE.keys());
    assertFailure(
        "trust file is for cluster other", () -> catalog.adoptManifests(archive, otherCluster));

    Path manifestFile = archive.resolvePath(ManifestFiles.formatPath(1));
    String text = Files.readString(manifestFile);
    Files.writeString(manifestFile, text.replace("\"size_bytes\":1000", "\"size_bytes\":1001"));
    assertFailure("does not match its sha256", () -> catalog.adoptManifests(archive, TRUST_FILE));
    Files.writeString(manifestFile, text.replace("\"format_version\":1", "\"format_version\":2"));
    assertFailure(
        "format_version must be 1, but was 2", () -> catalog.adoptManifests(archive, TRUST_FILE));
    assertEquals(0, catalog.getLastCompleteSeal());
  }

  private static void assertFailure(String expectedMessage, Executable operation) {
    var error = assertThrows(IOException.class, operation);
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
  }
}
