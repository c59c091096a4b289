package com.rubicell.dispatch.delivery;

import com.rubicell.model.battery.SetpointView;

/**
 * Detects a battery that confirms setpoints but does not deliver them.
 *
 * <p>Setpoints may change several times a second, so a reading is compared with the least power
 * that any setpoint asked for during an observation that encloses the reading's second. An
 * observation in which the direction changed proves nothing.
 */
final class DeliveryMonitor {
  /** An observation is valid for this long. */
  private static final int OBSERVATION_MILLIS = 6000;

  private static final int CLOCK_TOLERANCE_MILLIS = 1000;
  private static final int MIN_WATTS = 100;
  private static final int MAX_SHORTFALL_COUNT = 3;
  private static final int EXCLUSION_MILLIS = 300_000;

  private long observationStartMillis;
  private int guaranteedWatts;
  private int shortfallCount;
  private long excludedUntilMillis;

  /**
   * Returns the least power, signed, of a profile during an observation that starts at {@code
   * offsetMillis}.
   */
  static int computeGuaranteedWatts(SetpointView setpoint, long offsetMillis) {
    long endOffsetMillis = offsetMillis + OBSERVATION_MILLIS;
    if (endOffsetMillis > setpoint.pointOffsetMillis(setpoint.pointCount() - 1)) {
      return 0;
    }
    int watts =
        selectWeaker(
            setpoint.interpolateWatts(offsetMillis), setpoint.interpolateWatts(endOffsetMillis));
    for (int point = 1; setpoint.pointOffsetMillis(point) < endOffsetMillis; point++) {
      if (setpoint.pointOffsetMillis(point) > offsetMillis) {
        watts = selectWeaker(watts, setpoint.pointWatts(point));
      }
    }
    return watts;
  }

  boolean isObserving() {
    return guaranteedWatts >= MIN_WATTS || guaranteedWatts <= -MIN_WATTS;
  }

  void startObservation(int watts, long journalTimeMillis) {
    guaranteedWatts = watts;
    observationStartMillis = journalTimeMillis;
  }

  /** Accounts for another power that the battery may follow during the observation. */
  void includePower(int watts) {
    guaranteedWatts = selectWeaker(guaranteedWatts, watts);
  }

  /**
   * Ends the observation if the battery is almost empty while exporting, or almost full while
   * importing.
   */
  void discardAtChargeLimit(int stateOfChargeWattHours, int capacityWattHours) {
    long remainingWattHours =
        guaranteedWatts > 0
            ? stateOfChargeWattHours
            : (long) capacityWattHours - stateOfChargeWattHours;
    if (remainingWattHours <= capacityWattHours / 50) {
      guaranteedWatts = 0;
    }
  }

  /** Ends the observation if it encloses the reading's second or has expired. */
  void recordReading(long second, int joules, long journalTimeMillis) {
    if (journalTimeMillis > observationStartMillis + OBSERVATION_MILLIS - CLOCK_TOLERANCE_MILLIS) {
      guaranteedWatts = 0;
    } else if (isObserving()
        && second >= Math.ceilDiv(observationStartMillis + CLOCK_TOLERANCE_MILLIS, 1000)) {
      boolean isShort =
          2L * joules * Integer.signum(guaranteedWatts) < Math.abs((long) guaranteedWatts);
      shortfallCount = isShort ? Math.min(shortfallCount + 1, MAX_SHORTFALL_COUNT) : 0;
      if (shortfallCount == MAX_SHORTFALL_COUNT) {
        excludedUntilMillis = journalTimeMillis + EXCLUSION_MILLIS;
      }
      guaranteedWatts = 0;
    }
  }

  boolean isExcluded(long journalTimeMillis) {
    return journalTimeMillis < excludedUntilMillis;
  }

  private static int selectWeaker(int firstWatts, int secondWatts) {
    return firstWatts > 0
        ? Math.clamp(secondWatts, 0, firstWatts)
        : Math.clamp(secondWatts, firstWatts, 0);
  }
}
