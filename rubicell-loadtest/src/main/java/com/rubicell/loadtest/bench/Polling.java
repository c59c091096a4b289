package com.rubicell.loadtest.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Repeats a query until it has a result. An {@link IOException} counts as no result yet. */
public final class Polling {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** A query whose result may not be available yet. */
  public interface Query<T> {
    Optional<T> fetchResult() throws IOException;
  }

  private Polling() {}

  public static <T> T waitForValue(String description, Query<T> query)
      throws IOException, InterruptedException {
    return waitForValue(description, DEFAULT_TIMEOUT, query);
  }

  /** Returns the first result, or throws an {@link IOException} that names {@code description}. */
  public static <T> T waitForValue(String description, Duration timeout, Query<T> query)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    String lastError = "";
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        Optional<T> result = query.fetchResult();
        if (result.isPresent()) {
          return result.get();
        }
      } catch (IOException e) {
        lastError = "; the last error was: " + e.getMessage();
      }
      Thread.sleep(INTERVAL);
    }
    throw new IOException(
        "timed out after " + timeout.toSeconds() + " s waiting for " + description + lastError);
  }
}
