package com.rubicell.settler;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class RetryLoopTest {
  @Test
  void reportsAFailureDuringTheNextAttemptUntilItIsCleared() throws InterruptedException {
    var attempts = new CountDownLatch(2);
    var loop =
        new RetryLoop(
            "test",
            Duration.ofMillis(1),
            () -> {
              attempts.countDown();
              if (attempts.getCount() > 0) {
                throw new IOException("the first attempt failed");
              }
              Thread.sleep(Long.MAX_VALUE);
            });
    Thread thread = loop.startThread((_, _) -> {});
    try {
      attempts.await();
      assertEquals(Optional.of("the first attempt failed"), loop.findFailure());

      // RetryLoop has no injectable clock, and a slow archive's attempt can exceed one minute.
      Thread.sleep(Duration.ofSeconds(61));
      assertEquals(Optional.of("the first attempt failed"), loop.findFailure());

      loop.clearFailure();
      assertEquals(Optional.empty(), loop.findFailure());
    } finally {
      thread.interrupt();
    }
  }
}
