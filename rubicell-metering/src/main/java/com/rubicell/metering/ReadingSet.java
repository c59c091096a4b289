package com.rubicell.metering;

import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A set of (battery, second) pairs, stored as intervals of seconds for each battery.
 *
 * <p>Each battery has one array: the number of used elements, the first tracked second, then the
 * strictly ascending bounds {@code start, end, start, end, ...} of its half-open intervals. Copies
 * share these arrays until one side writes, so a copy takes time proportional to the number of
 * batteries only, and may be read on another thread.
 *
 * <p>Memory is bounded by {@link #MAX_INTERVAL_COUNT} for each battery. Beyond it the oldest
 * interval is removed, and the seconds up to its end become {@link Result#UNTRACKED}: they are
 * neither counted again nor falsely acknowledged.
 */
final class ReadingSet {
  static final int MAX_INTERVAL_COUNT = 4096;

  private static final int SIZE = 0;
  private static final int FIRST_TRACKED_SECOND = 1;
  private static final int FIRST_BOUND = 2;

  enum Result {
    ADDED,
    DUPLICATE,
    UNTRACKED
  }

  /** For each battery that has readings: its index, then the used elements of its array. */
  public record Snapshot(int formatVersion, long[] words) {
    static final int FORMAT_VERSION = 1;

    public Snapshot {
      if (formatVersion != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "metering snapshot formatVersion must be "
                + FORMAT_VERSION
                + ", but was "
                + formatVersion);
      }
    }
  }

  private long[] @Nullable [] arrayByBattery = new long[0][];

  /** The batteries whose array no copy shares. */
  private final BitSet exclusiveBatteries = new BitSet();

  /** Adds a pair; {@code second} must not be negative. */
  Result addReading(int batteryIndex, long second) {
    long[] array = getWritableArray(batteryIndex);
    int size = (int) array[SIZE];
    if (size > FIRST_BOUND && second == array[size - 1]) {
      array[size - 1]++;
      return Result.ADDED;
    }
    if (second < array[FIRST_TRACKED_SECOND]) {
      return Result.UNTRACKED;
    }
    // The position of the first bound above second. It is odd if that bound ends an interval.
    int position = Math.abs(Arrays.binarySearch(array, FIRST_BOUND, size, second) + 1);
    if (position % 2 == 1) {
      return Result.DUPLICATE;
    }
    boolean extendsPrevious = position > FIRST_BOUND && array[position - 1] == second;
    boolean extendsNext = position < size && array[position] == second + 1;
    if (extendsPrevious && extendsNext) {
      removeBounds(batteryIndex, array, position - 1);
    } else if (extendsPrevious) {
      array[position - 1]++;
    } else if (extendsNext) {
      array[position]--;
    } else {
      insertInterval(batteryIndex, array, position, second);
    }
    return Result.ADDED;
  }

  ReadingSet createCopy() {
    var copy = new ReadingSet();
    copy.arrayByBattery = arrayByBattery.clone();
    exclusiveBatteries.clear();
    return copy;
  }

  byte[] encode() {
    var words = new LongArrayList();
    for (int batteryIndex = 0; batteryIndex < arrayByBattery.length; batteryIndex++) {
      long[] array = arrayByBattery[batteryIndex];
      if (array != null) {
        words.add(batteryIndex);
        words.addElements(words.size(), array, 0, (int) array[SIZE]);
      }
    }
    return RecordCodec.of(Snapshot.class)
        .encode(new Snapshot(Snapshot.FORMAT_VERSION, words.toLongArray()));
  }

  static ReadingSet decode(byte[] bytes) {
    long[] words = RecordCodec.of(Snapshot.class).decode(bytes).words();
    var set = new ReadingSet();
    int position = 0;
    while (position < words.length) {
      int batteryIndex =
          requireRange("batteryIndex", words[position++], 0, ReadingBatch.MAX_BATTERY_COUNT - 1);
      long size = position < words.length ? words[position + SIZE] : 0;
      int end = position + requireRange("array size", size, FIRST_BOUND, words.length - position);
      if (size % 2 != 0) {
        throw new FormatException("snapshot array size must be even, but was " + size);
      }
      set.ensureCapacity(batteryIndex);
      set.arrayByBattery[batteryIndex] = Arrays.copyOfRange(words, position, end);
      position = end;
    }
    return set;
  }

  private static int requireRange(String fieldName, long value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new FormatException(
          "snapshot "
              + fieldName
              + " must be in ["
              + minimum
              + ", "
              + maximum
              + "], but was "
              + value);
    }
    return (int) value;
  }

  private long[] getWritableArray(int batteryIndex) {
    ensureCapacity(batteryIndex);
    long[] array = arrayByBattery[batteryIndex];
    if (array == null || !exclusiveBatteries.get(batteryIndex)) {
      array = array == null ? new long[] {FIRST_BOUND, 0, 0, 0} : array.clone();
      arrayByBattery[batteryIndex] = array;
      exclusiveBatteries.set(batteryIndex);
    }
    return array;
  }

  private void ensureCapacity(int batteryIndex) {
    if (batteryIndex >= arrayByBattery.length) {
      arrayByBattery = Arrays.copyOf(arrayByBattery, batteryIndex + batteryIndex / 4 + 16);
    }
  }

  private void insertInterval(int batteryIndex, long[] currentArray, int position, long second) {
    int size = (int) currentArray[SIZE];
    long[] array =
        size < currentArray.length ? currentArray : Arrays.copyOf(currentArray, 2 * size);
    System.arraycopy(array, position, array, position + 2, size - position);
    array[position] = second;
    array[position + 1] = second + 1;
    array[SIZE] += 2;
    arrayByBattery[batteryIndex] = array;
    if (array[SIZE] > FIRST_BOUND + 2 * MAX_INTERVAL_COUNT) {
      array[FIRST_TRACKED_SECOND] = array[FIRST_BOUND + 1];
      removeBounds(batteryIndex, array, FIRST_BOUND);
    }
  }

  /** Removes two bounds, and releases the memory that a shuffled backlog needed temporarily. */
  private void removeBounds(int batteryIndex, long[] array, int position) {
    int size = (int) array[SIZE] - 2;
    System.arraycopy(array, position + 2, array, position, size - position);
    array[SIZE] = size;
    if (array.length >= 8 * size) {
      arrayByBattery[batteryIndex] = Arrays.copyOf(array, 2 * size);
    }
  }
}
