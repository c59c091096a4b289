package com.rubicell.settler.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3ArchiveTest {
  private static final int MULTIPART_FILE_BYTES = 33 << 20;

  @Test
  void keepsLocalFilesDuringAnOutageAndResumesAfterIt(@TempDir Path directory) throws Exception {
    try (var server = new SeaweedServer(directory.resolve("server"))) {
      server.startServer();
      var store =
          new TestStore(directory.resolve("first"), server.createArchive(), TestStore.NO_PEERS);
      StoredFile largeFile = store.completeNextSeal(MULTIPART_FILE_BYTES);
      StoredFile emptyFile = store.completeNextSeal(0);
      store.archiveAllSeals();

      server.close();
      store.completeNextSeal(100);
      assertThrows(IOException.class, store::archiveAllSeals);
      assertThrows(IOException.class, store::evictAfterIdleTimeout);
      assertEquals(2, store.archiver.getLastArchivedSeal());
      assertTrue(store.hasIntactCopy(largeFile));

      server.startServer();
      server.writeCredentials("expired-secret");
      assertThrows(IOException.class, store::archiveAllSeals);
      server.writeCredentials("test-secret");
      store.archiveAllSeals();
      assertEquals(3, store.archiver.getLastArchivedSeal());
      assertFalse(store.hasIntactCopy(largeFile));

      Archive archive = server.createArchive();
      assertTrue(archive.createFile("object", new byte[] {1}));
      assertFalse(archive.createFile("object", new byte[] {2}));
      assertEquals(Set.of("1", "2", "3"), Set.copyOf(archive.listNames("seals/", "")));
      assertEquals(List.of("0000000003.json"), archive.listNames("manifests/", "0000000002.json"));
      assertEquals(List.of(), archive.listNames("absent/", ""));
      try (InputStream input = archive.openFile("object").orElseThrow()) {
        assertEquals(1, input.read());
      }

      var replacement =
          new TestStore(directory.resolve("second"), server.createArchive(), TestStore.NO_PEERS);
      replacement.storage.fetcher().fetchAllManifests();
      assertEquals(3, replacement.catalog.getLastCompleteSeal());
      for (StoredFile file : new StoredFile[] {largeFile, emptyFile}) {
        replacement.cache.fetchFile(file);
        assertTrue(replacement.hasIntactCopy(file));
      }
    }
  }
}
