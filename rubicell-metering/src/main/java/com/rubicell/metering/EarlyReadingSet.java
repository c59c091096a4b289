package com.rubicell.metering;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's committed early readings that have yet to enter a reading batch, oldest first.
 *
 * <p>Algorithms without the baseline rule count the first reading in a batch, so only this wait
 * lets a true value win under them. The others rank readings, and depend neither on it nor on its
 * limits.
 */
final class EarlyReadingSet {
  /** About 40 MB of heap, and 13 MB of a snapshot. */
  static final int MAX_READING_COUNT = 1 << 19;

  /** Further capacity for short leads, since ten clocks on local time can use all the rest. */
  static final int RESERVED_READING_COUNT = 1 << 18;

  private final NavigableSet<EarlyReading> readings =
      new TreeSet<>(
          Comparator.comparingLong(EarlyReading::second)
              .thenComparingInt(EarlyReading::batteryIndex));

  /** Keeps the first value of each (battery, second). */
  void applyChange(EarlyReadingChange change) {
    readings.addAll(change.added());
    change.removed().forEach(readings::remove);
  }

  int getReadingCount() {
    return readings.size();
  }

  IntStream streamBatteryIndexes() {
    return readings.stream().mapToInt(EarlyReading::batteryIndex);
  }

  boolean hasReadingBefore(long endSecond) {
    return !readings.isEmpty() && readings.first().second() < endSecond;
  }

  @Nullable EarlyReading findReading(int batteryIndex, long second) {
    EarlyReading next =
        hasReadingBefore(second + 1)
            ? readings.ceiling(new EarlyReading(batteryIndex, second, 0, 0))
            : null;
    return next != null && next.batteryIndex() == batteryIndex && next.second() == second
        ? next
        : null;
  }

  /** Returns as many of the readings before {@code endSecond} as fit into one upload. */
  ReadingUpload createUpload(long endSecond) {
    var columns = new ReadingColumns();
    readings.stream()
        .takeWhile(reading -> reading.second() < endSecond)
        .limit(ReadingUpload.MAX_READING_COUNT)
        .forEach(
            reading ->
                columns.addReading(
                    reading.batteryIndex(),
                    reading.second(),
                    reading.energyJoules(),
                    reading.instructionIndex()));
    var earlyRows = new BitSet();
    earlyRows.set(0, columns.getReadingCount());
    return columns.createUpload(/* uploadId= */ 0, /* backlog= */ true, earlyRows.toLongArray());
  }

  List<EarlyReading> captureSnapshot() {
    return List.copyOf(readings);
  }

  void restoreSnapshot(List<EarlyReading> snapshot) {
    readings.clear();
    readings.addAll(snapshot);
  }
}
