package com.rubicell.client.battery;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Writes an {@link OutboxFile} on a thread of its own, so that a slow disk delays no setpoint.
 * Readings that arrive during a write share the next one.
 */
final class DirectoryOutbox implements ReadingOutbox {
  /** Closing a second channel of a locked file would release this process's lock. */
  private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel lockChannel;

  /** Its monitor is held during a write, and is taken before that of this object. */
  private final OutboxFile file;

  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("reading-outbox").daemon().factory());
  private final List<String> failures = new ArrayList<>();
  private @Nullable Map<String, ReadingQueue> loadedReadings;
  private Map<String, ReadingQueue> unwrittenReadings = new LinkedHashMap<>();
  private boolean replacesFile;
  private boolean isWriteScheduled;
  private boolean hasWriteFailed;

  DirectoryOutbox(Path path) throws IOException {
    directory = Files.createDirectories(path).toRealPath();
    file = new OutboxFile(directory.resolve("readings"));
    if (!OPEN_DIRECTORIES.add(directory)) {
      throw new IOException("the outbox " + directory + " is already open in this process");
    }
    FileChannel channel = null;
    try {
      channel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
      if (channel.tryLock() == null) {
        throw new IOException("the outbox " + directory + " is open in another process");
      }
      loadedReadings = new LinkedHashMap<>();
      long damagedCount = file.loadReadings(loadedReadings);
      if (damagedCount > 0) {
        failures.add("ignored %d damaged lines of %s".formatted(damagedCount, file.getPath()));
      }
      lockChannel = channel;
    } catch (IOException | RuntimeException e) {
      try (var _ = channel) {
        throw e;
      } finally {
        OPEN_DIRECTORIES.remove(directory);
      }
    }
  }

  /** Returns the readings that the directory held when it was opened, by battery id. */
  synchronized Map<String, ReadingQueue> takeLoadedReadings() {
    Map<String, ReadingQueue> readings = loadedReadings;
    if (readings == null || isClosed()) {
      throw new IllegalArgumentException(
          "the outbox " + directory + " is closed or has had a client; open it again");
    }
    loadedReadings = null;
    return readings;
  }

  /** Returns false, having stored nothing, if the outbox is closed. */
  synchronized boolean appendReadings(String batteryId, ReadingQueue readings) {
    if (!isClosed()) {
      readings.copyReadings(unwrittenReadings.computeIfAbsent(batteryId, _ -> new ReadingQueue()));
      scheduleWrite();
    }
    return !isClosed();
  }

  /** Replaces all stored readings, and takes ownership of {@code readingsById}. */
  synchronized void replaceReadings(Map<String, ReadingQueue> readingsById) {
    if (!isClosed()) {
      unwrittenReadings = readingsById;
      replacesFile = true;
      scheduleWrite();
    }
  }

  synchronized List<String> takeFailures() {
    List<String> taken = List.copyOf(failures);
    failures.clear();
    return taken;
  }

  @Override
  public void syncReadings() throws IOException {
    synchronized (file) {
      Map<String, ReadingQueue> readings;
      boolean isReplacement;
      synchronized (this) {
        readings = unwrittenReadings;
        isReplacement = replacesFile;
        unwrittenReadings = new LinkedHashMap<>();
        replacesFile = false;
        isWriteScheduled = false;
      }
      try {
        if (isReplacement) {
          file.replaceReadings(readings);
        } else if (!readings.isEmpty()) {
          file.appendReadings(readings);
        }
        hasWriteFailed = false;
      } catch (IOException e) {
        requeueReadings(readings, isReplacement, e);
        throw e;
      }
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      if (isClosed()) {
        return;
      }
      writer.shutdown();
    }
    writer.close();
    try (lockChannel) {
      syncReadings();
    } finally {
      OPEN_DIRECTORIES.remove(directory);
    }
  }

  private boolean isClosed() {
    return writer.isShutdown();
  }

  private void scheduleWrite() {
    if (!isWriteScheduled) {
      isWriteScheduled = true;
      // requeueReadings records a failure.
      var _ =
          writer.submit(
              () -> {
                syncReadings();
                return null;
              });
    }
  }

  /** Adds the readings of a failed write to the next one, unless that replaces them. */
  private synchronized void requeueReadings(
      Map<String, ReadingQueue> readings, boolean isReplacement, IOException cause) {
    if (!replacesFile) {
      unwrittenReadings.forEach(
          (id, later) -> later.copyReadings(readings.computeIfAbsent(id, _ -> new ReadingQueue())));
      unwrittenReadings = readings;
      replacesFile = isReplacement;
    }
    if (!hasWriteFailed) {
      hasWriteFailed = true;
      failures.add(
          "cannot write %s, so new readings are only in memory until a write succeeds: %s"
              .formatted(file.getPath(), cause));
    }
  }
}
