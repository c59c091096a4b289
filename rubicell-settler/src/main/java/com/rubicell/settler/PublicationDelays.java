package com.rubicell.settler;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/** The times from a seal's entry until a quorum has signed a revision 0 of it. Thread-safe. */
final class PublicationDelays {
  private static final int MAX_RECENT_COUNT = 48;

  private final Timer timer;
  private final LongSupplier wallClockMillis;
  private final Deque<Long> recentMillis = new ArrayDeque<>();

  PublicationDelays(Timer timer, LongSupplier wallClockMillis) {
    this.wallClockMillis = wallClockMillis;
    this.timer = timer;
  }

  synchronized void recordPublication(long sealTimeMillis) {
    long delayMillis = Math.max(0, wallClockMillis.getAsLong() - sealTimeMillis);
    timer.record(Duration.ofMillis(delayMillis));
    recentMillis.addLast(delayMillis);
    if (recentMillis.size() > MAX_RECENT_COUNT) {
      recentMillis.removeFirst();
    }
  }

  synchronized List<Long> listRecentMillis() {
    return List.copyOf(recentMillis);
  }
}
