package com.rubicell.settler;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [settler]} table.
 *
 * @param replayThreads the threads that replay one period
 * @param retainedSeals the number of archived seals whose files stay on the local disk
 * @param archiveCheckMibS the average rate at which the archive is read back, in MiB/s
 */
public record SettlerConfiguration(
    @Nullable Integer replayThreads,
    @Nullable Integer retainedSeals,
    @Nullable Integer archiveCheckMibS) {
  public static final String TABLE_NAME = "settler";

  /** The longest settlement day, so that routine corrections do not depend on the archive. */
  private static final int DEFAULT_RETAINED_SEALS = 50;

  private static final int MAX_DEFAULT_THREADS = 8;

  /** Three settlers then check a day of 180,000 batteries, 40 GB, every two hours. */
  private static final int DEFAULT_ARCHIVE_CHECK_MIB_S = 4;

  public SettlerConfiguration {
    if (replayThreads != null && (replayThreads < 1 || replayThreads > 256)) {
      throw new IllegalArgumentException(
          "replay_threads must be from 1 to 256, but was " + replayThreads);
    }
    if (archiveCheckMibS != null && archiveCheckMibS < 1) {
      throw new IllegalArgumentException(
          "archive_check_mib_s must be at least 1, but was " + archiveCheckMibS);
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

  long getArchiveCheckBytesPerSecond() {
    return (long) Objects.requireNonNullElse(archiveCheckMibS, DEFAULT_ARCHIVE_CHECK_MIB_S) << 20;
  }

  int getRetainedSealCount() {
    return Objects.requireNonNullElse(retainedSeals, DEFAULT_RETAINED_SEALS);
  }
}
