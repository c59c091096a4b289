package com.rubicell.dispatch.delivery;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the batteries that get their setpoints ahead of their regions' turns.
 *
 * <p>The barrier waits for the longest link with an older setpoint in flight. A gateway can send
 * only part of a burst while the burst lasts, so it uses that time for its shortest links. The
 * longest follow directly afterwards, and so have answered when the rest is sent. The gateway is
 * never idle for this. See journal/barrier.md.
 */
final class RoundTripSelector {
  /** Covers one burst and its longest links. */
  private static final int MAX_SLICE_CREDIT = 600;

  /** Under continuous load, the other batteries thus keep a third of the slices. */
  private static final int CREDIT_PER_ORDINARY_SLICE = 2;

  private final List<GatewayRegion> regions;
  private int sliceCredit = MAX_SLICE_CREDIT;
  private boolean prefersLongLinks;
  private boolean hasSelected;
  private @Nullable GatewayRegion currentRegion;
  private int currentBucket;

  RoundTripSelector(List<GatewayRegion> regions) {
    this.regions = regions;
  }

  void startSlice(boolean hasBurstEnded) {
    sliceCredit =
        Math.min(MAX_SLICE_CREDIT, sliceCredit + (hasSelected ? -1 : CREDIT_PER_ORDINARY_SLICE));
    prefersLongLinks = hasBurstEnded;
    hasSelected = false;
    currentRegion = null;
  }

  /** Notes that no battery is waiting for its turn. */
  void restoreCredit() {
    sliceCredit = MAX_SLICE_CREDIT;
  }

  /** Returns the next battery of this slice, or null to continue region by region. */
  @Nullable BatterySession selectSession() {
    while (sliceCredit > 0) {
      if (currentRegion == null || findBucket(currentRegion) != currentBucket) {
        selectRegion();
      }
      if (currentRegion == null) {
        break;
      }
      BatterySession session =
          currentRegion.findSession(
              currentRegion.order.takeBattery(currentBucket, prefersLongLinks));
      if (session != null) {
        hasSelected = true;
        return session;
      }
    }
    return null;
  }

  private void selectRegion() {
    currentRegion = null;
    for (GatewayRegion region : regions) {
      int bucket = region.isDue() ? findBucket(region) : RoundTripOrder.NO_BUCKET;
      if (bucket != RoundTripOrder.NO_BUCKET
          && (currentRegion == null
              || (prefersLongLinks ? bucket > currentBucket : bucket < currentBucket))) {
        currentRegion = region;
        currentBucket = bucket;
      }
    }
  }

  private int findBucket(GatewayRegion region) {
    return prefersLongLinks ? region.order.findLongestBucket() : region.order.findShortestBucket();
  }
}
