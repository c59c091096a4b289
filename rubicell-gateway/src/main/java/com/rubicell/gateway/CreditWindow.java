package com.rubicell.gateway;

import com.rubicell.model.battery.ProtocolLimits;

/**
 * Sizes one hub's backlog credits. A hub gets one credit for each round trip, so a long link needs
 * large ones. But its live readings and confirmations queue behind a credit's bytes, so a narrow
 * link needs small ones. As in TCP Vegas, the time that a credit takes beyond the shortest so far
 * is taken as its queueing delay.
 */
final class CreditWindow {
  private static final int MIN_TARGET_DELAY_MILLIS = 40;
  private static final int MAX_TARGET_DELAY_MILLIS = 250;
  private static final int MIN_EXTRA_COUNT = 100;
  private static final int MAX_GROWTH_FACTOR = 4;

  // The greater of these two limits applies.
  private static final int READINGS_PER_BATTERY = 16;
  private static final int READINGS_PER_ROUND_TRIP_MILLI = 100;

  /** The readings of the next credit beyond one message. */
  private int extraCount;

  private long minDurationMillis = Long.MAX_VALUE;

  int getReadingCount() {
    return ProtocolLimits.MESSAGE_READING_COUNT + extraCount;
  }

  /** Records that the last reading of a credit arrived {@code durationMillis} after its grant. */
  void recordDuration(long durationMillis, int batteryCount) {
    minDurationMillis = Math.min(minDurationMillis, durationMillis);
    long targetMillis =
        Math.clamp(minDurationMillis / 4, MIN_TARGET_DELAY_MILLIS, MAX_TARGET_DELAY_MILLIS);
    long nextCount =
        extraCount == 0
            ? ProtocolLimits.MESSAGE_READING_COUNT
            : Math.clamp(
                extraCount * targetMillis / Math.max(1, durationMillis - minDurationMillis),
                extraCount / 2,
                extraCount * MAX_GROWTH_FACTOR);
    int maxCount =
        Math.clamp(
            Math.max(
                (long) READINGS_PER_BATTERY * batteryCount,
                READINGS_PER_ROUND_TRIP_MILLI * minDurationMillis),
            ProtocolLimits.MESSAGE_READING_COUNT,
            ProtocolLimits.MAX_CREDIT - ProtocolLimits.MESSAGE_READING_COUNT);
    extraCount = Math.clamp(nextCount, MIN_EXTRA_COUNT, maxCount);
  }
}
