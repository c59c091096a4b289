package com.rubicell.node.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  /** The build directory is on a disk, which the temporary directory need not be. */
  @Test
  void readsACachedRangeFromTheDiskAgain() throws IOException {
    int byteCount = 300_000;
    try (FileDisk disk = new FileDisk(Path.of("target"), Runnable::run)) {
      disk.writeDurably("uncached", 0, List.of(new byte[2 * byteCount]));
      disk.readUncached("uncached", 0, 2 * byteCount);

      long initialBytes = readThreadDiskBytes();
      assertEquals(byteCount, disk.readUncached("uncached", 1000, byteCount).length);
      assertTrue(readThreadDiskBytes() >= initialBytes + byteCount);
      disk.delete("uncached");
    }
  }

  private static long readThreadDiskBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
        .filter(line -> line.startsWith("read_bytes:"))
        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
        .sum();
  }

  @Test
  void readsBackBuffersLargerThanOneTransfer(@TempDir Path directory) {
    byte[] largeBuffer = new byte[(3 << 20) + 17];
    new SplittableRandom(1).nextBytes(largeBuffer);
    try (FileDisk disk = new FileDisk(directory, Runnable::run)) {
      disk.write("source", 5, List.of(new byte[] {1, 2}, largeBuffer, new byte[] {3}));
      disk.sync("source");
      disk.rename("source", "target");
      disk.syncDirectory();
      assertEquals(List.of("target"), disk.listFiles());
      assertArrayEquals(largeBuffer, disk.read("target", 7, largeBuffer.length));
      disk.truncate("target", 7);
      assertArrayEquals(new byte[] {0, 1, 2}, disk.read("target", 4, 100));
      assertEquals(0, disk.read("target", 50, 100).length);
      assertEquals(0, disk.read("source", 0, 100).length);
    }
  }

  @Test
  void createsAnOpenFileAgainOnceAReadHasFoundItMissing(@TempDir Path directory)
      throws IOException {
    try (FileDisk disk = new FileDisk(directory, Runnable::run)) {
      disk.writeDurably("log", 0, List.of(new byte[] {1}));
      Files.delete(directory.resolve("log"));
      assertEquals(0, disk.read("log", 0, 10).length);
      disk.writeDurably("log", 0, List.of(new byte[] {1}));
      assertArrayEquals(new byte[] {1}, disk.read("log", 0, 10));
    }
  }

  @Test
  void reopensANameAfterItsFileWasRenamedOrDeleted(@TempDir Path directory) {
    try (FileDisk disk = new FileDisk(directory, Runnable::run)) {
      disk.writeDurably("log", 0, List.of(new byte[] {1}));
      disk.rename("log", "old");
      disk.writeDurably("log", 0, List.of(new byte[] {2}));
      disk.rename("old", "log");
      disk.writeDurably("log", 1, List.of(new byte[] {3}));
      assertArrayEquals(new byte[] {1, 3}, disk.read("log", 0, 10));

      disk.delete("log");
      disk.writeDurably("log", 0, List.of(new byte[] {4}));
      assertArrayEquals(new byte[] {4}, disk.read("log", 0, 10));
    }
  }

  @Test
  void throwsAFailureOnTheNodeThreadInsteadOfCompleting(@TempDir Path directory)
      throws InterruptedException {
    BlockingQueue<Runnable> nodeTasks = new LinkedBlockingQueue<>();
    try (FileDisk disk = new FileDisk(directory, nodeTasks::add)) {
      disk.execute(Disk.Queue.WRITE, () -> disk.sync("absent"), () -> {});
      Runnable nodeTask = nodeTasks.take();
      assertTrue(
          String.valueOf(assertThrows(UncheckedIOException.class, nodeTask::run).getMessage())
              .startsWith("cannot fsync " + directory.resolve("absent")));
    }
  }
}
