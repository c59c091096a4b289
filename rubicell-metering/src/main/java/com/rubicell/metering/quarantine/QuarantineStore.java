package com.rubicell.metering.quarantine;

import static com.rubicell.metering.quarantine.QuarantinedReadings.KEY_OVERHEAD_READING_COUNT;

import com.rubicell.metering.quarantine.QuarantinedReadings.Reading;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The replicated readings that their hubs have deleted, but may not report yet. They count for
 * nothing here. The first value of each second stands.
 */
public final class QuarantineStore {
  /** About 80 MB of heap, and 20 MB of a snapshot. */
  static final int MAX_SIZE = 1 << 20;

  static final int MAX_HUB_SIZE = MAX_SIZE / 2;

  private final NavigableMap<QuarantineKey, NavigableSet<Reading>> readingsByKey = new TreeMap<>();

  /** Each size is in readings, as is {@link QuarantinedReadings#computeSize}. */
  private final Map<String, Integer> sizeByHubId = new TreeMap<>();

  private volatile int readingCount;

  /** Thread-safe. */
  public int getReadingCount() {
    return readingCount;
  }

  /** Returns up to {@code maxCount} keys, from the one after {@code previousKey} and cyclically. */
  public List<QuarantineKey> listKeysAfter(QuarantineKey previousKey, int maxCount) {
    return Stream.concat(
            readingsByKey.tailMap(previousKey, false).keySet().stream(),
            readingsByKey.headMap(previousKey, true).keySet().stream())
        .limit(maxCount)
        .toList();
  }

  boolean hasRoom(String hubId) {
    return readingCount + KEY_OVERHEAD_READING_COUNT * readingsByKey.size() < MAX_SIZE
        && sizeByHubId.getOrDefault(hubId, 0) < MAX_HUB_SIZE;
  }

  /** Returns the oldest readings of {@code keys}, in their order, up to {@code maxCount} in all. */
  List<QuarantinedReadings> listReadings(List<QuarantineKey> keys, int maxCount) {
    var result = new ArrayList<QuarantinedReadings>();
    int remainingCount = maxCount;
    for (QuarantineKey key : keys) {
      NavigableSet<Reading> readings = readingsByKey.get(key);
      if (readings != null && remainingCount > 0) {
        result.add(new QuarantinedReadings(key, readings.stream().limit(remainingCount).toList()));
        remainingCount -= result.getLast().readings().size();
      }
    }
    return result;
  }

  public void applyChange(QuarantineChange change) {
    change.added().forEach(added -> updateReadings(added, /* isAddition= */ true));
    change.removed().forEach(removed -> updateReadings(removed, /* isAddition= */ false));
  }

  public List<QuarantinedReadings> captureSnapshot() {
    return readingsByKey.entrySet().stream()
        .map(entry -> new QuarantinedReadings(entry.getKey(), List.copyOf(entry.getValue())))
        .toList();
  }

  public void restoreSnapshot(List<QuarantinedReadings> snapshot) {
    readingsByKey.clear();
    sizeByHubId.clear();
    readingCount = 0;
    applyChange(new QuarantineChange(snapshot, List.of()));
  }

  private void updateReadings(QuarantinedReadings change, boolean isAddition) {
    NavigableSet<Reading> readings =
        readingsByKey.computeIfAbsent(
            change.key(), _ -> new TreeSet<>(Comparator.comparingLong(Reading::second)));
    int previousCount = readings.size();
    change.readings().forEach(isAddition ? readings::add : readings::remove);
    int newCount = readingCount + readings.size() - previousCount;
    readingCount = newCount;
    String hubId = change.key().hubId();
    sizeByHubId.merge(
        hubId, computeSize(readings.size()) - computeSize(previousCount), Integer::sum);
    sizeByHubId.remove(hubId, 0);
    if (readings.isEmpty()) {
      readingsByKey.remove(change.key());
    }
  }

  private static int computeSize(int count) {
    return count == 0 ? 0 : KEY_OVERHEAD_READING_COUNT + count;
  }
}
