package com.rubicell.metering;

import com.rubicell.metering.UploadStatistics.BatteryCount;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** A count for each battery, with the highest counts ranked so that a query needs no scan. */
final class BatteryCounters {
  private static final int RANKED_BATTERY_COUNT = 10;

  private final Int2LongOpenHashMap countByBattery = new Int2LongOpenHashMap();
  private final IntArrayList rankedBatteries = new IntArrayList();
  private long lowestRankedCount;

  void incrementCount(int batteryIndex) {
    long count = countByBattery.addTo(batteryIndex, 1) + 1;
    if (count <= lowestRankedCount) {
      return;
    }
    rankedBatteries.rem(batteryIndex);
    int rank = 0;
    while (rank < rankedBatteries.size()
        && countByBattery.get(rankedBatteries.getInt(rank)) >= count) {
      rank++;
    }
    rankedBatteries.add(rank, batteryIndex);
    if (rankedBatteries.size() >= RANKED_BATTERY_COUNT) {
      rankedBatteries.size(RANKED_BATTERY_COUNT);
      lowestRankedCount = countByBattery.get(rankedBatteries.topInt());
    }
  }

  List<BatteryCount> getHighestCounts() {
    return rankedBatteries
        .intStream()
        .mapToObj(battery -> new BatteryCount(battery, countByBattery.get(battery)))
        .toList();
  }
}
