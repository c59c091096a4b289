package com.rubicell.metering;

import com.rubicell.model.column.RadixSort;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;

/**
 * Validated readings of one shard, from a gateway to the shard's leader. Sending it again is
 * harmless, because the leader drops duplicate readings.
 *
 * @param uploadId unique across the gateway's restarts, so that a delayed answer to an earlier
 *     process acknowledges nothing
 * @param earlyRows the words of a bit set of the rows that are an {@link EarlyReading}
 */
@MessageId(303)
public record ReadingUpload(
    long uploadId,
    boolean backlog,
    int[] batteryIndexes,
    long[] seconds,
    int[] energyJoules,
    long[] instructionIndexes,
    @Since(3) long[] earlyRows)
    implements Message {
  static final int MAX_READING_COUNT = 16_384;

  public ReadingUpload {
    int readingCount = batteryIndexes.length;
    if (readingCount > MAX_READING_COUNT
        || seconds.length != readingCount
        || energyJoules.length != readingCount
        || instructionIndexes.length != readingCount) {
      throw new IllegalArgumentException(
          "columns must have one length of at most "
              + MAX_READING_COUNT
              + ", but have "
              + readingCount
              + ", "
              + seconds.length
              + ", "
              + energyJoules.length
              + " and "
              + instructionIndexes.length);
    }
    for (int row = 0; row < readingCount; row++) {
      checkRanges(batteryIndexes[row], seconds[row], instructionIndexes[row]);
    }
  }

  static void checkRanges(int batteryIndex, long second, long instructionIndex) {
    if ((batteryIndex | second | instructionIndex) < 0
        || batteryIndex >= ReadingBatch.MAX_BATTERY_COUNT
        || second > ReadingKeys.MAX_SECOND) {
      throw new IllegalArgumentException(
          "a reading is out of range: batteryIndex="
              + batteryIndex
              + ", second="
              + second
              + ", instructionIndex="
              + instructionIndex);
    }
  }

  EarlyReading createEarlyReading(int row) {
    return new EarlyReading(
        batteryIndexes[row], seconds[row], energyJoules[row], instructionIndexes[row]);
  }

  boolean isEarly(int row) {
    int word = row / Long.SIZE;
    return word < earlyRows.length && (earlyRows[word] & (1L << (row % Long.SIZE))) != 0;
  }

  int getReadingCount() {
    return batteryIndexes.length;
  }

  long getKey(int row) {
    return ReadingKeys.createKey(batteryIndexes[row], seconds[row]);
  }

  /**
   * Sorts backlog by battery and second, so that a shuffled one extends one interval of a {@link
   * ReadingSet} instead of inserting hundreds. Copies of a reading keep their order.
   */
  int[] listRowsInProcessingOrder() {
    int[] rows = new int[getReadingCount()];
    int[] truncatedSeconds = new int[rows.length];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = row;
      truncatedSeconds[row] = (int) seconds[row];
    }
    return backlog
        ? RadixSort.sortRows(RadixSort.sortRows(rows, truncatedSeconds), batteryIndexes)
        : rows;
  }

  @Override
  public Lane getLane() {
    return backlog ? Lane.BULK : Lane.CONTROL;
  }
}
