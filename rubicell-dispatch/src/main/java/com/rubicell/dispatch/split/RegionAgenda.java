package com.rubicell.dispatch.split;

import java.util.Arrays;

/** When {@link ResplitPlanner} next examines each region. A new region is due at once. */
final class RegionAgenda {
  private long[] dueMillis = {};

  /** By region, the earliest time at which a change of its batteries or readings can matter. */
  private long[] earliestCheckMillis = {};

  private int nextRegionIndex;

  void extendTo(int regionCount) {
    if (regionCount > dueMillis.length) {
      dueMillis = Arrays.copyOf(dueMillis, regionCount);
      earliestCheckMillis = Arrays.copyOf(earliestCheckMillis, regionCount);
    }
  }

  /** Returns the next region that is due, in rotation, or -1. */
  int findDueRegion(long timeMillis) {
    for (int i = 0; i < dueMillis.length; i++) {
      int regionIndex = nextRegionIndex < dueMillis.length ? nextRegionIndex : 0;
      nextRegionIndex = regionIndex + 1;
      if (dueMillis[regionIndex] <= timeMillis) {
        return regionIndex;
      }
    }
    return -1;
  }

  void scheduleVisit(int regionIndex, long visitMillis, long checkMillis) {
    dueMillis[regionIndex] = visitMillis;
    earliestCheckMillis[regionIndex] = checkMillis;
  }

  void requestVisit(int regionIndex) {
    if (regionIndex < dueMillis.length) {
      dueMillis[regionIndex] = 0;
    }
  }

  void requestAllVisits() {
    Arrays.fill(dueMillis, 0);
  }

  void requestCheck(int regionIndex) {
    if (regionIndex < dueMillis.length) {
      dueMillis[regionIndex] = Math.min(dueMillis[regionIndex], earliestCheckMillis[regionIndex]);
    }
  }
}
