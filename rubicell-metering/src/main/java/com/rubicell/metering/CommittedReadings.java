package com.rubicell.metering;

import com.rubicell.model.reading.ReadingBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Every (battery, second) of a shard with a committed reading that is not early: recent intervals
 * in a {@link ReadingSet}, and the rest in an {@link IntervalStore}. Only the entries decide when
 * intervals are paged out, so all replicas write the same files.
 */
final class CommittedReadings {
  /** 8 MiB of bounds, and two days of 90,000 batteries with three gaps a day. */
  static final int DEFAULT_MAX_GAP_COUNT = 1 << 19;

  /** Keeps a file below 3 MB, so that it fits one message. */
  private static final int MAX_FILE_BOUND_COUNT = 1 << 19;

  /** A day more than the horizon covers the difference between the clocks of two journals. */
  private static final long RETENTION_SECONDS =
      EnrolmentView.CORRECTION_HORIZON_SECONDS + TimeUnit.DAYS.toSeconds(1);

  private final IntervalStore store;
  private final int maxGapCount;
  private ReadingSet resident = new ReadingSet();
  private long lastEntryDay;

  CommittedReadings(IntervalStore store, int maxGapCount) {
    this.store = store;
    this.maxGapCount = maxGapCount;
  }

  void addReading(int batteryIndex, long second) {
    resident.addReading(batteryIndex, second);
  }

  void addBatch(ReadingBatch batch, long periodStartSecond) {
    resident.addBatch(batch, periodStartSecond);
  }

  ReadingSet copyResidentSet() {
    return resident.createCopy();
  }

  void restoreState(long timeMillis, ReadingSet readings) {
    resident = readings;
    lastEntryDay = TimeUnit.MILLISECONDS.toDays(timeMillis);
  }

  /**
   * Pages intervals out if memory is full or the entry is the first of a day, and returns whether
   * it did. Call it after each entry.
   *
   * <p>Replicas that start from different snapshots of format version 1 may fill their memory at
   * different entries. The daily rule makes their files equal from then on.
   */
  boolean pageOutIfDue(long entryIndex, long timeMillis) {
    long previousDay = lastEntryDay;
    lastEntryDay = TimeUnit.MILLISECONDS.toDays(timeMillis);
    if (lastEntryDay == previousDay
        && resident.getGapCount() < maxGapCount
        && !resident.hasOversizedBattery()) {
      return false;
    }
    List<IntervalFile.Encoded> files = new ArrayList<>();
    var bounds = new LongArrayList();
    resident.removeClosedIntervals(
        bound -> {
          bounds.add(bound);
          if (bounds.size() == MAX_FILE_BOUND_COUNT) {
            files.add(IntervalFile.encodeIntervals(bounds, entryIndex));
            bounds.clear();
          }
        });
    if (!bounds.isEmpty()) {
      files.add(IntervalFile.encodeIntervals(bounds, entryIndex));
    }
    store.addFiles(files, TimeUnit.MILLISECONDS.toSeconds(timeMillis) - RETENTION_SECONDS);
    return true;
  }
}
