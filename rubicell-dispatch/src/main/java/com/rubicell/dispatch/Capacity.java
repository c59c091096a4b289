package com.rubicell.dispatch;

import com.rubicell.model.column.ColumnWriter;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Fields;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * What each battery of a region can deliver in one direction, as magnitudes.
 *
 * @param memberCounts the batteries of each class that has capacity
 * @param classByOffset indexes of {@code wattsByClass}; the first {@code offsetCount} are in use
 */
record Capacity(
    Direction direction,
    int[] wattsByClass,
    int[] memberCounts,
    int[] classByOffset,
    int offsetCount,
    long totalWatts) {

  int getWatts(int offset) {
    return wattsByClass[classByOffset[offset]];
  }

  /** Returns a copy in which the distinct {@code offsets} have no capacity. */
  Capacity removeOffsets(int[] offsets) {
    int[] classes = Arrays.copyOf(classByOffset, offsetCount);
    int[] counts = memberCounts.clone();
    long remainingWatts = totalWatts;
    for (int offset : offsets) {
      remainingWatts -= getWatts(offset);
      counts[classes[offset]]--;
      classes[offset] = BatteryClasses.NO_CAPACITY;
    }
    return new Capacity(direction, wattsByClass, counts, classes, offsetCount, remainingWatts);
  }

  /**
   * Returns a column of signed setpoints whose magnitudes sum to {@code levelWatts}, which is at
   * most {@link #totalWatts}. Each is its battery's share rounded down, and is raised by 1 W for as
   * many of the first batteries below their capacity as make the sum exact.
   */
  byte[] encodeSetpoints(long levelWatts) {
    Fields.requireRange("levelWatts", levelWatts, 0, totalWatts);
    int[] setpoints = new int[wattsByClass.length];
    int[] raisedSetpoints = new int[wattsByClass.length];
    int[] extraWatts = new int[wattsByClass.length];
    long remainingWatts = levelWatts;
    long ratio = levelWatts == 0 ? 0 : Proportions.scaleValue(1L << 62, levelWatts, totalWatts);
    for (int i = 0; i < wattsByClass.length; i++) {
      int watts = (int) Math.multiplyHigh(4L * wattsByClass[i], ratio);
      extraWatts[i] = Math.min(1, wattsByClass[i] - watts);
      setpoints[i] = direction.getSign() * watts;
      raisedSetpoints[i] = direction.getSign() * (watts + extraWatts[i]);
      remainingWatts -= (long) watts * memberCounts[i];
    }
    int raisedCount = countRaisedOffsets(extraWatts, (int) remainingWatts);
    ColumnWriter writer = createWriter(raisedSetpoints, setpoints);
    writer.addLookups(raisedSetpoints, classByOffset, 0, raisedCount);
    writer.addLookups(setpoints, classByOffset, raisedCount, offsetCount);
    return writer.finishColumn();
  }

  /**
   * Rounding lost less than 1 + 2^-32 W of each battery below its capacity, and whole watts in
   * total, so enough such batteries exist.
   */
  private int countRaisedOffsets(int[] extraWattsByClass, int missingWatts) {
    int offset = 0;
    int remainingWatts = missingWatts;
    while (remainingWatts > 0) {
      for (int end = offset + remainingWatts; offset < end; offset++) {
        remainingWatts -= extraWattsByClass[classByOffset[offset]];
      }
    }
    return offset;
  }

  /** If the writer has a dictionary, replaces the values of both tables by their codes. */
  private ColumnWriter createWriter(int[] firstTable, int[] secondTable) {
    var dictionary = new IntArrayList();
    int[] firstCodes = assignCodes(firstTable, dictionary);
    int[] secondCodes = assignCodes(secondTable, dictionary);
    if (!IntColumn.isDictionaryUseful(dictionary.size(), offsetCount)) {
      return ColumnWriter.createPlain(offsetCount);
    }
    System.arraycopy(firstCodes, 0, firstTable, 0, firstTable.length);
    System.arraycopy(secondCodes, 0, secondTable, 0, secondTable.length);
    return ColumnWriter.createWithDictionary(offsetCount, dictionary.toIntArray());
  }

  /**
   * Appends the distinct values to {@code dictionary}, so that their codes are adjacent. Stops when
   * the dictionary is too large to be useful.
   */
  private int[] assignCodes(int[] values, IntArrayList dictionary) {
    var codeByValue = new Int2IntOpenHashMap();
    int[] codes = new int[values.length];
    for (int i = 0; i < values.length; i++) {
      codes[i] = codeByValue.getOrDefault(values[i], dictionary.size());
      if (codes[i] == dictionary.size()) {
        codeByValue.put(values[i], codes[i]);
        dictionary.add(values[i]);
        if (!IntColumn.isDictionaryUseful(dictionary.size(), offsetCount)) {
          break;
        }
      }
    }
    return codes;
  }
}
