package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.OfferSearch;
import com.rubicell.dispatch.schedule.PowerRange;
import com.rubicell.dispatch.schedule.UncontrolledOutput;
import com.rubicell.model.dispatch.Span;

/**
 * A snapshot of what decides the power that a region can book for a span. It may pass to another
 * thread, together with the offers that share its projection.
 */
public record RegionOffer(EnergyProjection projection, Span span) {
  static final long UNLIMITED_WATTS = Long.MAX_VALUE / 2;

  /** Capacity queries and declarations state this range, and a booking within it is accepted. */
  public PowerRange computeRange() {
    return estimateUncontrolledOutput().convertRange(computeBatteryRange());
  }

  UncontrolledOutput estimateUncontrolledOutput() {
    return projection.estimateUncontrolledOutput(span);
  }

  private PowerRange computeBatteryRange() {
    int millis = (int) getDurationMillis();
    var exports = new OfferSearch(projection, Direction.EXPORT, span, millis);
    var imports = new OfferSearch(projection, Direction.IMPORT, span, millis);
    long exportWatts = exports.computeMaxWatts(UNLIMITED_WATTS);
    long importWatts = imports.computeMaxWatts(UNLIMITED_WATTS);
    long minWatts = -importWatts;
    long maxWatts = exportWatts;
    // Between two levels that fit, every level does.
    if (importWatts == 0 && exportWatts == 0) {
      return exports.canHoldWatts(0) ? PowerRange.ZERO : PowerRange.EMPTY;
    } else if (importWatts == 0) {
      minWatts = exports.computeMinWatts(exportWatts);
    } else if (exportWatts == 0) {
      maxWatts = -imports.computeMinWatts(importWatts);
    }
    return minWatts <= maxWatts ? new PowerRange(minWatts, maxWatts) : PowerRange.EMPTY;
  }

  /** Returns the magnitude of the greatest constant power. */
  public long computeWatts(Direction direction) {
    return Math.max(0, computeWatts(direction, getDurationMillis(), UNLIMITED_WATTS));
  }

  /**
   * See {@link UncontrolledOutput#computeBoundWatts}. It may stop at a lower result that is at
   * least {@code sufficientWatts}.
   */
  long computeWatts(Direction direction, long fullPowerMillis, long sufficientWatts) {
    UncontrolledOutput output = estimateUncontrolledOutput();
    long opposedWatts = output.computeOpposedWatts(direction);
    return output.computeBoundWatts(
        direction,
        createSearch(direction, fullPowerMillis).computeMaxWatts(sufficientWatts + opposedWatts));
  }

  private OfferSearch createSearch(Direction direction, long fullPowerMillis) {
    return new OfferSearch(projection, direction, span, (int) fullPowerMillis);
  }

  private long getDurationMillis() {
    return span.endMillis() - span.startMillis();
  }
}
