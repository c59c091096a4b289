package com.rubicell.metering;

import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A set of (battery, second) pairs, stored as intervals of seconds for each battery.
 *
 * <p>Each battery has one array: the number of used elements, the first resident second, then the
 * strictly ascending bounds {@code start, end, start, end, ...} of its half-open intervals. Copies
 * share these arrays until one side writes, so a copy takes time proportional to the number of
 * batteries only, and may be read on another thread.
 *
 * <p>Nearly every reading extends its battery's newest interval. So that interval's end is in a
 * column, and the array's last bound is only brought up to date before the array changes.
 */
final class ReadingSet {
  /** An insertion into an array of this size moves 256 KiB on average. */
  private static final int MAX_ARRAY_SIZE = 1 << 16;

  private static final int SIZE = 0;
  private static final int FIRST_RESIDENT_SECOND = 1;
  private static final int FIRST_BOUND = 2;
  private static final int SINGLE_INTERVAL_SIZE = FIRST_BOUND + 2;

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

  /** The end of each battery's newest interval, or 0 if it has none. */
  private long[] endByBattery = new long[0];

  /** The batteries whose array no copy shares. */
  private final BitSet exclusiveBatteries = new BitSet();

  /**
   * The closed interval that the last insertion extended, as a sorted backlog will again: its
   * battery or -1, its exclusive array, and the position of its end.
   */
  private int cursorBatteryIndex = -1;

  private long[] cursorArray = new long[0];
  private int cursorPosition;

  @SuppressWarnings("unused") // The store keeps the compiler from removing the prefetches.
  private long prefetchSum;

  private long gapCount;
  private int oversizedBatteryCount;

  /** Returns the number of intervals that are not the newest of their battery. */
  long getGapCount() {
    return gapCount;
  }

  /** Returns whether some battery has so many intervals that inserting one is slow. */
  boolean hasOversizedBattery() {
    return oversizedBatteryCount > 0;
  }

  IntStream streamBatteryIndexes() {
    return IntStream.range(0, arrayByBattery.length).filter(index -> arrayByBattery[index] != null);
  }

  /** Loads the batteries' newest intervals in one loop, in which the cache misses overlap. */
  void prefetchBatteries(int[] batteryIndexes) {
    long[] ends = endByBattery;
    long sum = 0;
    for (int batteryIndex : batteryIndexes) {
      sum += batteryIndex < ends.length ? ends[batteryIndex] : 0;
    }
    prefetchSum = sum;
  }

  /** Returns false if {@link #removeClosedIntervals} may have removed the pair. */
  boolean isResident(int batteryIndex, long second) {
    return isAfterAllIntervals(batteryIndex, second)
        || second >= getArray(batteryIndex)[FIRST_RESIDENT_SECOND];
  }

  boolean containsReading(int batteryIndex, long second) {
    if (isAfterAllIntervals(batteryIndex, second)) {
      return false;
    }
    long[] array = getArray(batteryIndex);
    return findBoundAbove(array, (int) array[SIZE] - 1, second) % 2 == 1;
  }

  private boolean isAfterAllIntervals(int batteryIndex, long second) {
    return batteryIndex >= endByBattery.length || Math.max(0, second) >= endByBattery[batteryIndex];
  }

  private long[] getArray(int batteryIndex) {
    return Objects.requireNonNull(arrayByBattery[batteryIndex]);
  }

  /**
   * Returns the position of the first bound above {@code second}, or else {@code endPosition}. It
   * is odd if that ends an interval.
   */
  private static int findBoundAbove(long[] array, int endPosition, long second) {
    return Math.abs(Arrays.binarySearch(array, FIRST_BOUND, endPosition, second) + 1);
  }

  /** Bounds the memory of a set that may forget pairs. Keeps each battery's newest interval. */
  void discardClosedIntervalsIfFull() {
    if (gapCount >= CommittedReadings.DEFAULT_MAX_GAP_COUNT || hasOversizedBattery()) {
      removeClosedIntervals(_ -> {});
    }
  }

  void addBatch(ReadingBatch batch, long periodStartSecond) {
    int[] batteryIndexes = batch.getBatteryIndexes();
    int[] secondOffsets = batch.getSecondOffsets();
    for (int row = 0; row < batch.getReadingCount(); row++) {
      addReading(batteryIndexes[row], periodStartSecond + secondOffsets[row]);
    }
  }

  /** Adds a pair, and returns false if it was present. {@code second} must not be negative. */
  boolean addReading(int batteryIndex, long second) {
    if (second > 0 && batteryIndex < endByBattery.length && second == endByBattery[batteryIndex]) {
      endByBattery[batteryIndex]++;
      return true;
    }
    if (batteryIndex == cursorBatteryIndex
        && second == cursorArray[cursorPosition]
        && second + 1 < cursorArray[cursorPosition + 1]) {
      cursorArray[cursorPosition]++;
      return true;
    }
    return insertReading(batteryIndex, second);
  }

