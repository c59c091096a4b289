package com.rubicell.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstallationsTest {
  private static final NodeId NODE = NodeId.parse("dispatch-0");
  private static final long FIRST_START_MILLIS = 1_000_000;

  @TempDir private Path directory;

  @Test
  void datesUnmarkedDataByItsFirstStartUntilItIsDeleted() throws IOException {
    Path journal = Files.createDirectories(directory.resolve("data/journal"));
    Files.setLastModifiedTime(
        Files.createFile(directory.resolve(NodeContext.LOCK_FILE)),
        FileTime.fromMillis(FIRST_START_MILLIS));
    assertEquals(FIRST_START_MILLIS, loadInstallationMillis());

    // The file system's clock may not have advanced since the data directory was created.
    Files.setLastModifiedTime(
        directory.resolve(Installations.FILE_NAME), FileTime.from(Instant.now().plusSeconds(1)));
    assertEquals(FIRST_START_MILLIS, loadInstallationMillis());

    Files.delete(journal);
    assertTrue(loadInstallationMillis() > FIRST_START_MILLIS);
  }

  @Test
  void doesNotDateAnInstallationByTheLockOfAnInterruptedRestore() throws IOException {
    Files.setLastModifiedTime(
        Files.writeString(directory.resolve(NodeContext.LOCK_FILE), "restore\n"),
        FileTime.fromMillis(FIRST_START_MILLIS));
    assertTrue(loadInstallationMillis() > FIRST_START_MILLIS);
  }

  private long loadInstallationMillis() throws IOException {
    return new Installations(directory, NODE, /* isNewData= */ true, Runnable::run)
        .getTimeMillis(NODE);
  }
}
