package com.rubicell.settlement.period;

/**
 * The energy and the number of a battery's readings in one {@code long}, so that a reading touches
 * one word. The sum of two words is the word of both sets of readings.
 */
final class ReadingWord {
  private static final int COUNT_BITS = 16;

  private ReadingWord() {}

  static long encodeReading(long joules) {
    // With + instead of |, C2 reorders the terms and emits no addition to memory.
    return (joules << COUNT_BITS) | 1;
  }

  /** Returns the word of readings whose number is not known. */
  static long encodeJoules(long joules) {
    return joules << COUNT_BITS;
  }

  static int getCount(long word) {
    return (int) (word & ((1 << COUNT_BITS) - 1));
  }

  static long getJoules(long word) {
    return word >> COUNT_BITS;
  }
}
