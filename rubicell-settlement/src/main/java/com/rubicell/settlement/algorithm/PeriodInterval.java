package com.rubicell.settlement.algorithm;

/** The Unix seconds {@code [period * seconds, (period + 1) * seconds)}. */
public record PeriodInterval(long period, int seconds) {
  public static final int MILLIS_PER_SECOND = 1000;

  public long getStartSecond() {
    return Math.multiplyExact(period, seconds);
  }

  /** Returns the Unix time at which the second at {@code secondOffset} starts. */
  public long toMillis(long secondOffset) {
    return Math.multiplyExact(Math.addExact(getStartSecond(), secondOffset), MILLIS_PER_SECOND);
  }

  /** Returns the offset of {@code unixSecond}, limited to {@code [0, seconds]}. */
  public int clampToOffset(long unixSecond) {
    long startSecond = getStartSecond();
    return (int) (Math.clamp(unixSecond, startSecond, startSecond + seconds) - startSecond);
  }

  /** Returns the clamped offset of the second that contains {@code timeMillis}. */
  public int floorToOffset(long timeMillis) {
    return clampToOffset(Math.floorDiv(timeMillis, MILLIS_PER_SECOND));
  }

  /** Returns the clamped offset of the first second that starts at or after {@code timeMillis}. */
  public int ceilToOffset(long timeMillis) {
    return clampToOffset(Math.ceilDiv(timeMillis, MILLIS_PER_SECOND));
  }
}
