package com.rubicell.dispatch.delivery.message;

/**
 * Sums over a region's batteries, from the latest reading of each. Export is positive.
 *
 * @param deliveredWatts the output of those whose reading names an instruction. A battery without a
 *     recent reading is assumed to deliver what it has confirmed.
 * @param uninstructedWatts the output of those whose reading names none
 * @param releasedWatts the part of that from batteries that have finished their last response
 * @param coarseReleasedCount those of them whose meters count whole watt-hours
 */
public record RegionOutput(
    long deliveredWatts,
    long uninstructedWatts,
    long releasedWatts,
    int coarseReleasedCount,
    Response response) {
  public static final int JOULES_PER_WATT_HOUR = 3_600;
  public static final RegionOutput ZERO = new RegionOutput(0, 0, 0, 0, Response.ZERO);

  /**
   * Sums over the batteries that have a recent reading, and follow a setpoint or still respond to
   * one.
   *
   * @param minCommandWatts with the next component, the range of the commands that the output may
   *     be a response to
   * @param overdueWatts the width of the ranges of batteries that are late to begin a response.
   *     They are not in the region's range.
   * @param slowWatts the magnitudes of the commands of batteries that are known to respond late
   * @param coarseMeterCount those whose meters count whole watt-hours
   * @param responseSeconds not a sum, but the longest time that one of them needs to respond
   */
  public record Response(
      long commandWatts,
      long outputWatts,
      long minCommandWatts,
      long maxCommandWatts,
      long overdueWatts,
      long slowWatts,
      int coarseMeterCount,
      int responseSeconds) {
    public static final Response ZERO = new Response(0, 0, 0, 0, 0, 0, 0, 0);

    Response add(Response other) {
      return new Response(
          commandWatts + other.commandWatts,
          outputWatts + other.outputWatts,
          minCommandWatts + other.minCommandWatts,
          maxCommandWatts + other.maxCommandWatts,
          overdueWatts + other.overdueWatts,
          slowWatts + other.slowWatts,
          coarseMeterCount + other.coarseMeterCount,
          Math.max(responseSeconds, other.responseSeconds));
    }
  }

  public RegionOutput add(RegionOutput other) {
    return new RegionOutput(
        deliveredWatts + other.deliveredWatts,
        uninstructedWatts + other.uninstructedWatts,
        releasedWatts + other.releasedWatts,
        coarseReleasedCount + other.coarseReleasedCount,
        response.add(other.response));
  }
}
