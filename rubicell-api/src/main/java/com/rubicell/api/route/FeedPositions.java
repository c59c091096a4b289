package com.rubicell.api.route;

import com.rubicell.api.ApiException;

/**
 * Converts between journal indexes and the event feed's {@code after} and {@code next_after}. They
 * are equal until a restore reuses indexes. Each such restore then starts a new range of positions.
 *
 * @param epoch the cluster's epoch
 * @param feedEpoch the epoch of the last such restore, or 1
 */
public record FeedPositions(int epoch, int feedEpoch) {
  /** The positions of a cluster that was never restored. */
  public static final FeedPositions INITIAL = new FeedPositions(1, 1);

  private static final long RANGE_SIZE = 1_000_000_000_000L;

  /** Keeps positions below 2^53, which JavaScript reads exactly. */
  private static final int RANGE_COUNT = 9000;

  long toPosition(long index) {
    return feedEpoch == 1 ? index : ((feedEpoch - 1) % RANGE_COUNT + 1) * RANGE_SIZE + index;
  }

  /** Throws {@link ApiException} for a position of an earlier range, except 0. */
  long toIndex(long position) {
    long firstPosition = toPosition(0);
    if (position > 0 && position < firstPosition) {
      throw new ApiException(
          410,
          "events_expired",
          "the restore to epoch "
              + feedEpoch
              + " may have lost events and reused their indexes, so omit after, or pass "
              + firstPosition
              + " plus an index of the restored journal; after was "
              + position);
    }
    return Math.max(0, position - firstPosition);
  }
}
