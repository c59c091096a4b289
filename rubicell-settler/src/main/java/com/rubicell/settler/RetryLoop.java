package com.rubicell.settler;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a task on its own thread, whether it returns or fails, and reports the current failure.
 */
final class RetryLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryLoop.class);

  /**
   * A failing replay downloads its entries again, so repeated failures must not load the replicas.
   */
  private static final long MAX_BACKOFF_MILLIS = 16_000;

  /** One attempt. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final String name;
  private final Duration interval;
  private final Task task;
  private volatile Optional<String> lastFailure = Optional.empty();

  RetryLoop(String name, Duration interval, Task task) {
    this.name = name;
    this.interval = interval;
    this.task = task;
  }

  /**
   * Starts the thread, which ends when interrupted. {@code errorHandler} receives any {@link
   * Error}.
   */
  Thread startThread(Thread.UncaughtExceptionHandler errorHandler) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler(errorHandler)
        .start(this::repeatTask);
  }

  /** Returns the last failure, until an attempt succeeds. */
  Optional<String> findFailure() {
    return lastFailure;
  }

  /** Reports the success of a task that does not return while it works. */
  void clearFailure() {
    lastFailure = Optional.empty();
  }

  private void repeatTask() {
    try {
      long delayMillis = 0;
      while (true) {
        attemptTask();
        delayMillis =
            lastFailure.isPresent()
                ? Math.clamp(2 * delayMillis, interval.toMillis(), MAX_BACKOFF_MILLIS)
                : interval.toMillis();
        Thread.sleep(delayMillis);
      }
    } catch (InterruptedException _) {
      LOGGER.debug("{} stopped", name);
    }
  }

  private void attemptTask() throws InterruptedException {
    try {
      task.run();
      clearFailure();
    } catch (IOException | RuntimeException e) {
      // The message of a FileSystemException can be only a path.
      String message =
          e instanceof FileSystemException
              ? e.toString()
              : Objects.requireNonNullElse(e.getMessage(), e.toString());
      if (!Thread.currentThread().isInterrupted() && !findFailure().equals(Optional.of(message))) {
        LOGGER.warn("{} failed and will be retried", name, e);
      }
      lastFailure = Optional.of(message);
    }
  }
}
