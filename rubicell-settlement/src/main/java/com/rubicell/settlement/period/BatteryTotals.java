package com.rubicell.settlement.period;

/** Each battery's totals in one revision. Holders never modify the arrays, which are by battery. */
public record BatteryTotals(long[] words, long[] uninstructedJoules, long[] invalidJoules) {
  public static final BatteryTotals EMPTY =
      new BatteryTotals(new long[0], new long[0], new long[0]);

  int getReadingCount(int battery) {
    return ReadingWord.getCount(words[battery]);
  }

  long getMeteredJoules(int battery) {
    return ReadingWord.getJoules(words[battery]);
  }

  boolean differsFrom(BatteryTotals other, int battery) {
    return words[battery] != other.words[battery]
        || uninstructedJoules[battery] != other.uninstructedJoules[battery]
        || invalidJoules[battery] != other.invalidJoules[battery];
  }
}
