package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.GatewayReport.RegionSummary;

/**
 * Sums over the gateways' summaries of one region. A battery that is changing its gateway counts at
 * both.
 *
 * @param timeSum of the readings' times of arrival. It may overflow, unlike the sum of their ages
 * @param oldestMillis the earliest mean time of arrival at one of the gateways that have readings
 */
public record ReadingSums(int batteryCount, long storedWattHours, long timeSum, long oldestMillis) {
  static final ReadingSums ZERO = new ReadingSums(0, 0, 0, Long.MAX_VALUE);

  ReadingSums add(RegionSummary summary, int sign) {
    int count = sign * summary.reportingBatteryCount();
    return new ReadingSums(
        batteryCount + count,
        storedWattHours + sign * summary.storedWattHours(),
        timeSum + count * summary.readingTimeMillis(),
        oldestMillis);
  }

  ReadingSums withOldestMillis(long millis) {
    return new ReadingSums(batteryCount, storedWattHours, timeSum, millis);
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
