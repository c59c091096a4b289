package com.rubicell.node.memory;

import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Environment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The disk of a node in a {@link MemoryCluster}. Nothing on it is durable. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps an array from offset 0.
public final class MemoryDisk implements Disk {
  private static final long TASK_LATENCY_NANOS = 500_000;
  private static final ByteBuffer EMPTY_FILE = ByteBuffer.allocate(0);

  /** The limit of each buffer is the size of its file. */
  private final Map<String, ByteBuffer> files = new TreeMap<>();

  private final Environment environment;

  public MemoryDisk(Environment environment) {
    this.environment = environment;
  }

  @Override
  public <T> void submit(Disk.Queue queue, Supplier<T> task, Consumer<T> completion) {
    environment.schedule(TASK_LATENCY_NANOS, () -> completion.accept(task.get()));
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public long getSize(String name) {
    return files.getOrDefault(name, EMPTY_FILE).limit();
  }

  @Override
  public byte[] read(String name, long offset, int length) {
    ByteBuffer file = files.getOrDefault(name, EMPTY_FILE);
    return Arrays.copyOfRange(
        file.array(),
        (int) Math.min(offset, file.limit()),
        (int) Math.min(offset + length, file.limit()));
  }

  @Override
  public void write(String name, long offset, List<byte[]> buffers) {
    int size =
        Math.toIntExact(
            Math.max(
                getSize(name), offset + buffers.stream().mapToLong(buffer -> buffer.length).sum()));
    byte[] bytes = files.getOrDefault(name, EMPTY_FILE).array();
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
    }
    ByteBuffer file = ByteBuffer.wrap(bytes, 0, size).position((int) offset);
    buffers.forEach(file::put);
    files.put(name, file);
  }

  @Override
  public void truncate(String name, long size) {
    files.put(name, ByteBuffer.wrap(read(name, 0, Math.toIntExact(size))));
  }

  @Override
  public void rename(String sourceName, String targetName) {
    files.put(
        targetName,
        Objects.requireNonNull(files.remove(sourceName), sourceName + " does not exist"));
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void sync(String name) {}

  @Override
  public void syncDirectory() {}

  @Override
  public long getFreeBytes() {
    return 1L << 40;
  }
}
