package com.rubicell.settlement.period;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The (battery, second) pairs that were counted: one bitmap of batteries for each second. A bitmap
 * is allocated on first use, because a part of a journal covers only a part of the period.
 */
public final class ReadingSet {
  private final long[][] bitmapsBySecond;
  private final int wordCount;

  /** The words in which one second's bitmap differs from the previous second's. Usually few. */
  record ChangedWords(int[] wordIndexes, long[] words) {}

  public ReadingSet(int periodSeconds, int batteryCount) {
    bitmapsBySecond = new long[periodSeconds][];
    wordCount = Math.ceilDiv(batteryCount, Long.SIZE);
  }

  /** Returns false if the pair was already present. */
  public boolean add(int batteryIndex, int secondOffset) {
    long[] bitmap = bitmapsBySecond[secondOffset];
    if (bitmap == null) {
      bitmap = new long[wordCount];
      bitmapsBySecond[secondOffset] = bitmap;
    }
    long word = bitmap[batteryIndex >>> 6];
    long bit = 1L << batteryIndex;
    bitmap[batteryIndex >>> 6] = word | bit;
    return (word & bit) == 0;
  }

  boolean intersects(ReadingSet other) {
    long commonBits = 0;
    for (int second = 0; second < bitmapsBySecond.length && commonBits == 0; second++) {
      long[] bitmap = bitmapsBySecond[second];
      long[] otherBitmap = other.bitmapsBySecond[second];
      if (bitmap != null && otherBitmap != null) {
        for (int i = 0; i < wordCount; i++) {
          commonBits |= bitmap[i] & otherBitmap[i];
        }
      }
    }
    return commonBits != 0;
  }

  /** Adds the pairs of {@code other}, which must not be used afterwards. */
  void addAll(ReadingSet other) {
    for (int second = 0; second < bitmapsBySecond.length; second++) {
      long[] bitmap = bitmapsBySecond[second];
      long[] otherBitmap = other.bitmapsBySecond[second];
      if (bitmap == null) {
        bitmapsBySecond[second] = otherBitmap;
      } else if (otherBitmap != null) {
        for (int i = 0; i < wordCount; i++) {
          bitmap[i] |= otherBitmap[i];
        }
      }
    }
  }

  List<ChangedWords> listChanges() {
    var changes = new ArrayList<ChangedWords>();
    long[] emptyBitmap = new long[wordCount];
    long[] previous = emptyBitmap;
    for (long[] bitmap : bitmapsBySecond) {
      long[] current = bitmap == null ? emptyBitmap : bitmap;
      var wordIndexes = new IntArrayList();
      var words = new LongArrayList();
      for (int i = 0; i < wordCount; i++) {
        if (current[i] != previous[i]) {
          wordIndexes.add(i);
          words.add(current[i]);
        }
      }
      changes.add(new ChangedWords(wordIndexes.toIntArray(), words.toLongArray()));
      previous = current;
    }
    return changes;
  }

  /** Replaces the content with that of a set for the same or a smaller fleet. */
  void restoreChanges(List<ChangedWords> changes) {
    long[] bitmap = new long[wordCount];
    for (int second = 0; second < bitmapsBySecond.length; second++) {
      ChangedWords change = changes.get(second);
      for (int i = 0; i < change.words().length; i++) {
        bitmap[change.wordIndexes()[i]] = change.words()[i];
      }
      bitmapsBySecond[second] = bitmap.clone();
    }
  }
}