  private boolean insertReading(int batteryIndex, long second) {
    long[] array = getWritableArray(batteryIndex);
    int size = (int) array[SIZE];
    int position = findBoundAbove(array, size, second);
    if (position % 2 == 1) {
      return false;
    }
    boolean extendsPrevious = position > FIRST_BOUND && array[position - 1] == second;
    boolean extendsNext = position < size && array[position] == second + 1;
    cursorBatteryIndex = -1;
    if (extendsPrevious && extendsNext) {
      removeBounds(batteryIndex, array, position - 1);
    } else if (extendsPrevious) {
      array[position - 1]++;
      if (position < size) {
        cursorBatteryIndex = batteryIndex;
        cursorArray = array;
        cursorPosition = position - 1;
      }
    } else if (extendsNext) {
      array[position]--;
    } else {
      insertInterval(batteryIndex, array, position, second);
    }
    endByBattery[batteryIndex] = Math.max(endByBattery[batteryIndex], second + 1);
    return true;
  }

  /**
   * Removes all but each battery's newest interval, and passes their bounds to {@code consumer} as
   * ascending {@link ReadingKeys}.
   */
  void removeClosedIntervals(LongConsumer consumer) {
    for (int batteryIndex = 0; batteryIndex < arrayByBattery.length; batteryIndex++) {
      long[] array = arrayByBattery[batteryIndex];
      if (array != null && array[SIZE] > SINGLE_INTERVAL_SIZE) {
        int newest = (int) array[SIZE] - 2;
        for (int position = FIRST_BOUND; position < newest; position++) {
          consumer.accept(ReadingKeys.createKey(batteryIndex, array[position]));
        }
        long firstResidentSecond = Math.max(array[FIRST_RESIDENT_SECOND], array[newest - 1]);
        arrayByBattery[batteryIndex] =
            new long[] {
              SINGLE_INTERVAL_SIZE, firstResidentSecond, array[newest], endByBattery[batteryIndex]
            };
        exclusiveBatteries.set(batteryIndex);
      }
    }
    gapCount = 0;
    oversizedBatteryCount = 0;
    cursorBatteryIndex = -1;
  }

  ReadingSet createCopy() {
    var copy = new ReadingSet();
    copy.arrayByBattery = arrayByBattery.clone();
    copy.endByBattery = endByBattery.clone();
    copy.gapCount = gapCount;
    copy.oversizedBatteryCount = oversizedBatteryCount;
    exclusiveBatteries.clear();
    cursorBatteryIndex = -1;
    return copy;
  }

  byte[] encode() {
    return RecordCodec.of(Snapshot.class)
        .encode(new Snapshot(Snapshot.FORMAT_VERSION, encodeWords()));
  }

  long[] encodeWords() {
    var words = new LongArrayList();
    for (int batteryIndex = 0; batteryIndex < arrayByBattery.length; batteryIndex++) {
      long[] array = arrayByBattery[batteryIndex];
      if (array != null) {
        words.add(batteryIndex);
        words.addElements(words.size(), array, 0, (int) array[SIZE]);
        if (array[SIZE] > FIRST_BOUND) {
          words.set(words.size() - 1, endByBattery[batteryIndex]);
        }
      }
    }
    return words.toLongArray();
  }

  static ReadingSet decode(byte[] bytes) {
    return decodeWords(RecordCodec.of(Snapshot.class).decode(bytes).words());
  }

  static ReadingSet decodeWords(long[] words) {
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
      set.endByBattery[batteryIndex] = size > FIRST_BOUND ? words[end - 1] : 0;
      set.recordResize(FIRST_BOUND, (int) size);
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
    if (array[SIZE] > FIRST_BOUND) {
      array[(int) array[SIZE] - 1] = endByBattery[batteryIndex];
    }
    return array;
  }

  private void ensureCapacity(int batteryIndex) {
    if (batteryIndex >= arrayByBattery.length) {
      arrayByBattery = Arrays.copyOf(arrayByBattery, batteryIndex + batteryIndex / 4 + 16);
      endByBattery = Arrays.copyOf(endByBattery, arrayByBattery.length);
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
    recordResize(size, size + 2);
  }

  private void recordResize(int previousSize, int size) {
    gapCount +=
        (Math.max(size, SINGLE_INTERVAL_SIZE) - Math.max(previousSize, SINGLE_INTERVAL_SIZE)) / 2;
    oversizedBatteryCount +=
        (size >= MAX_ARRAY_SIZE ? 1 : 0) - (previousSize >= MAX_ARRAY_SIZE ? 1 : 0);
  }

  /** Removes two bounds, and releases the memory that a shuffled backlog needed temporarily. */
  private void removeBounds(int batteryIndex, long[] array, int position) {
    int size = (int) array[SIZE] - 2;
    System.arraycopy(array, position + 2, array, position, size - position);
    array[SIZE] = size;
    recordResize(size + 2, size);
    if (array.length >= 8 * size) {
      arrayByBattery[batteryIndex] = Arrays.copyOf(array, 2 * size);
    }
  }
}
