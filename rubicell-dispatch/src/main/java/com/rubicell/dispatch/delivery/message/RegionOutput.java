package com.rubicell.dispatch.delivery.message;

/**
 * What a region's batteries deliver of their setpoints. A battery without a recent reading is
 * assumed to deliver what it has confirmed.
 *
 * @param deliveredWatts the signed power of the batteries that follow a setpoint
 * @param commandedWatts the magnitudes of their setpoints
 * @param lossWatts the part of that which they are expected not to deliver once they have settled
 * @param provisionalLossWatts a further part, which may still prove to be a late response
 */
public record RegionOutput(
    long deliveredWatts, long commandedWatts, long lossWatts, long provisionalLossWatts) {
  public static final RegionOutput ZERO = new RegionOutput(0, 0, 0, 0);

  public RegionOutput add(RegionOutput other) {
    return new RegionOutput(
        deliveredWatts + other.deliveredWatts,
        commandedWatts + other.commandedWatts,
        lossWatts + other.lossWatts,
        provisionalLossWatts + other.provisionalLossWatts);
  }
}
