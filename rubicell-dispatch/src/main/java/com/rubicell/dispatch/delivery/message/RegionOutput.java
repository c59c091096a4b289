package com.rubicell.dispatch.delivery.message;

/**
 * Sums over a region's batteries, from the latest reading of each. Export is positive.
 *
 * @param deliveredWatts the output of those whose reading names an instruction. A battery without a
 *     recent reading is assumed to deliver what it has confirmed.
 * @param uninstructedWatts the output of those whose reading names none
 */
public record RegionOutput(
    long deliveredWatts,
    long uninstructedWatts,
    Homes homes,
    Unresponsive unresponsive,
    Response response) {
  public static final int JOULES_PER_WATT_HOUR = 3_600;
  public static final RegionOutput ZERO = ofDelivered(0);

  /**
   * Sums of the output that no setpoint asks for. A battery's home power is its output when it was
   * last released.
   *
   * @param releasedWatts the output of the released batteries, and of those at rest at 0 W. One
   *     that still responds to its release counts with its home power.
   * @param heldCount the batteries that are kept from serving their homes
   * @param displacedWatts the sum of their home powers
   * @param unknownCount those of them whose home power is unknown
   * @param knownWatts the sum of all known home powers, of held and released batteries
   * @param knownCount the batteries in that sum
   */
  public record Homes(
      long releasedWatts,
      int heldCount,
      long displacedWatts,
      int unknownCount,
      long knownWatts,
      int knownCount) {
    static final Homes ZERO = new Homes(0, 0, 0, 0, 0, 0);

    Homes add(Homes other, int sign) {
      return new Homes(
          releasedWatts + sign * other.releasedWatts,
          heldCount + sign * other.heldCount,
          displacedWatts + sign * other.displacedWatts,
          unknownCount + sign * other.unknownCount,
          knownWatts + sign * other.knownWatts,
          knownCount + sign * other.knownCount);
    }
  }

  /**
   * Sums over the batteries whose output has not moved in the time that most need, and that are not
   * yet reported as failed.
   */
  public record Unresponsive(long commandWatts, long outputWatts) {
    static final Unresponsive ZERO = new Unresponsive(0, 0);

    Unresponsive add(Unresponsive other, int sign) {
      return new Unresponsive(
          commandWatts + sign * other.commandWatts, outputWatts + sign * other.outputWatts);
    }
  }

  /**
   * Sums over the other batteries that have a recent reading, and follow a setpoint or still
   * respond to one.
   *
   * @param minCommandWatts with the next component, the range of the commands that the output may
   *     be a response to
   * @param overdueWatts the width of the ranges of batteries that are late, but may still respond.
   *     It includes unresponsive ones. They are not in the region's range.
   * @param lateCount those batteries, and the ones that are known to respond late
   * @param coarseMeterCount those whose meters count whole watt-hours
   * @param responseJoules the width of each battery's range, times the seconds that it needs to
   *     respond
   */
  public record Response(
      long commandWatts,
      long outputWatts,
      long minCommandWatts,
      long maxCommandWatts,
      long overdueWatts,
      int lateCount,
      int coarseMeterCount,
      long responseJoules) {
    static final Response ZERO = new Response(0, 0, 0, 0, 0, 0, 0, 0);

    Response add(Response other, int sign) {
      return new Response(
          commandWatts + sign * other.commandWatts,
          outputWatts + sign * other.outputWatts,
          minCommandWatts + sign * other.minCommandWatts,
          maxCommandWatts + sign * other.maxCommandWatts,
          overdueWatts + sign * other.overdueWatts,
          lateCount + sign * other.lateCount,
          coarseMeterCount + sign * other.coarseMeterCount,
          responseJoules + sign * other.responseJoules);
    }
  }

  /** Returns sums that are all 0, except {@code deliveredWatts}. */
  public static RegionOutput ofDelivered(long deliveredWatts) {
    return new RegionOutput(deliveredWatts, 0, Homes.ZERO, Unresponsive.ZERO, Response.ZERO);
  }

  public RegionOutput add(RegionOutput other) {
    return add(other, 1);
  }

  public RegionOutput subtract(RegionOutput other) {
    return add(other, -1);
  }

  public RegionOutput add(RegionOutput other, int sign) {
    return new RegionOutput(
        deliveredWatts + sign * other.deliveredWatts,
        uninstructedWatts + sign * other.uninstructedWatts,
        homes.add(other.homes, sign),
        unresponsive.add(other.unresponsive, sign),
        response.add(other.response, sign));
  }
}
