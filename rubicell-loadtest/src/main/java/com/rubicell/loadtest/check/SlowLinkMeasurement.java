package com.rubicell.loadtest.check;

import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Follows, through the journal's availability entries, the rated power that is on slow links. */
final class SlowLinkMeasurement {
  private record RegionLinks(IntArrayList ratedWatts, BitSet slowOffsets) {}

  private final Map<Integer, RegionLinks> regions = new HashMap<>();
  private final Map<Long, Long> changeWattsByTimeMillis = new HashMap<>();
  private long totalWatts;

  /** Adds a battery at the next offset of its region. */
  void addBattery(int regionIndex, int ratedWatts) {
    getRegion(regionIndex).ratedWatts().add(ratedWatts);
    totalWatts += ratedWatts;
  }

  void applyAvailability(long timeMillis, RegionAvailability availability) {
    RegionLinks region = getRegion(availability.regionIndex());
    for (int index = 0; index < availability.offsets().length; index++) {
      int offset = availability.offsets()[index];
      boolean isSlow = availability.states()[index] == RegionAvailability.SLOW_LINK;
      if (isSlow != region.slowOffsets().get(offset)) {
        region.slowOffsets().set(offset, isSlow);
        long watts = region.ratedWatts().getInt(offset);
        changeWattsByTimeMillis.merge(timeMillis, isSlow ? watts : -watts, Long::sum);
      }
    }
  }

  /**
   * Returns the mean share of the fleet's rated power from {@code startMillis} to {@code
   * endMillis}.
   */
  double computePercent(long startMillis, long endMillis) {
    double wattMillis =
        changeWattsByTimeMillis.entrySet().stream()
            .mapToDouble(
                change ->
                    (double) change.getValue()
                        * (endMillis - Math.clamp(change.getKey(), startMillis, endMillis)))
            .sum();
    return Math.round(1e4 * wattMillis / (endMillis - startMillis) / Math.max(1, totalWatts))
        / 100.0;
  }

  private RegionLinks getRegion(int regionIndex) {
    return regions.computeIfAbsent(
        regionIndex, _ -> new RegionLinks(new IntArrayList(), new BitSet()));
  }
}
