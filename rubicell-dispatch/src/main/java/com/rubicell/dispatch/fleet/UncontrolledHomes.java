package com.rubicell.dispatch.fleet;

/**
 * The batteries of a region that take no setpoint, because they are unavailable, excluded or opted
 * out. Their output still counts towards the region's level.
 *
 * @param ownUseWatts the sum of their known own use
 * @param homeCount all the region's batteries that are connected or have a known own use
 * @param offlineWatts the sum of the last own use of the offline batteries that it leaves out
 */
public record UncontrolledHomes(long ownUseWatts, int count, int homeCount, long offlineWatts) {
  /** Returns their part of a power that all the region's homes are assumed to share equally. */
  public long computeShareWatts(long watts) {
    return count == 0
        ? 0
        : Long.signum(watts) * Proportions.scaleValue(Math.abs(watts), count, homeCount);
  }
}
