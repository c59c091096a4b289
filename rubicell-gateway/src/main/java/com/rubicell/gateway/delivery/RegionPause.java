package com.rubicell.gateway.delivery;

/**
 * The instructions for one region that a gateway has been told of but has not applied.
 *
 * <p>The gateway pauses the region until it applies them. So that frequent instructions or a slow
 * commit cannot stop delivery, pauses spend a credit that only time without one restores. An
 * instruction that gets no pause passes the barrier once the gateway has applied it.
 */
public final class RegionPause {
  private static final long NO_INDEX = 0;

  /** Covers a fleet-wide instruction and those that queue behind it; see journal/barrier.md. */
  private static final int MAX_CREDIT_MILLIS = 50;

  private long announcedIndex = NO_INDEX;
  private long pausedUntilIndex = NO_INDEX;
  private long creditMillis = MAX_CREDIT_MILLIS;
  private long updateMillis;

  /** Returns whether the region's current setpoints must not be sent. */
  public boolean isPaused() {
    return pausedUntilIndex != NO_INDEX;
  }

  /** Returns whether an instruction that is not yet applied supersedes the current setpoints. */
  boolean hasAnnouncement() {
    return announcedIndex != NO_INDEX;
  }

  /**
   * Returns whether the gateway may still send setpoints that an announced instruction supersedes.
   */
  boolean maySendSuperseded() {
    return announcedIndex > pausedUntilIndex;
  }

  /** Returns the entry that must be applied before the next setpoint is sent, or 0. */
  long getPausedUntilIndex() {
    return pausedUntilIndex;
  }

  public void addAnnouncement(long entryIndex, long nowMillis) {
    announcedIndex = entryIndex;
    updateCredit(nowMillis);
    if (creditMillis > 0) {
      pausedUntilIndex = entryIndex;
    }
  }

  /** Removes the announcements up to {@code entryIndex}, which are applied or can never commit. */
  public void removeAnnouncements(long entryIndex, long nowMillis) {
    if (announcedIndex <= entryIndex) {
      announcedIndex = NO_INDEX;
    }
    if (isPaused() && pausedUntilIndex <= entryIndex) {
      updateCredit(nowMillis);
      pausedUntilIndex = NO_INDEX;
    }
  }

  private void updateCredit(long nowMillis) {
    long elapsedMillis = nowMillis - updateMillis;
    updateMillis = nowMillis;
    creditMillis =
        Math.min(MAX_CREDIT_MILLIS, creditMillis + (isPaused() ? -elapsedMillis : elapsedMillis));
  }
}
