package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.model.dispatch.Span;

/**
 * A snapshot of what decides the power that a region can book for a span. It may pass to another
 * thread, together with the offers that share its projection.
 *
 * @param uncontrolledWatts by direction, see {@link BookingPlanner#deductUncontrolledOutput}
 */
public record RegionOffer(EnergyProjection projection, Span span, long[] uncontrolledWatts) {
  /** Returns the magnitude of the greatest constant power. */
  public long computeWatts(Direction direction) {
    return computeWatts(direction, span.endMillis() - span.startMillis());
  }

  long computeWatts(Direction direction, long fullPowerMillis) {
    long watts = projection.computeCapacityWatts(direction, span, (int) fullPowerMillis);
    return Math.max(0, watts - uncontrolledWatts[direction.ordinal()]);
  }

  boolean canHoldWatts(Direction direction, long fullPowerMillis, long watts) {
    return projection.canHoldWatts(
        direction, span, (int) fullPowerMillis, watts + uncontrolledWatts[direction.ordinal()]);
  }
}
