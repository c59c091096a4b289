package com.rubicell.loadtest.field;

import java.util.random.RandomGenerator;

/** The power that a home asks of its battery while that follows no setpoint. Export is positive. */
public final class Household {
  private static final int MIN_WATTS = 200;
  private static final int MAX_WATTS = 3_000;

  /** With the appliance, the mean load is 700 W. */
  private static final int MEAN_EXTRA_WATTS = 410;

  /** A kettle or an oven, which is on in this share of the intervals. */
  private static final int APPLIANCE_WATTS = 2_000;

  private static final double APPLIANCE_SHARE = 0.05;
  private static final double SOLAR_SHARE = 0.1;
  private static final int MIN_INTERVAL_MILLIS = 60_000;
  private static final int MAX_INTERVAL_MILLIS = 300_000;

  private final RandomGenerator random;
  private final int baseWatts;
  private final boolean hasSolarSurplus;
  private int watts;
  private long remainingMillis;

  public Household(RandomGenerator random) {
    this.random = random;
    hasSolarSurplus = random.nextDouble() < SOLAR_SHARE;
    baseWatts = MIN_WATTS + (int) (MEAN_EXTRA_WATTS * random.nextExponential());
    drawInterval();
    // A random phase, so that the homes do not change together.
    remainingMillis = random.nextLong(remainingMillis);
  }

  /** Advances by {@code durationMillis}, and returns the power at their end. */
  public int advanceTime(long durationMillis) {
    remainingMillis -= durationMillis;
    if (remainingMillis < 0) {
      drawInterval();
    }
    return watts;
  }

  private void drawInterval() {
    int applianceWatts = random.nextDouble() < APPLIANCE_SHARE ? APPLIANCE_WATTS : 0;
    watts = (hasSolarSurplus ? -1 : 1) * Math.min(MAX_WATTS, baseWatts + applianceWatts);
    remainingMillis = random.nextLong(MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
  }
}
