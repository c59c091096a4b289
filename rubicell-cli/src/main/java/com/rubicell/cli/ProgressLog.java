package com.rubicell.cli;

import java.util.Locale;
import java.util.function.Consumer;

/** Prints the phases of a long command to standard error, with the elapsed time. */
final class ProgressLog implements Consumer<String> {
  private final long startNanos = System.nanoTime();

  @Override
  public void accept(String message) {
    System.err.println(
        String.format(
            Locale.ROOT, "[%5.1f s] %s", (System.nanoTime() - startNanos) / 1e9, message));
  }
}
