package com.rubicell.settler;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [settler]} table.
 *
 * @param replayThreads the threads that replay one period
 * @param retainedSeals the number of archived seals whose files stay on the local disk
 */
public record SettlerConfiguration(
    @Nullable Integer replayThreads, @Nullable Integer retainedSeals) {
  public static final String TABLE_NAME = "settler";

  /** The longest settlement day, so that routine corrections do not depend on the archive. */
  private static final int DEFAULT_RETAINED_SEALS = 50;

  private static final int MAX_DEFAULT_THREADS = 8;

  public SettlerConfiguration {
    if (replayThreads != null && (replayThreads < 1 || replayThreads > 256)) {
      throw new IllegalArgumentException(
          "replay_threads must be from 1 to 256, but was " + replayThreads);
    }
    if (retainedSeals != null && retainedSeals < 0) {
      throw new IllegalArgumentException(
          "retained_seals must not be negative, but was " + retainedSeals);
    }
  }

  int getReplayThreadCount() {
    return Objects.requireNonNullElse(
        replayThreads, Math.min(MAX_DEFAULT_THREADS, Runtime.getRuntime().availableProcessors()));
  }

  int getRetainedSealCount() {
    return Objects.requireNonNullElse(retainedSeals, DEFAULT_RETAINED_SEALS);
  }
}
