package com.rubicell.settlement.period;

/**
 * Each battery's totals in one revision. Holders never modify the arrays, which have a {@link
 * ReadingWord} for each battery.
 *
 * @param hasClassCounts whether the last two arrays have counts, as under the baseline rule
 */
public record BatteryTotals(
    long[] words, long[] uninstructedWords, long[] invalidWords, boolean hasClassCounts) {
  public static final BatteryTotals EMPTY =
      new BatteryTotals(new long[0], new long[0], new long[0], false);

  public int getReadingCount(int battery) {
    return ReadingWord.getCount(words[battery]);
  }

  int getAttributedCount(int battery) {
    return ReadingWord.getCount(
        words[battery] - uninstructedWords[battery] - invalidWords[battery]);
  }

  long getMeteredJoules(int battery) {
    return ReadingWord.getJoules(words[battery]);
  }

  long getUninstructedJoules(int battery) {
    return ReadingWord.getJoules(uninstructedWords[battery]);
  }

  long getInvalidJoules(int battery) {
    return ReadingWord.getJoules(invalidWords[battery]);
  }

  boolean differsFrom(BatteryTotals other, int battery) {
    return words[battery] != other.words[battery]
        || getUninstructedJoules(battery) != other.getUninstructedJoules(battery)
        || getInvalidJoules(battery) != other.getInvalidJoules(battery)
        || (hasClassCounts && getAttributedCount(battery) != other.getAttributedCount(battery));
  }
}
