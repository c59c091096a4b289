package com.rubicell.gateway;

import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.GatewayDelivery;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Compares live readings with journal time, and corrects the clocks that labelled them. */
public final class BatteryClocks {
  /** The default attribution grace: beyond it, energy is not credited to its instruction. */
  private static final int MAX_SKEW_SECONDS = 30;

  private static final int MAX_TRACKED_BATTERY_COUNT = 1024;
  private static final int RANKED_BATTERY_COUNT = 10;

  /**
   * A battery whose live readings have been too early or too late.
   *
   * @param skewSeconds how far the last of them was ahead of journal time
   */
  public record Skew(String batteryId, int batteryIndex, long skewSeconds, long readingCount) {}

  /** Ordered from the least to the most recently skewed. */
  private final SequencedMap<Integer, Skew> skewByBattery = new LinkedHashMap<>();

  private long skewedReadingCount;

  static boolean isOnTime(long second, long journalSecond) {
    return Math.abs(computeSkewSeconds(second, journalSecond)) <= MAX_SKEW_SECONDS;
  }

  public long getSkewedReadingCount() {
    return skewedReadingCount;
  }

  /** Returns the batteries that most recently sent a skewed reading, by descending count. */
  public List<Skew> listSkewedBatteries() {
    return skewByBattery.reversed().values().stream()
        .limit(RANKED_BATTERY_COUNT)
        .sorted(Comparator.comparingLong(Skew::readingCount).reversed())
        .toList();
  }

  /** Returns whether the reading is on time. */
  boolean recordReading(
      DeviceConnection source, BatterySession session, long second, long journalSecond) {
    boolean isOnTime = isOnTime(second, journalSecond);
    session.recordReadingTime(second, journalSecond, isOnTime);
    DeviceConnection subscriber = source.getDevice().findSubscriber();
    if (subscriber != null
        && (second > journalSecond || GatewayDelivery.isLate(second, journalSecond))) {
      subscriber.correctTime();
    }
    if (!isOnTime) {
      recordSkew(source, session, computeSkewSeconds(second, journalSecond));
    }
    return isOnTime;
  }

  private void recordSkew(DeviceConnection source, BatterySession session, long skewSeconds) {
    skewedReadingCount++;
    int batteryIndex = session.getEnrolment().batteryIndex();
    Skew previous = skewByBattery.remove(batteryIndex);
    skewByBattery.put(
        batteryIndex,
        new Skew(
            source.getDevice().getBatteryId(DeviceRegistry.getSlot(session.getHandle())),
            batteryIndex,
            skewSeconds,
            previous == null ? 1 : previous.readingCount() + 1));
    if (skewByBattery.size() > MAX_TRACKED_BATTERY_COUNT) {
      skewByBattery.pollFirstEntry();
    }
  }

  /** A reading is sent in the second after its own. */
  private static long computeSkewSeconds(long second, long journalSecond) {
    return second + 1 - journalSecond;
  }
}
