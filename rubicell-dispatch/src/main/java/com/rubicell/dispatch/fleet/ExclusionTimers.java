package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.ExclusionExpiry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The committed ends of timed exclusions. The leader journals each inclusion when it is due. */
public final class ExclusionTimers {
  private final NavigableMap<Long, NavigableSet<Integer>> batteriesByEnd = new TreeMap<>();
  private final Map<Integer, Long> endByBattery = new TreeMap<>();

  ExclusionTimers(List<ExclusionExpiry> snapshot) {
    snapshot.forEach(this::applyExpiry);
  }

  List<ExclusionExpiry> captureSnapshot() {
    return batteriesByEnd.entrySet().stream()
        .map(
            entry ->
                new ExclusionExpiry(
                    entry.getKey(),
                    entry.getValue().stream().mapToInt(Integer::intValue).toArray()))
        .toList();
  }

  public void applyExpiry(ExclusionExpiry expiry) {
    for (int index : expiry.batteryIndexes()) {
      removeTimer(index);
      endByBattery.put(index, expiry.untilMillis());
      batteriesByEnd.computeIfAbsent(expiry.untilMillis(), _ -> new TreeSet<>()).add(index);
    }
  }

  void removeTimer(int batteryIndex) {
    Long untilMillis = endByBattery.remove(batteryIndex);
    if (untilMillis != null) {
      batteriesByEnd.computeIfPresent(
          untilMillis,
          (_, indexes) -> indexes.remove(batteryIndex) && indexes.isEmpty() ? null : indexes);
    }
  }

  public Optional<Long> findEndMillis(int batteryIndex) {
    return Optional.ofNullable(endByBattery.get(batteryIndex));
  }

  /** Returns the entry that includes some of the batteries whose exclusion has ended. */
  public Optional<BatteryExclusion> findDueInclusion(long timeMillis) {
    int[] indexes =
        batteriesByEnd.headMap(timeMillis, true).values().stream()
            .flatMap(Set::stream)
            .limit(DispatchRequest.ChangeBatteries.MAX_BATTERY_COUNT)
            .mapToInt(Integer::intValue)
            .sorted()
            .toArray();
    return indexes.length == 0
        ? Optional.empty()
        : Optional.of(new BatteryExclusion("node:dispatch", false, indexes));
  }
}
