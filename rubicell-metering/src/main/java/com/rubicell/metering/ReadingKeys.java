package com.rubicell.metering;

/** Packs a (battery, second) pair into a {@code long} that sorts by battery, then by second. */
final class ReadingKeys {
  /** The battery protocol has 32 bits for a second. */
  static final long MAX_SECOND = (1L << 32) - 1;

  /** One more bit holds the end of an interval that includes {@link #MAX_SECOND}. */
  private static final int SECOND_BITS = 33;

  private ReadingKeys() {}

  static long createKey(int batteryIndex, long second) {
    return ((long) batteryIndex << SECOND_BITS) | second;
  }

  static int getBatteryIndex(long key) {
    return (int) (key >>> SECOND_BITS);
  }

  static long getSecond(long key) {
    return key & ((1L << SECOND_BITS) - 1);
  }
}
