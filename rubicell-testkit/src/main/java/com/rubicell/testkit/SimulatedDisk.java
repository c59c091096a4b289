package com.rubicell.testkit;

import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory {@link Disk} that outlives its node's processes and can tear, corrupt and lose
 * bytes. Call {@link #attach} before each start. To wipe a disk, use a new one; to roll one back,
 * use an earlier {@link #copyImage}.
 */
public final class SimulatedDisk implements Disk {
  private static final int UNLIMITED_OPERATIONS = -1;

  /** Ends a task at the file operation during which its process crashes. */
  private static final class TaskInterruption extends RuntimeException {
    TaskInterruption() {
      super(null, null, false, false);
    }
  }

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<Queue, ArrayDeque<Supplier<Runnable>>> tasksByQueue =
      new EnumMap<>(Queue.class);
  private Map<String, SimulatedFile> files = new TreeMap<>();
  private final NavigableMap<String, SimulatedFile> durableFiles = new TreeMap<>();

  /** The names that may differ between {@code files} and {@code durableFiles}. */
  private final Set<String> unsyncedNames = new TreeSet<>();

  private final Map<String, Long> unreadableOffsetByName = new TreeMap<>();
  private @Nullable Environment environment;
  private long minLatencyNanos = 100_000;
  private long maxLatencyNanos = 1_000_000;
  private long freeBytes = 1L << 40;
  private boolean nextSyncFails;
  private int remainingOperationCount = UNLIMITED_OPERATIONS;

  public SimulatedDisk(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.getRandom().split();
  }

  /**
   * Connects the disk to a new process. The previous one's unsynced writes stay in the page cache.
   */
  public void attach(Environment newEnvironment) {
    interruptTasks();
    nextSyncFails = false;
    environment = newEnvironment;
  }

  /**
   * Keeps a random subset of the unsynced sectors and directory changes. Crash the process first.
   */
  public void losePower() {
    interruptTasks();
    double probability = random.nextInt(4) / 3.0;
    BooleanSupplier persists = () -> random.nextDouble() < probability;
    Set<String> names = new TreeSet<>(files.keySet());
    names.addAll(durableFiles.keySet());
    Map<String, SimulatedFile> survivingFiles = new TreeMap<>();
    for (String name : names) {
      SimulatedFile file = (persists.getAsBoolean() ? files : durableFiles).get(name);
      if (file != null) {
        file.writeBack(persists);
        survivingFiles.put(name, file.copyDurableContent());
      }
    }
    files = survivingFiles;
    unsyncedNames.addAll(names);
    syncDirectory();
  }

  /** Returns a new disk with the content that is durable now. */
  public SimulatedDisk copyImage() {
    return copyImage(List.of(""));
  }

  /** As {@link #copyImage()}, with only the files whose name has one of {@code prefixes}. */
  public SimulatedDisk copyImage(List<String> prefixes) {
    SimulatedDisk image = new SimulatedDisk(simulation);
    for (String prefix : prefixes) {
      durableFiles
          .subMap(prefix, prefix + Character.MAX_VALUE)
          .forEach((name, file) -> image.files.put(name, file.copyDurableContent()));
    }
    image.durableFiles.putAll(image.files);
    return image;
  }

  /**
   * Flips a random bit of a random file whose name has {@code prefix}; returns false if none has.
   */
  public boolean corruptRandomBit(String prefix) {
    List<String> names =
        listFiles().stream().filter(name -> name.startsWith(prefix) && getSize(name) > 0).toList();
    if (!names.isEmpty()) {
      String name = names.get(random.nextInt(names.size()));
      corruptByte(name, random.nextInt(getFile(name).getSize()));
    }
    return !names.isEmpty();
  }

  /** Flips a random bit of the byte at {@code offset}. */
  public void corruptByte(String name, int offset) {
    getFile(name).flipBit(offset, random.nextInt(Byte.SIZE));
  }

  /** Fails every read that includes {@code offset}, until that byte or the file is replaced. */
  public void failReadsAt(String name, long offset) {
    unreadableOffsetByName.put(name, offset);
  }

  private boolean isUnreadable(String name, long offset, int length) {
    long unreadableOffset = unreadableOffsetByName.getOrDefault(name, -1L);
    return unreadableOffset >= offset && unreadableOffset < offset + length;
  }

  /** Makes this process's next fsync fail and, as Linux does, mark the unwritten pages clean. */
  public void failNextSync() {
    nextSyncFails = true;
  }

  /** Sets the free space that the disk reports. At 0, a task's write that extends a file fails. */
  public void setFreeBytes(long byteCount) {
    freeBytes = byteCount;
  }

  /** Sets the range of the time that one task takes. */
  public void setLatency(Duration minimum, Duration maximum) {
    minLatencyNanos = minimum.toNanos();
    maxLatencyNanos = maximum.toNanos();
  }

  @Override
  public <T> void submit(Queue queue, Supplier<T> task, Consumer<T> completion) {
    ArrayDeque<Supplier<Runnable>> tasks =
        tasksByQueue.computeIfAbsent(queue, _ -> new ArrayDeque<>());
    tasks.add(
        () -> {
          T result = task.get();
          return () -> completion.accept(result);
        });
    if (tasks.size() == 1) {
      scheduleFirstTask(tasks);
    }
  }

  private void scheduleFirstTask(ArrayDeque<Supplier<Runnable>> tasks) {
    Objects.requireNonNull(environment, "the disk is not attached")
        .schedule(
            random.nextLong(minLatencyNanos, maxLatencyNanos + 1),
            () -> {
              Runnable completion = tasks.getFirst().get();
              tasks.removeFirst();
              if (!tasks.isEmpty()) {
                scheduleFirstTask(tasks);
              }
              completion.run();
            });
  }

  /** Runs a random number of the file operations of each task that was in progress. */
  private void interruptTasks() {
    List<Supplier<Runnable>> runningTasks =
        tasksByQueue.values().stream().flatMap(tasks -> tasks.stream().limit(1)).toList();
    tasksByQueue.clear();
    nextSyncFails = false;
    for (Supplier<Runnable> task : runningTasks) {
      remainingOperationCount = random.nextInt(random.nextBoolean() ? 3 : 10);
      try {
        var _ = task.get();
      } catch (TaskInterruption expected) {
        // The remaining operations never happen.
      }
    }
    remainingOperationCount = UNLIMITED_OPERATIONS;
  }

  private void countOperation() {
    if (remainingOperationCount == 0) {
      throw new TaskInterruption();
    }
    if (remainingOperationCount > 0) {
      remainingOperationCount--;
    }
  }

  /** The exception stops the process, so no task continues. */
  private UncheckedIOException createFailure(String message) {
    tasksByQueue.clear();
    return new UncheckedIOException(new IOException(message));
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public long getSize(String name) {
    return files.containsKey(name) ? getFile(name).getSize() : 0;
  }

  @Override
  public byte[] read(String name, long offset, int length) {
    if (files.containsKey(name) && isUnreadable(name, offset, length)) {
      throw new UncheckedIOException(new IOException("cannot read " + name));
    }
    return files.containsKey(name) ? getFile(name).read(offset, length) : new byte[0];
  }

  @Override
  public void write(String name, long offset, List<byte[]> buffers) {
    countOperation();
    SimulatedFile file = files.computeIfAbsent(name, _ -> new SimulatedFile());
    unsyncedNames.add(name);
    int position = Math.toIntExact(offset);
    for (byte[] buffer : buffers) {
      if (freeBytes == 0 && !tasksByQueue.isEmpty() && position + buffer.length > file.getSize()) {
        throw createFailure("no space left on device for " + name);
      }
      if (isUnreadable(name, position, buffer.length)) {
        unreadableOffsetByName.remove(name);
      }
      file.write(position, buffer);
      position += buffer.length;
    }
  }

  @Override
  public void truncate(String name, long size) {
    countOperation();
    getFile(name).truncate(Math.toIntExact(size));
  }

  @Override
  public void sync(String name) {
    countOperation();
    getFile(name).writeBack(() -> !nextSyncFails || random.nextBoolean());
    if (nextSyncFails) {
      nextSyncFails = false;
      throw createFailure("fsync of " + name + " failed");
    }
  }

  @Override
  public void rename(String sourceName, String targetName) {
    countOperation();
    files.put(targetName, getFile(sourceName));
    files.remove(sourceName);
    unreadableOffsetByName.remove(targetName);
    unsyncedNames.add(sourceName);
    unsyncedNames.add(targetName);
  }

  @Override
  public void delete(String name) {
    countOperation();
    files.remove(name);
    unsyncedNames.add(name);
  }

  @Override
  public void syncDirectory() {
    countOperation();
    unsyncedNames.forEach(name -> durableFiles.compute(name, (_, _) -> files.get(name)));
    unsyncedNames.clear();
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  private SimulatedFile getFile(String name) {
    return Objects.requireNonNull(files.get(name), () -> "file " + name + " does not exist");
  }
}
