package com.rubicell.dispatch.delivery.leader;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A copy of the journaled availability and power limits, which the worker compares with the
 * gateways' reports. The node thread refreshes it between the worker's uses.
 */
final class JournaledStates {
  /** Gateways examine each battery once in this time, so no limit changes more often. */
  private static final int LIMIT_INTERVAL_MILLIS = 1000;

  private final List<byte[]> availabilityByRegion = new ArrayList<>();
  private final List<byte[]> limitsByRegion = new ArrayList<>();
  private long nextLimitMillis;
  private boolean hasPowerLimits;

  void copyFrom(DeliveryHost host, long nowMillis) {
    hasPowerLimits = nowMillis >= nextLimitMillis;
    nextLimitMillis = hasPowerLimits ? nowMillis + LIMIT_INTERVAL_MILLIS : nextLimitMillis;
    for (int regionIndex = 0; regionIndex < host.getRegionCount(); regionIndex++) {
      int batteryCount = host.getBatteryCount(regionIndex);
      copyColumn(
          host.getAvailability(regionIndex), batteryCount, availabilityByRegion, regionIndex);
      if (hasPowerLimits) {
        copyColumn(host.getPowerLimits(regionIndex), batteryCount, limitsByRegion, regionIndex);
      }
    }
  }

  int getRegionCount() {
    return availabilityByRegion.size();
  }

  /** Returns an element for each offset of the region. */
  byte[] getAvailability(int regionIndex) {
    return availabilityByRegion.get(regionIndex);
  }

  /** Returns whether {@link #getPowerLimits} is current. */
  boolean hasPowerLimits() {
    return hasPowerLimits;
  }

  byte[] getPowerLimits(int regionIndex) {
    return limitsByRegion.get(regionIndex);
  }

  private static void copyColumn(byte[] column, int length, List<byte[]> copies, int index) {
    if (index == copies.size()) {
      copies.add(Arrays.copyOf(column, length));
    } else if (copies.get(index).length != length) {
      copies.set(index, Arrays.copyOf(column, length));
    } else {
      System.arraycopy(column, 0, copies.get(index), 0, length);
    }
  }
}
