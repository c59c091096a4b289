package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.OwnUseEntry;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The periods from which the own use of one region's offline batteries no longer counts. */
public final class OwnUseExpiries {
  static final long NEVER = Long.MAX_VALUE;

  /** The sets are disjoint and not empty. */
  private final NavigableMap<Long, BitSet> offsetsByPeriod = new TreeMap<>();

  private final BitSet offsets = new BitSet();

  public boolean hasExpiry(int offset) {
    return offsets.get(offset);
  }

  /** Returns the offsets whose own use does not count in {@code period}. */
  public BitSet selectExpiredOffsets(long period) {
    var expiredOffsets = new BitSet();
    offsetsByPeriod.headMap(period, true).values().forEach(expiredOffsets::or);
    return expiredOffsets;
  }

  /** Returns the battery's period of expiry, or {@link #NEVER}. */
  long getPeriod(int offset) {
    if (hasExpiry(offset)) {
      for (Map.Entry<Long, BitSet> entry : offsetsByPeriod.entrySet()) {
        if (entry.getValue().get(offset)) {
          return entry.getKey();
        }
      }
    }
    return NEVER;
  }

  /** {@code period} can be {@link #NEVER}. */
  void setPeriod(int offset, long period) {
    if (hasExpiry(offset)) {
      offsetsByPeriod.computeIfPresent(
          getPeriod(offset),
          (_, periodOffsets) -> {
            periodOffsets.clear(offset);
            return periodOffsets.isEmpty() ? null : periodOffsets;
          });
      offsets.clear(offset);
    }
    if (period != NEVER) {
      offsetsByPeriod.computeIfAbsent(period, _ -> new BitSet()).set(offset);
      offsets.set(offset);
    }
  }

  List<OwnUseEntry.Expiry> listExpiries(int regionIndex) {
    return offsetsByPeriod.entrySet().stream()
        .map(
            entry ->
                new OwnUseEntry.Expiry(
                    regionIndex, entry.getKey(), entry.getValue().stream().toArray()))
        .toList();
  }
}
