package com.rubicell.node.storage;

import com.rubicell.journal.disk.Disk;
import com.rubicell.transport.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link Disk}: a directory, and one thread per queue. Only the last file of {@link
 * #writeDurably} stays open, which saves a commit 0.2 ms (journal/commit-latency.md).
 */
public final class FileDisk implements Disk, AutoCloseable {
  /** Bounds the native memory that a transfer to or from the heap needs. */
  private static final int TRANSFER_BYTES = 1 << 20;

  private static final ThreadLocal<ByteBuffer> WRITE_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(TRANSFER_BYTES));

  private final Path directory;
  private final Executor nodeExecutor;
  private final Map<Queue, ExecutorService> executors = new EnumMap<>(Queue.class);

  private final AtomicReference<String> openName = new AtomicReference<>("");
  private @Nullable FileChannel openChannel;

  /** Creates a disk that passes completions and failures to {@code nodeExecutor}. */
  public FileDisk(Path directory, Executor nodeExecutor) {
    this.directory = directory;
    this.nodeExecutor = nodeExecutor;
    for (Queue queue : Queue.values()) {
      String threadName = "disk-" + queue.name().toLowerCase(Locale.ROOT);
      executors.put(
          queue,
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().name(threadName).daemon().factory()));
    }
  }

  @Override
  public <T> void submit(Queue queue, Supplier<T> task, Consumer<T> completion) {
    ExecutorService executor = Objects.requireNonNull(executors.get(queue));
    executor.execute(
        () -> {
          try {
            T result = task.get();
            runOnNodeThread(() -> completion.accept(result));
          } catch (RuntimeException | Error e) {
            // After a failed fsync the kernel may report the next one as successful, so nothing is
            // retried.
            runOnNodeThread(
                () -> {
                  throw e;
                });
            executor.shutdownNow();
          }
        });
  }

  private void runOnNodeThread(Runnable task) {
    try {
      nodeExecutor.execute(task);
    } catch (RejectedExecutionException expected) {
      // The node has stopped, so nothing waits for the result.
    }
  }

  @Override
  public List<String> listFiles() {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    } catch (IOException e) {
      throw createFailure("list", "", e);
    }
  }

  @Override
  public long getSize(String name) {
    return directory.resolve(name).toFile().length();
  }

  @Override
  public byte[] read(String name, long offset, int length) {
    try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
      byte[] bytes = new byte[Math.clamp(channel.size() - offset, 0, length)];
      int position = 0;
      while (position < bytes.length) {
        int byteCount =
            channel.read(
                ByteBuffer.wrap(bytes, position, Math.min(TRANSFER_BYTES, bytes.length - position)),
                offset + position);
        if (byteCount < 0) {
          return Arrays.copyOf(bytes, position);
        }
        position += byteCount;
      }
      return bytes;
    } catch (NoSuchFileException e) {
      invalidateOpenName(name); // A repair must create the file, and not write to a deleted one.
      return new byte[0];
    } catch (IOException e) {
      throw createFailure("read", name, e);
    }
  }

  @Override
  public byte[] readUncached(String name, long offset, int length) {
    PageCache.evictRange(directory.resolve(name), offset, length);
    return read(name, offset, length);
  }

  @Override
  public void write(String name, long offset, List<byte[]> buffers) {
    try (FileChannel channel = openForWriting(name)) {
      writeBuffers(channel, offset, buffers);
    } catch (IOException e) {
      throw createFailure("write", name, e);
    }
  }

  /** Only one thread at a time may call this. */
  @Override
  public void writeDurably(String name, long offset, List<byte[]> buffers) {
    try {
      if (openChannel == null || !name.equals(openName.get())) {
        closeOpenChannel();
        openName.set(name);
        openChannel = openForWriting(name);
      }
      writeBuffers(openChannel, offset, buffers);
      openChannel.force(false);
    } catch (IOException e) {
      throw createFailure("write and fsync", name, e);
    }
  }

  private void closeOpenChannel() throws IOException {
    if (openChannel != null) {
      openChannel.close();
    }
  }

  private void invalidateOpenName(String name) {
    openName.updateAndGet(current -> current.equals(name) ? "" : current);
  }

  private FileChannel openForWriting(String name) throws IOException {
    return FileChannel.open(
        directory.resolve(name), StandardOpenOption.WRITE, StandardOpenOption.CREATE);
  }

  private static void writeBuffers(FileChannel channel, long offset, List<byte[]> buffers)
      throws IOException {
    ByteBuffer transfer = WRITE_BUFFER.get().clear();
    long fileOffset = offset;
    for (byte[] buffer : buffers) {
      int position = 0;
      while (position < buffer.length) {
        int byteCount = Math.min(transfer.remaining(), buffer.length - position);
        transfer.put(buffer, position, byteCount);
        position += byteCount;
        if (!transfer.hasRemaining()) {
          fileOffset = drainBuffer(transfer, channel, fileOffset);
        }
      }
    }
    drainBuffer(transfer, channel, fileOffset);
  }

  private static long drainBuffer(ByteBuffer buffer, FileChannel channel, long offset)
      throws IOException {
    long endOffset = offset;
    buffer.flip();
    while (buffer.hasRemaining()) {
      endOffset += channel.write(buffer, endOffset);
    }
    buffer.clear();
    return endOffset;
  }

  @Override
  public void truncate(String name, long size) {
    try (FileChannel channel =
        FileChannel.open(directory.resolve(name), StandardOpenOption.WRITE)) {
      channel.truncate(size);
    } catch (IOException e) {
      throw createFailure("truncate", name, e);
    }
  }

  @Override
  public void sync(String name) {
    try (FileChannel channel =
        FileChannel.open(directory.resolve(name), StandardOpenOption.WRITE)) {
      channel.force(false);
    } catch (IOException e) {
      throw createFailure("fsync", name, e);
    }
  }

  @Override
  public void rename(String sourceName, String targetName) {
    try {
      Files.move(
          directory.resolve(sourceName),
          directory.resolve(targetName),
          StandardCopyOption.ATOMIC_MOVE);
      invalidateOpenName(sourceName);
      invalidateOpenName(targetName);
    } catch (IOException e) {
      throw createFailure("rename", sourceName, e);
    }
  }

  @Override
  public void delete(String name) {
    try {
      Files.deleteIfExists(directory.resolve(name));
      invalidateOpenName(name);
    } catch (IOException e) {
      throw createFailure("delete", name, e);
    }
  }

  @Override
  public void syncDirectory() {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    } catch (IOException e) {
      throw createFailure("fsync", "", e);
    }
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Waits for the submitted tasks and stops the threads. */
  @Override
  public void close() {
    executors.values().forEach(ExecutorService::close);
    try {
      closeOpenChannel();
    } catch (IOException e) {
      throw createFailure("close", String.valueOf(openName), e);
    }
  }

  private UncheckedIOException createFailure(String operation, String name, IOException cause) {
    return new UncheckedIOException(
        "cannot " + operation + " " + directory.resolve(name) + ": " + cause.getMessage(), cause);
  }
}
