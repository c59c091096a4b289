package com.rubicell.dispatch.delivery;

/**
 * The instructions for one region that a gateway has been told of but has not applied.
 *
 * <p>The gateway pauses the region until it applies them. So that frequent instructions or a slow
 * commit cannot stop delivery, a pause is never extended, and is followed by as much time without
 * one. An instruction that gets no pause passes the barrier once the gateway has applied it.
 */
final class RegionFence {
  private static final long NO_INDEX = 0;

  private long announcedIndex = NO_INDEX;
  private long pausedUntilIndex = NO_INDEX;
  private long pauseStartMillis;
  private long nextPauseMillis;

  /** Returns whether the region's current setpoints must not be sent. */
  boolean isPaused() {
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

  void addAnnouncement(long entryIndex, long nowMillis) {
    announcedIndex = entryIndex;
    if (!isPaused() && nowMillis >= nextPauseMillis) {
      pausedUntilIndex = entryIndex;
      pauseStartMillis = nowMillis;
    }
  }

  /** Removes the announcements up to {@code entryIndex}, which are applied or can never commit. */
  void removeAnnouncements(long entryIndex, long nowMillis) {
    if (announcedIndex <= entryIndex) {
      announcedIndex = NO_INDEX;
    }
    if (isPaused() && pausedUntilIndex <= entryIndex) {
      pausedUntilIndex = NO_INDEX;
      nextPauseMillis = 2 * nowMillis - pauseStartMillis;
    }
  }
}
