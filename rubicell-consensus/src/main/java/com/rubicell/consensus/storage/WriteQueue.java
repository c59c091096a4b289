package com.rubicell.consensus.storage;

import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Group commit. One batch of operations is on the disk at a time, and the operations added
 * meanwhile form the next batch. Operations become durable in the order in which they were added.
 */
final class WriteQueue {
  private final Environment environment;
  private final Disk disk;
  private final SegmentWriter writer;
  private final Runnable batchListener;
  private List<Consumer<SegmentWriter>> operations = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();

  /** Whether a batch is scheduled or on the disk. */
  private boolean busy;

  /** Creates a queue that runs {@code batchListener} after the callbacks of each batch. */
  WriteQueue(Environment environment, Disk disk, Runnable batchListener) {
    this.environment = environment;
    this.disk = disk;
    this.writer = new SegmentWriter(disk);
    this.batchListener = batchListener;
  }

  /** Adds an operation, which runs off the node thread. */
  void addOperation(Consumer<SegmentWriter> operation) {
    operations.add(operation);
    scheduleBatch();
  }

  /**
   * Removes {@code operation} if it is the last one and has not started; returns whether it was.
   */
  boolean cancelIfLast(Consumer<SegmentWriter> operation) {
    return !operations.isEmpty()
        && operations.getLast().equals(operation)
        && operations.remove(operation);
  }

  /** Runs {@code callback} after the current input, once every earlier operation is durable. */
  void runWhenDurable(Runnable callback) {
    callbacks.add(callback);
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (!busy) {
      busy = true;
      environment.execute(this::submitBatch);
    }
  }

  private void submitBatch() {
    List<Consumer<SegmentWriter>> batchOperations = operations;
    List<Runnable> batchCallbacks = callbacks;
    operations = new ArrayList<>();
    callbacks = new ArrayList<>();
    disk.execute(
        Disk.Queue.WRITE,
        () -> {
          batchOperations.forEach(operation -> operation.accept(writer));
          writer.flush();
        },
        () -> {
          busy = !operations.isEmpty() || !callbacks.isEmpty();
          if (busy) {
            submitBatch();
          }
          batchCallbacks.forEach(Runnable::run);
          batchListener.run();
        });
  }
}
