package com.rubicell.client.operator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Discards the answers of machines from before a restore, whose journal no longer counts.
 * Thread-safe.
 */
final class EpochTracker {
  private final AtomicInteger highestEpoch = new AtomicInteger();

  /**
   * Returns {@code response}, whose {@code epochHeader} is null if a proxy wrote it.
   *
   * @throws UncheckedIOException if an earlier response had a higher epoch
   */
  ApiResponse checkEpoch(ApiResponse response, @Nullable CharSequence epochHeader) {
    if (epochHeader != null) {
      int epoch = Integer.parseInt(epochHeader.toString());
      int expectedEpoch = highestEpoch.accumulateAndGet(epoch, Math::max);
      if (epoch < expectedEpoch) {
        String message =
            "the api node has epoch "
                + epoch
                + ", but the cluster was restored as epoch "
                + expectedEpoch;
        throw new UncheckedIOException(message, new IOException(message));
      }
    }
    return response;
  }
}
