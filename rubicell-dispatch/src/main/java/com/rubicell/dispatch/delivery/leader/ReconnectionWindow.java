package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.protocol.ClusterSettings;

/**
 * The time in which batteries are offline only because no gateway has been able to take them. They
 * keep their leases, so replacing them would put their regions above their levels.
 */
final class ReconnectionWindow {
  private final long holdTimeoutMillis;
  private boolean hadService = true;
  private boolean hasOfflineBatteries;
  private long outageIndex;
  private long offlineIndex;
  private long leaseEndMillis;
  private long endMillis;

  ReconnectionWindow(ClusterSettings settings) {
    holdTimeoutMillis = settings.holdTimeoutSeconds() * 1000L;
  }

  /**
   * Records the state of the gateways.
   *
   * @param hasService whether any gateway can send
   * @param hasFailure whether the batteries of a gateway are offline because it cannot
   */
  void recordTick(long nowMillis, long appliedIndex, boolean hasService, boolean hasFailure) {
    if (!hasService) {
      if (hadService && !hasOfflineBatteries) {
        outageIndex = appliedIndex;
        leaseEndMillis = nowMillis + holdTimeoutMillis;
      }
      endMillis = Math.min(leaseEndMillis, nowMillis + DeliveryTiming.DEPRIORITIZATION_MILLIS);
    }
    hadService = hasService;
    offlineIndex = hasOfflineBatteries ? offlineIndex : appliedIndex;
    hasOfflineBatteries = (hasOfflineBatteries || hasFailure) && nowMillis < endMillis;
  }

  /**
   * Returns whether offline batteries may hold the entry's setpoints, and be about to return. A
   * re-split from before they were offline has left them those.
   *
   * @param startIndex the entry with the instruction's first setpoints for the region
   */
  boolean coversEntry(long startIndex, long setpointIndex) {
    return hasOfflineBatteries && startIndex <= outageIndex && setpointIndex <= offlineIndex;
  }
}
