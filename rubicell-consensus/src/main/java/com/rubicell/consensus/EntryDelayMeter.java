package com.rubicell.consensus;

/**
 * Measures, on a follower, how long entries arrive after the heartbeat that announced them. That is
 * their time in the leader's queue, which no small probe and no slow disk shows.
 */
final class EntryDelayMeter {
  private static final long SAMPLE_LIFETIME_NANOS = 2_000_000_000;

  /** The announced entry that has not arrived, or 0. */
  private long awaitedIndex;

  private long lastAnnouncedIndex;
  private long announceNanos;
  private long arrivalNanos;
  private long lastDelayNanos;
  private long previousDelayNanos;

  void recordHeartbeat(long announcedIndex, long receivedIndex, long nowNanos) {

    if (awaitedIndex != 0 && receivedIndex >= awaitedIndex) {
      previousDelayNanos =
          announceNanos - arrivalNanos < SAMPLE_LIFETIME_NANOS ? lastDelayNanos : 0;
      lastDelayNanos = nowNanos - announceNanos;
      arrivalNanos = nowNanos;
      awaitedIndex = 0;
    } else if (awaitedIndex == 0
        && announcedIndex > lastAnnouncedIndex
        && receivedIndex >= announcedIndex) {
      lastDelayNanos = 0;
    }
    lastAnnouncedIndex = announcedIndex;
    if (awaitedIndex == 0 && receivedIndex < announcedIndex) {
      awaitedIndex = announcedIndex;
      announceNanos = nowNanos;
    }
  }

  /**
   * Returns the present delay, or the lesser of the last two, so that one large entry does not
   * count.
   */
  int getDelayMillis(long nowNanos) {
    long presentNanos = awaitedIndex == 0 ? 0 : nowNanos - announceNanos;
    long recentNanos =
        nowNanos - arrivalNanos < SAMPLE_LIFETIME_NANOS
            ? Math.min(lastDelayNanos, previousDelayNanos)
            : 0;
    return Math.clamp(Math.max(presentNanos, recentNanos) / 1_000_000, 0, Integer.MAX_VALUE);
  }
}
