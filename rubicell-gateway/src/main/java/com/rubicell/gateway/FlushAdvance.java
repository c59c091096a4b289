package com.rubicell.gateway;

/**
 * How much earlier than their deadlines deferred writes are queued. Earlier writes share fewer
 * packets, so this is zero until the queue's delay endangers the deadlines. See {@code
 * journal/reading-acknowledgements.md}.
 */
final class FlushAdvance {
  private static final int TOLERATED_DELAY_MILLIS = 80;
  private static final int MAX_ADVANCE_MILLIS = 400;
  private static final int DECAY_MILLIS_PER_TICK = 1;

  private long advanceMillis;

  /** Call it on each tick, with the age of the oldest queued write. */
  void recordQueueDelay(long delayMillis) {
    advanceMillis =
        Math.clamp(
            Math.max(
                advanceMillis - DECAY_MILLIS_PER_TICK, 2 * (delayMillis - TOLERATED_DELAY_MILLIS)),
            0,
            MAX_ADVANCE_MILLIS);
  }

  long getMillis() {
    return advanceMillis;
  }
}
