package com.rubicell.model.dispatch;

/**
 * Divides every power limit of a zone among its batteries, in fractions of {@link #WHOLE}. It
 * replaces the zone's earlier shares. A battery that is not listed, or is not in the region, has
 * none.
 *
 * @param batteryIndexes in ascending order
 */
public record ZoneShares(
    String zoneId, int regionIndex, int[] batteryIndexes, long[] exportShares, long[] importShares)
    implements DispatchEntry {
  private static final int FRACTION_BITS = 56;
  public static final long WHOLE = 1L << FRACTION_BITS;

  public ZoneShares {
    Fields.requireIdentifier("zone_id", zoneId);
    requireValidShares("exportShares", exportShares, batteryIndexes.length);
    requireValidShares("importShares", importShares, batteryIndexes.length);
  }

  /**
   * Returns a share of a limit. Adding one unit makes {@code floor(watts x WHOLE / limitWatts)}
   * give {@code watts} exactly. Over 2^24 batteries and 2^30 W, those units sum to less than 1 W,
   * so the results still sum to at most the limit.
   */
  public static int computeWatts(long share, int limitWatts) {
    return (int) Math.multiplyHigh((long) limitWatts << (Long.SIZE - FRACTION_BITS), share + 1);
  }

  private static void requireValidShares(String name, long[] shares, int batteryCount) {
    Fields.requireEqual(name + ".length", shares.length, batteryCount);
    long freeShare = WHOLE;
    for (long share : shares) {
      Fields.requireRange(name, share, 0, freeShare);
      freeShare -= share;
    }
  }
}
