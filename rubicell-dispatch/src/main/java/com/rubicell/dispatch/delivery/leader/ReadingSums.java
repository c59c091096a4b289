package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.GatewayReport.RegionSummary;

/**
 * Sums over the gateways' summaries of one region. A battery that is changing its gateway counts at
 * both.
 *
 * @param timeSum of the readings' times of arrival. It may overflow, unlike the sum of their ages
 */
public record ReadingSums(int batteryCount, long storedWattHours, long timeSum) {
  static final ReadingSums ZERO = new ReadingSums(0, 0, 0);

  ReadingSums add(RegionSummary summary, int sign) {
    int count = sign * summary.reportingBatteryCount();
    return new ReadingSums(
        batteryCount + count,
        storedWattHours + sign * summary.storedWattHours(),
        timeSum + count * summary.readingTimeMillis());
  }

  /** Returns 0 without readings. */
  public long computeMeanAgeMillis(long timeMillis) {
    return batteryCount == 0
        ? 0
        : Math.max(0, (batteryCount * timeMillis - timeSum) / batteryCount);
  }

  /** Assumes that the batteries which count twice store the mean. */
  public long estimateStoredWattHours(int distinctCount) {
    return batteryCount == 0 ? 0 : storedWattHours * distinctCount / batteryCount;
  }
}
