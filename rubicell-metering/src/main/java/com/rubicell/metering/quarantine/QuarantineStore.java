package com.rubicell.metering.quarantine;

import static com.rubicell.metering.quarantine.QuarantinedReadings.KEY_OVERHEAD_READING_COUNT;

import com.rubicell.metering.quarantine.QuarantinedReadings.Reading;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The replicated readings that their hubs have deleted, but may not report yet. They count for
 * nothing here. It keeps every value of a second, because the first may be early or invalid.
 */
public final class QuarantineStore {
  /** About 100 MB of heap, and 20 MB of a snapshot. */
  static final int MAX_SIZE = 1 << 20;

  static final int MAX_HUB_SIZE = MAX_SIZE / 2;

  private static final Comparator<Reading> VALUE_ORDER =
      Comparator.comparingLong(Reading::second)
          .thenComparingInt(Reading::energyJoules)
          .thenComparingLong(Reading::instructionIndex)
          .thenComparing(Reading::isEarly);

  /** Each reading has a number that ascends in the order of their arrival. */
  private final NavigableMap<QuarantineKey, NavigableMap<Reading, Long>> readingsByKey =
      new TreeMap<>();

  private long arrivalCount;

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

  /**
   * Returns up to {@code maxCount} of the oldest readings of each key that has any. Those of one
   * second are in the order of their arrival.
   */
  List<QuarantinedReadings> listReadings(Collection<QuarantineKey> keys, int maxCount) {
    return keys.stream()
        .filter(readingsByKey::containsKey)
        .map(
            key ->
                new QuarantinedReadings(
                    key,
                    Objects.requireNonNull(readingsByKey.get(key)).entrySet().stream()
                        .limit(maxCount)
                        .sorted(
                            Comparator.<Map.Entry<Reading, Long>>comparingLong(
                                    entry -> entry.getKey().second())
                                .thenComparingLong(Map.Entry::getValue))
                        .map(Map.Entry::getKey)
                        .toList()))
        .toList();
  }

  public void applyChange(QuarantineChange change) {
    change.added().forEach(added -> updateReadings(added, /* isAddition= */ true));
    change.removed().forEach(removed -> updateReadings(removed, /* isAddition= */ false));
  }

  public List<QuarantinedReadings> captureSnapshot() {
    return listReadings(readingsByKey.keySet(), Integer.MAX_VALUE);
  }

  public void restoreSnapshot(List<QuarantinedReadings> snapshot) {
    readingsByKey.clear();
    sizeByHubId.clear();
    readingCount = 0;
    applyChange(new QuarantineChange(snapshot, List.of()));
  }

  private void updateReadings(QuarantinedReadings change, boolean isAddition) {
    NavigableMap<Reading, Long> readings =
        readingsByKey.computeIfAbsent(change.key(), _ -> new TreeMap<>(VALUE_ORDER));
    int previousCount = readings.size();
    for (Reading reading : change.readings()) {
      if (isAddition) {
        readings.putIfAbsent(reading, arrivalCount++);
      } else {
        readings.remove(reading);
      }
    }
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
