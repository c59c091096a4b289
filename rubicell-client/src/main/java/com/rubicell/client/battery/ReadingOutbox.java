package com.rubicell.client.battery;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Where a {@link BatteryClient} keeps its unacknowledged readings across a restart. Close it after
 * its client.
 */
public sealed interface ReadingOutbox extends AutoCloseable
    permits DirectoryOutbox, ReadingOutbox.MemoryOnly {
  /**
   * Opens the outbox in {@code directory}, which it creates if necessary. One client may use it.
   *
   * @throws IOException if it cannot be read or written, or is already open
   */
  static ReadingOutbox openDirectory(Path directory) throws IOException {
    return new DirectoryOutbox(directory);
  }

  /**
   * Returns an outbox that stores nothing. A restart then loses every unacknowledged reading that
   * the application has not stored itself.
   */
  static ReadingOutbox useMemoryOnly() {
    return MemoryOnly.INSTANCE;
  }

  /**
   * Blocks until every reading that the client has taken is on the disk. Writes start by
   * themselves, so this is only for a caller that is about to delete its own copy. Do not call it
   * on the event loop.
   */
  void syncReadings() throws IOException;

  /** Calls {@link #syncReadings}, and releases the directory. */
  @Override
  void close() throws IOException;

  /** The result of {@link #useMemoryOnly}. */
  enum MemoryOnly implements ReadingOutbox {
    INSTANCE;

    @Override
    public void syncReadings() {
      throw new UnsupportedOperationException("a memory-only outbox cannot sync readings");
    }

    @Override
    public void close() {}
  }
}
