package com.rubicell.journal.disk;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One flat directory of files, with the durability rules of POSIX: content is durable after {@link
 * #sync}, and a creation, rename or deletion after {@link #syncDirectory}.
 *
 * <p>File operations block, so a running node calls them only inside {@link #submit}. A failed
 * operation throws {@link java.io.UncheckedIOException}, which stops the node.
 */
public interface Disk {
  /** The tasks of one queue run in order. Different queues run concurrently. */
  enum Queue {
    /** Log and metadata writes, which commits wait for. */
    WRITE,
    /** Reads for followers and subscribers. */
    READ,
    /** Searches for duplicates, which uploads of old readings wait for. */
    SEARCH,
    /** Snapshot writes and other work that nothing waits for. */
    BACKGROUND
  }

  /** Runs {@code task} off the node thread, then {@code completion} on the node thread. */
  <T> void submit(Queue queue, Supplier<T> task, Consumer<T> completion);

  /** Runs a {@code task} that has no result, then {@code completion} on the node thread. */
  default void execute(Queue queue, Runnable task, Runnable completion) {
    submit(
        queue,
        () -> {
          task.run();
          return completion;
        },
        Runnable::run);
  }

  /** Returns the file names in ascending order. */
  List<String> listFiles();

  /** Returns the size of the file in bytes, or 0 if it does not exist. */
  long getSize(String name);

  /** Reads {@code length} bytes; fewer at the end of the file, and none if it does not exist. */
  byte[] read(String name, long offset, int length);

  /** As {@link #read}, but from the medium and not from a cache, so that damage there shows. */
  default byte[] readUncached(String name, long offset, int length) {
    return read(name, offset, length);
  }

  /** Writes {@code buffers} consecutively from {@code offset}, creating the file if necessary. */
  void write(String name, long offset, List<byte[]> buffers);

  /** Writes and syncs. Faster than the two calls when it is repeated for one file. */
  default void writeDurably(String name, long offset, List<byte[]> buffers) {
    write(name, offset, buffers);
    sync(name);
  }

  /** Reduces the file to {@code size} bytes. */
  void truncate(String name, long size);

  /** Makes the content and size of the file durable. */
  void sync(String name);

  /** Atomically replaces {@code targetName} with {@code sourceName}. */
  void rename(String sourceName, String targetName);

  /** Deletes the file if it exists. */
  void delete(String name);

  /** Makes every earlier creation, rename and deletion durable. */
  void syncDirectory();

  /** Returns the space available for new data. */
  long getFreeBytes();
}
