package com.rubicell.gateway;

import com.rubicell.dispatch.delivery.gateway.BatterySession;
import com.rubicell.metering.EnrolmentView;
import com.rubicell.metering.ReadingColumns;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Compares live readings with journal time, and corrects the clocks that labelled them. */
public final class BatteryClocks {
  /** The default attribution grace: beyond it, energy is not credited to its instruction. */
  private static final int MAX_SKEW_SECONDS = 30;

  /** A client steps back 75 ms for each time record, so a burst lengthens a second to 3.25 s. */
  private static final int BURST_RECORD_COUNT = 30;

  private static final int BURST_ENERGY_FACTOR = 4;
  private static final int MAX_TRACKED_BATTERY_COUNT = 1024;
  private static final int RANKED_BATTERY_COUNT = 10;

  /**
   * A battery whose live readings have been too early or too late.
   *
   * @param skewSeconds how far the last of them was ahead of journal time
   */
  public record Skew(String batteryId, int batteryIndex, long skewSeconds, long readingCount) {}

  private final EnrolmentView enrolment;

  /** Ordered from the least to the most recently skewed. */
  private final SequencedMap<Integer, Skew> skewByBattery = new LinkedHashMap<>();

  private long skewedReadingCount;

  BatteryClocks(EnrolmentView enrolment) {
    this.enrolment = enrolment;
  }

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

  void recordReading(
      DeviceConnection source, BatterySession session, long second, long journalSecond) {
    boolean isOnTime = isOnTime(second, journalSecond);
    session.recordReadingTime(isOnTime);
    if (isOnTime) {
      return;
    }
    skewedReadingCount++;
    int batteryIndex = session.getEnrolment().batteryIndex();
    Skew previous = skewByBattery.remove(batteryIndex);
    skewByBattery.put(
        batteryIndex,
        new Skew(
            source.getDevice().getBatteryId(DeviceRegistry.getSlot(session.getHandle())),
            batteryIndex,
            computeSkewSeconds(second, journalSecond),
            previous == null ? 1 : previous.readingCount() + 1));
    if (skewByBattery.size() > MAX_TRACKED_BATTERY_COUNT) {
      skewByBattery.pollFirstEntry();
    }
  }

  /** Sends the time to a client whose newest reading shows that its clock is wrong. */
  void correctClock(DeviceConnection source, ReadingColumns readings, long journalSecond) {
    DeviceConnection subscriber = source.getDevice().findSubscriber();
    if (readings.getReadingCount() == 0 || subscriber == null) {
      return;
    }
    long second = readings.getSecond(readings.getReadingCount() - 1);
    if (second > journalSecond) {
      subscriber.correctTime(toleratesBurst(readings) ? BURST_RECORD_COUNT : 1);
    } else if (!isOnTime(second, journalSecond)) {
      subscriber.correctTime(1);
    }
  }

  /** Returns whether the energy of a lengthened second would be within each battery's rating. */
  private boolean toleratesBurst(ReadingColumns readings) {
    for (int row = 0; row < readings.getReadingCount(); row++) {
      long energyJoules = readings.getEnergyJoules(row);
      if (Math.abs(energyJoules) * BURST_ENERGY_FACTOR
          > enrolment.getRatedWatts(
              readings.getBatteryIndex(row), readings.getSecond(row), energyJoules < 0)) {
        return false;
      }
    }
    return true;
  }

  /** A reading is sent in the second after its own. */
  private static long computeSkewSeconds(long second, long journalSecond) {
    return second + 1 - journalSecond;
  }
}
